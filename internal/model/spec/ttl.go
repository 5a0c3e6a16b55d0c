package spec

import (
	"time"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// MaxTTL bounds the ttl of a stage, and the age that a client may declare.
const MaxTTL = 365 * 24 * time.Hour

// FindMaxTTL returns the longest ttl of the stages, or 0 if none has one.
func FindMaxTTL(pipeline *furrowv1.PipelineSpec) time.Duration {
	var milliseconds uint64
	for _, stage := range pipeline.GetStages() {
		milliseconds = max(milliseconds, stage.GetTtlMs())
	}
	return time.Duration(milliseconds) * time.Millisecond
}

func checkTTL(stage *furrowv1.StageSpec) *violation {
	switch {
	case stage.TtlMs > uint64(MaxTTL.Milliseconds()):
		return newViolation("ttl", "ttl of %d ms exceeds %v", stage.TtlMs, MaxTTL)
	case stage.TtlMs != 0 && stage.Source != nil:
		return newViolation("ttl", "a source has no input that could expire; set ttl on a stage that reads it")
	}
	return nil
}
