package measure

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"furrow.example/furrow/internal/testing/testbed/report"
)

// significantBits gives a Histogram a resolution of 0.1%.
const significantBits = 11

// Histogram summarizes any number of durations in bounded memory. It rounds up, so it never understates a percentile.
// The zero value is empty.
type Histogram struct {
	counts  map[time.Duration]int64
	count   int64
	maximum time.Duration
}

// Add counts one sample.
func (h *Histogram) Add(sample time.Duration) {
	if h.counts == nil {
		h.counts = map[time.Duration]int64{}
	}
	sample = max(sample, 0)
	droppedBits := max(0, bits.Len64(uint64(sample))-significantBits)
	h.counts[sample|(1<<droppedBits-1)]++
	h.count++
	h.maximum = max(h.maximum, sample)
}

// Summarize returns the percentiles of the samples.
func (h *Histogram) Summarize() report.Distribution {
	bounds := slices.Sorted(maps.Keys(h.counts))
	// A percentile is the smallest sample that at least that share of the samples does not exceed.
	findPercentile := func(perMille int64) float64 {
		var cumulative int64
		for _, bound := range bounds {
			if cumulative += h.counts[bound]; 1000*cumulative >= perMille*h.count {
				return ConvertToMilliseconds(min(bound, h.maximum))
			}
		}
		return 0
	}
	return report.Distribution{
		Count: h.count, P50: findPercentile(500), P90: findPercentile(900), P99: findPercentile(990), P999: findPercentile(999), Max: ConvertToMilliseconds(h.maximum),
	}
}

// ConvertToMilliseconds rounds duration up to a tenth of a millisecond.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return math.Ceil(float64(duration)/float64(100*time.Microsecond)) / 10
}

// computeRatio treats a denominator of 0 as 1, which keeps the result finite without hiding the numerator.
func computeRatio(numerator, denominator int64) float64 {
	return float64(numerator) / float64(max(denominator, 1))
}
