package stepper

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// maxCoveringSnapshotBytes bounds a snapshot that replaces the input of its step in the log. It is half of the least such input.
const maxCoveringSnapshotBytes = steplog.LargePayloadBytes / 2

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

// shouldCoverInput reports whether outcome is one step that would log a large input only for a replay, which a small
// snapshot makes needless. A hot standby replays every step.
func (m *Machine) shouldCoverInput(outcome Outcome) bool {
	return len(outcome.Completed) == 1 && outcome.Err == nil && outcome.Snapshot == nil && outcome.Append == nil &&
		len(outcome.Completed[0].Logged.GetPublished().GetPayload()) > steplog.LargePayloadBytes &&
		!retention.NeedsHotStandby(m.Retention.GetCheckpointBytes()) && !m.Retention.HasUnsentChunks()
}

// coverInput appends the only step of outcome with a snapshot, and without its input unless that snapshot is large.
func (m *Machine) coverInput(outcome Outcome) {
	m.isBusy = true
	m.operator.TakeSnapshot(maxCoveringSnapshotBytes, func(taken retention.Snapshot, err error) {
		if m.isBusy, outcome.Err = false, err; err == nil {
			outcome.Snapshot = &taken
		}
		if err == nil && taken.IsWhole() {
			outcome.Completed[0].Logged.GetPublished().Payload = nil
		}
		m.appendWhenAdmitted(outcome)
	})
}
