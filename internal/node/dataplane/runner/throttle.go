package runner

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/platform"
)

const (
	// minReserveBytes is how much a consuming task's log may hold beyond its checkpoint and still take an input that fits.
	minReserveBytes = 4 << 10
	// reserveBatchBytes is the batch near the end of the reserve. A checkpoint is then quicker than smaller batches.
	reserveBatchBytes = 32 << 10
	// An input is small if smallInputDivisor of them fit in the free space of each disk.
	smallInputDivisor = 32
	// blockedInterval is the time between two requests of a blocked task for the release of its outputs.
	blockedInterval = 500 * time.Millisecond
)

// throttle stops a task whose log has no room. Its unconsumed inputs then stop the upstream tasks in the same way,
// and finally the publishers.
//
// A consuming task whose log holds little more than its checkpoint continues even beyond its quota, because consuming
// is the only way to free the upstream logs that may have filled the disk. The last blocked task of a chain therefore
// runs as soon as its outputs are consumed, and then frees the one before it.
//
// Quota and reserve admit one input beyond their limits, so a large input must also fit in the free space. A source
// leaves space for one copy of it in each later stage.
type throttle struct {
	task *ownedTask
	// isBlocked means that disk space, and not the window of uncommitted entries, stopped the last batch.
	isBlocked bool
	// requiredBytes, if not 0, is the free disk space for which a blocked task's next input waits.
	requiredBytes int64
	delay         writeDelay
	alarm         *platform.Alarm
}

func newThrottle(task *ownedTask) *throttle {
	t := &throttle{task: task}
	t.alarm = platform.NewAlarm(task.env.Clock, func() {
		if t.isBlocked {
			task.outbox.RequestRelease(true)
			task.scheduleAdvance()
		}
	})
	return t
}

// batchLimit bounds the inputs of one batch. The zero value admits none.
type batchLimit struct {
	// A batch ends with the input that reaches byteCount, or before one that is larger than maxInputBytes.
	byteCount, maxInputBytes int64
}

// getBatchLimit returns which inputs the task may process now, and updates isBlocked. nextInputBytes is the size of the
// next input, or 0 if that is unknown.
func (t *throttle) getBatchLimit(nextInputBytes int64) batchLimit {
	log, wasBlocked := t.task.log, t.isBlocked
	log.SetWorkingSet(t.computeWorkingSet())
	t.isBlocked, t.requiredBytes = false, 0
	var batchBytes int64
	switch {
	case log.HasCapacity():
		batchBytes = min(log.CountFreeWindowBytes(), maxBatchBytes)
	case !t.task.isLogOpen || log.UncommittedBytes() > 0:
		return batchLimit{}
	case t.hasReserve(log.CountFreeWindowBytes()):
		batchBytes = min(log.CountFreeWindowBytes(), maxBatchBytes)
	case t.hasReserve(reserveBatchBytes):
		batchBytes = reserveBatchBytes
	case t.countExcessBytes() < minReserveBytes && t.hasReserve(0):
		batchBytes = minReserveBytes
	default:
		t.blockTask(wasBlocked)
		return batchLimit{}
	}

	inputBytes, space := max(nextInputBytes, minReserveBytes), log.FindLeastSpace()
	smallBytes := space.FreeBytes / smallInputDivisor
	if inputBytes <= smallBytes {
		t.delay.cancelWrite()
		return batchLimit{byteCount: min(batchBytes, smallBytes), maxInputBytes: smallBytes}
	}
	log.RefreshDiskUsage()
	stageCount := countRemainingStages(t.task.pipeline.Spec.Stages, t.task.getStage().Name)
	if requiredBytes := t.computeRequiredBytes(inputBytes, stageCount, space); requiredBytes > space.FreeBytes {
		t.requiredBytes = requiredBytes
		t.blockTask(wasBlocked)
		return batchLimit{}
	}
	if !t.delay.admitWrite(t.task, inputBytes, stageCount, space) {
		return batchLimit{}
	}
	return batchLimit{byteCount: min(batchBytes, inputBytes), maxInputBytes: inputBytes}
}

// computeRequiredBytes returns the free space without which the task must not take a large input.
func (t *throttle) computeRequiredBytes(inputBytes, stageCount int64, space replog.DiskSpace) int64 {
	if t.task.inbox.HasUpstream() {
		return inputBytes + t.task.checkpointer.checkpointBytes // The upstream log is trimmed only after a checkpoint.
	}
	// Without the upper bound, a source could wait for a disk that is too empty for disk pressure to cause checkpoints.
	return min(stageCount*inputBytes, max(2*inputBytes, space.CapacityBytes/3))
}

func (t *throttle) blockTask(wasBlocked bool) {
	t.isBlocked = true
	t.delay.cancelWrite()
	if !wasBlocked {
		t.task.outbox.RequestRelease(true)
	}
	t.alarm.FireWithin(blockedInterval)
}

// hasReserve reports whether the task consumes other logs, and would be within its reserve after addedBytes.
func (t *throttle) hasReserve(addedBytes int64) bool {
	excessBytes := t.countExcessBytes() + addedBytes
	isNeeded := t.task.log.RetainedBytes()+addedBytes < t.computeWorkingSet()
	return t.task.inbox.HasUpstream() && (excessBytes < minReserveBytes || isNeeded && t.task.log.IsWithinReserve(excessBytes))
}

// computeWorkingSet returns what the log must retain so that neither this task nor its consumers checkpoint early. The
// outputs of a consumer's interval share the log with checkpoints and with the outputs in flight.
func (t *throttle) computeWorkingSet() int64 {
	checkpointBytes := t.task.checkpointer.checkpointBytes
	return max(checkpointBytes*3/2+getIntervalBytes(checkpointBytes), 2*max(minIntervalBytes, t.task.outbox.GetConsumerIntervalBytes()))
}

// countExcessBytes returns what the log holds besides its checkpoint.
func (t *throttle) countExcessBytes() int64 {
	checkpointBytes := t.task.checkpointer.checkpointBytes
	// The eighth covers what the log adds to each entry of the checkpoint.
	return t.task.log.RetainedBytes() - checkpointBytes - checkpointBytes/8
}

func (t *throttle) stop() { t.alarm.Stop() }
