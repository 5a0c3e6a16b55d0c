package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

// zipf gives rank r, counted from 0, a probability proportional to (r+1)^-exponent. Unlike rand.Zipf it accepts
// exponents of 1 and below.
type zipf struct {
	exponent          float64
	cumulativeWeights []float64
	totalWeight       float64
}

func newZipf(count int, exponent float64) *zipf {
	z := &zipf{exponent: exponent, cumulativeWeights: make([]float64, count)}
	for rank := range count {
		z.totalWeight += z.getWeight(rank)
		z.cumulativeWeights[rank] = z.totalWeight
	}
	return z
}

func (z *zipf) getWeight(rank int) float64      { return math.Pow(float64(rank+1), -z.exponent) }
func (z *zipf) getProbability(rank int) float64 { return z.getWeight(rank) / z.totalWeight }

func (z *zipf) drawRank(random *rand.Rand) int {
	return sort.SearchFloat64s(z.cumulativeWeights, random.Float64()*z.totalWeight)
}
