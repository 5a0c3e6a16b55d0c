package scenario

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// The kinds of Distribution.
const (
	Exponential = "exponential"
	Uniform     = "uniform"
	Lognormal   = "lognormal"
)

// maxSample keeps samples from long tails, and sums of them, within int64.
const maxSample = 1 << 56

// Distribution is a random duration or size. Without a Kind it always yields Constant.
type Distribution[T ~int64] struct {
	Constant T       `yaml:"-"            json:",omitempty"`
	Kind     string  `yaml:"distribution" json:",omitempty"`
	Mean     T       `yaml:"mean"         json:",omitempty"`
	Min      T       `yaml:"min"          json:",omitempty"`
	Max      T       `yaml:"max"          json:",omitempty"`
	Median   T       `yaml:"median"       json:",omitempty"`
	Sigma    float64 `yaml:"sigma"        json:",omitempty"`
}

type (
	// RandomDuration is a duration, or a distribution of durations.
	RandomDuration = Distribution[time.Duration]
	// RandomSize is a size, or a distribution of sizes.
	RandomSize = Distribution[Size]

	// distributionFields is a Distribution without its UnmarshalYAML method.
	distributionFields[T ~int64] Distribution[T]
)

// UnmarshalYAML accepts a scalar or a mapping.
func (d *Distribution[T]) UnmarshalYAML(node *yaml.Node) error {
	var target any = &d.Constant
	if node.Kind == yaml.MappingNode {
		target = (*distributionFields[T])(d)
		for pair := range slices.Chunk(node.Content, 2) { // Node.Decode ignores unknown keys.
			if key := pair[0]; !slices.Contains([]string{"distribution", "mean", "min", "max", "median", "sigma"}, key.Value) {
				return fmt.Errorf("line %d: distribution has unknown key %q", key.Line, key.Value)
			}
		}
	}
	if err := ignoreZeroDurations(node.Decode(target)); err != nil {
		return err
	}
	if !d.isValid() {
		return fmt.Errorf("line %d: distribution is invalid: expected a constant >= 0, exponential with mean > 0, "+
			"uniform with 0 <= min <= max and max > 0, or lognormal with median > 0 and sigma >= 0", node.Line)
	}
	return nil
}

func (d Distribution[T]) isValid() bool {
	switch d {
	case Distribution[T]{Constant: d.Constant}:
		return d.Constant >= 0
	case Distribution[T]{Kind: Exponential, Mean: d.Mean}:
		return d.Mean > 0
	case Distribution[T]{Kind: Uniform, Min: d.Min, Max: d.Max}:
		return 0 <= d.Min && d.Min <= d.Max && d.Max > 0
	case Distribution[T]{Kind: Lognormal, Median: d.Median, Sigma: d.Sigma}:
		return d.Median > 0 && d.Sigma >= 0
	}
	return false
}

// Draw returns one sample.
func (d Distribution[T]) Draw(random *rand.Rand) T {
	switch d.Kind {
	case Exponential:
		return T(min(random.ExpFloat64()*float64(d.Mean), maxSample))
	case Uniform:
		return d.Min + T(random.Uint64N(uint64(d.Max-d.Min)+1))
	case Lognormal:
		return T(min(float64(d.Median)*math.Exp(d.Sigma*random.NormFloat64()), maxSample))
	}
	return d.Constant
}

// Mix maps choices to probabilities that sum to 1.
type Mix[T ~string] map[T]float64

// Draw returns one choice.
func (m Mix[T]) Draw(random *rand.Rand) T {
	var drawn T
	remaining := random.Float64()
	for _, choice := range slices.Sorted(maps.Keys(m)) {
		if m[choice] > 0 && remaining >= 0 {
			drawn = choice
			remaining -= m[choice]
		}
	}
	return drawn
}
