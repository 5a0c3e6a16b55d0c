package replay

import (
	"cmp"
	"time"
)

// Backlog describes the steps that a recovery would have to replay.
type Backlog struct {
	StepCount   int64
	InputBytes  int64
	HandlerTime time.Duration
	// firstRevision is the pipeline revision of the first of them.
	firstRevision uint64
	// hasUnverifiedSteps means that another replay of them could produce another state.
	hasUnverifiedSteps bool
	// FollowsOtherCode means that other code took the snapshot before them, so its restore may have migrated the state.
	FollowsOtherCode bool
	// LacksInitialState means that no snapshot precedes them, and that another instance would start from another state.
	LacksInitialState bool
}

// Add counts steps that the code of revision has run.
func (b *Backlog) Add(revision uint64, stepCount, inputBytes int, handlerTime time.Duration) {
	b.firstRevision = cmp.Or(b.firstRevision, revision)
	b.StepCount += int64(stepCount)
	b.InputBytes += int64(inputBytes)
	b.HandlerTime += handlerTime
}

// keepCostOf reduces InputBytes and HandlerTime to those of stepCount average steps. A standby's replay spans checkpoints.
func (b *Backlog) keepCostOf(stepCount int64) {
	if stepCount < b.StepCount {
		b.InputBytes, b.HandlerTime = b.InputBytes/b.StepCount*stepCount, b.HandlerTime/time.Duration(b.StepCount)*time.Duration(stepCount)
	}
}

// IsReplayable reports whether the code that the stage has had since codeRevision reproduces all the steps.
func (b *Backlog) IsReplayable(codeRevision uint64) bool {
	return !b.hasUnverifiedSteps && b.firstRevision >= codeRevision
}
