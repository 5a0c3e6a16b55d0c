package stepper

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// LargeSteps describes the steps that have a large input or output.
type LargeSteps struct {
	// UncommittedCount counts those that are logged. CommitTime is when the last one has committed, or 0.
	UncommittedCount int
	CommitTime       time.Duration
}

// GetLargeSteps describes the large steps of this owner.
func (s *Stepper) GetLargeSteps() LargeSteps { return s.largeSteps }

func (s *Step) isLarge() bool {
	return len(s.Message.Payload) > steplog.LargePayloadBytes || steplog.HasLargeOutput(s.Logged)
}

// trackLargeSteps follows the append of batch.
func (s *Stepper) trackLargeSteps(batch []*Step) {
	if slices.ContainsFunc(batch, (*Step).isLarge) {
		s.largeSteps.UncommittedCount++
		s.Appender.AfterCommit(func() { s.largeSteps = LargeSteps{s.largeSteps.UncommittedCount - 1, s.Env.Clock.Now()} })
	}
}
