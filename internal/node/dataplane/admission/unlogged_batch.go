package admission

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
)

const (
	// discardTimeout outlasts the replacement of a full follower, and a compaction that lags.
	discardTimeout = 10 * time.Second
	// discardLimitDuration is how long a discarded batch limits the later ones.
	discardLimitDuration = time.Minute
)

// Batch describes steps that have run, and wait for their disk space. Only then is the size of their outputs known.
type Batch struct {
	// StartsWithTimer means that the first step is that of a timer.
	StartsWithTimer bool
	// CanRequeue means that the steps are those of messages, and that none has failed.
	CanRequeue bool
	// IsStateful means that the instance is ahead of the log, so it can take no checkpoint.
	IsStateful bool

	stepCount                                           int
	inputBytes, stepBytes, firstStepBytes, maxStepBytes int64
	// isOversized means that the batch would not have been started if its size had been known.
	isOversized bool
	// mayNeedLessSpace means that another run would start with less: with only its first step, or as a timer with priority.
	mayNeedLessSpace bool
	discardDeadline  time.Duration
}

// AddStep counts a step of stepBytes, which commits with a snapshot of snapshotBytes.
func (b *Batch) AddStep(inputBytes, stepBytes, snapshotBytes int64) {
	b.inputBytes, b.stepBytes, b.maxStepBytes = b.inputBytes+inputBytes, b.stepBytes+stepBytes+snapshotBytes, max(b.maxStepBytes, stepBytes)
	if b.stepCount++; b.stepCount == 1 {
		b.firstStepBytes = b.stepBytes
	}
}

// Decision says what must happen to a Batch.
type Decision uint8

// The values of Decision.
const (
	// Wait keeps the batch in memory.
	Wait Decision = iota
	// Append logs it.
	Append
	// Requeue discards its effects, so that its messages run again in smaller batches, or after a timer has freed space.
	Requeue
	// Discard ends its instance. The first batch of the next one has one step.
	Discard
)

// StartBatch precedes the first Decide about a batch that has all its steps.
func (t *Throttle) StartBatch(batch *Batch) {
	batch.discardDeadline = t.Env.Clock.Now() + discardTimeout
	batch.isOversized = t.exceedsAdmission(batch.inputBytes, batch.stepBytes)
	batch.mayNeedLessSpace = batch.stepCount > 1 || batch.StartsWithTimer && t.countSpareBytes() > 0
}

// Decide reserves the space of batch if it can. hasKeyedTimer is as for SelectLimit.
func (t *Throttle) Decide(batch *Batch, hasKeyedTimer func() bool) Decision {
	switch {
	case t.admitSteps(batch.inputBytes, batch.stepBytes):
		return Append
	case t.Env.Clock.Now() < batch.discardDeadline:
		return Wait
	case batch.CanRequeue && t.prioritizeTimer(hasKeyedTimer):
		t.limitNextBatches(batch)
		return Requeue
	case t.needsDiscard(batch):
		t.Env.Logger.Warn("steps discarded for lack of disk space", "task", t.Env.ID.String(), "step_bytes", batch.stepBytes)
		t.limitNextBatches(batch)
		if batch.IsStateful || !batch.CanRequeue {
			return Discard
		}
		t.maxStepCount = max(1, batch.stepCount/2) // The instance stays, so its batches do not start with one step again.
		return Requeue
	}
	return Wait
}

// limitNextBatches keeps the inputs of batch from forming an equal one when they run again.
func (t *Throttle) limitNextBatches(batch *Batch) {
	t.discardedBytes, t.maxDiscardedBytes, t.discardTime = batch.firstStepBytes, batch.maxStepBytes, t.Env.Clock.Now()
	t.maxStepCount = executor.MaxBatchSteps
}

// needsDiscard reports whether the log has no more space to free, or needs a snapshot for that.
func (t *Throttle) needsDiscard(batch *Batch) bool {
	switch {
	case !batch.isOversized || !t.isBlocked:
		return false
	case t.Retention.IsLogEmpty():
		return batch.mayNeedLessSpace
	}
	return batch.IsStateful && t.Retention.NeedsCheckpointToTrim()
}

// exceedsAdmission reports whether steps of stepBytes, on inputs of inputBytes, need more than their share of the space that
// was free before they ran. Other steps can lack space only because a disk has lost it since, which no checkpoint remedies.
func (t *Throttle) exceedsAdmission(inputBytes, stepBytes int64) bool {
	return stepBytes > t.admittedSpace.UnreservedBytes || t.countRequiredBytes(inputBytes, stepBytes) > t.admittedSpace.FreeBytes
}

// admitSteps reports whether steps of stepBytes, which have run on inputs of inputBytes, may be appended.
func (t *Throttle) admitSteps(inputBytes, stepBytes int64) bool {
	requiredBytes := t.countRequiredBytes(inputBytes, stepBytes)
	if !t.timerPriority.isActive {
		t.expansion, t.discardedBytes = max(1, float64(stepBytes)/float64(max(1, inputBytes))), 0
	}
	log, wasBlocked := t.Log, t.isBlocked
	t.isBlocked, t.requiredBytes = false, 0
	isAdmitted := log.ReserveSpace(stepBytes, requiredBytes-stepBytes) || t.mayUseReserve(requiredBytes)
	if !isAdmitted && t.Env.IsLogOpen && log.UncommittedBytes() == 0 && !log.IsReservationPending() {
		t.requiredBytes = requiredBytes
		t.blockTask(wasBlocked)
	}
	return isAdmitted
}
