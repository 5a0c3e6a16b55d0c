package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/task"
)

// behaviorSetting is the key, in a stage's config, of its behavior in JSON.
const behaviorSetting = "behavior"

// behavior is what the tasks of one stage do. It reaches the nodes in the pipeline's spec, like a user's settings.
type behavior struct {
	// FirstTask is the id of partition 0.
	FirstTask          checker.EndpointID  `json:"task"`
	StateBytes         int                 `json:"state,omitempty"`
	Keyed              KeyedLayout         `json:"keyed,omitzero"`
	CPUTime            time.Duration       `json:"cpu,omitempty"`
	StartupTime        time.Duration       `json:"startup,omitempty"`
	OutputsPerInput    float64             `json:"outputs"`
	OutputSize         scenario.RandomSize `json:"size,omitzero"`
	IsNondeterministic bool                `json:"random,omitempty"`
}

// countOutputs returns the number of outputs for input. It depends on nothing but the input's lineage, so that
// replay repeats it and a producer can predict it.
func (b *behavior) countOutputs(input header) int {
	if input.kind != kindLoad {
		return 1
	}
	whole, fraction := math.Modf(b.OutputsPerInput)
	if uniform := float64(mixHashes(input.lineage, uint64(b.FirstTask))>>11) / (1 << 53); uniform < fraction {
		whole++
	}
	return int(whole)
}

// deriveHeader returns the fields that an output inherits from its input.
func (b *behavior) deriveHeader(input header, outputIndex int) header {
	lineage := mixHashes(mixHashes(uint64(b.FirstTask), uint64(outputIndex)), input.lineage)
	return header{lineage: lineage, scheduledAt: input.scheduledAt, kind: input.kind}
}

// drawPayloadSize returns the size of the message with header h, within the limits of a payload.
func drawPayloadSize(size scenario.RandomSize, h header) int {
	if h.kind == kindFill {
		return MinPayloadBytes
	}
	drawn := size.Constant
	if size.Kind != "" {
		drawn = size.Draw(rand.New(rand.NewPCG(h.lineage, 0)))
	}
	return int(min(max(drawn, MinPayloadBytes), task.MaxMessageBytes))
}

// consumeCPU spins for duration. Gaps in which the goroutine was descheduled do not count.
func consumeCPU(duration time.Duration) {
	const maxUninterruptedGap = 5 * time.Microsecond
	start := time.Now()
	for previous := time.Duration(0); duration > 0; {
		now := time.Since(start)
		duration -= min(now-previous, maxUninterruptedGap)
		previous = now
	}
}
