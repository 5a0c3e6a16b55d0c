package runner

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// minReserveBytes is how much a consuming task's log may hold beyond its checkpoint on any disk that takes checkpoints.
	minReserveBytes = 4 << 10
	// reserveBatchBytes is the batch near the end of the reserve. A checkpoint is then quicker than smaller batches.
	reserveBatchBytes = 32 << 10
	// blockedInterval is the time between two requests of a blocked task for the release of its outputs.
	blockedInterval = 500 * time.Millisecond
)

// throttle stops a task whose log has no room. Its unconsumed inputs then stop the upstream tasks in the same way,
// and finally the publishers.
//
// A consuming task whose log holds little more than its checkpoint continues even beyond its quota, because consuming
// is the only way to free the upstream logs that may have filled the disk. The last blocked task of a chain therefore
// runs as soon as its outputs are consumed, and then frees the one before it.
type throttle struct {
	task *ownedTask
	// isBlocked means that disk space, and not the window of uncommitted entries, stopped the last batch.
	isBlocked bool
	alarm     *platform.Alarm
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

// getBatchBytes returns how many bytes of inputs the task may process now, and updates isBlocked.
func (t *throttle) getBatchBytes() int {
	log, wasBlocked := t.task.log, t.isBlocked
	t.isBlocked = false
	switch {
	case log.HasCapacity():
		return int(min(log.CountFreeWindowBytes(), maxBatchBytes))
	case !t.task.isLogOpen || log.UncommittedBytes() > 0:
	case t.hasReserve(log.CountFreeWindowBytes()) && log.HasCheckpointCapacity():
		return int(min(log.CountFreeWindowBytes(), maxBatchBytes))
	case t.hasReserve(reserveBatchBytes) && log.HasCheckpointCapacity():
		return reserveBatchBytes
	case t.countExcessBytes() < minReserveBytes && t.hasReserve(0) && log.HasCheckpointCapacity():
		return minReserveBytes
	default:
		t.isBlocked = true
		if !wasBlocked {
			t.task.outbox.RequestRelease(true)
		}
		t.alarm.FireWithin(blockedInterval)
	}
	return 0
}

// hasReserve reports whether the task consumes other logs, and would be within its reserve after addedBytes.
func (t *throttle) hasReserve(addedBytes int64) bool {
	excessBytes := t.countExcessBytes() + addedBytes
	return t.task.inbox.HasUpstream() && (excessBytes < minReserveBytes || t.task.log.IsWithinReserve(excessBytes))
}

// countExcessBytes returns what the log holds besides its checkpoint.
func (t *throttle) countExcessBytes() int64 {
	checkpointBytes := t.task.checkpointer.checkpointBytes
	// The eighth covers what the log adds to each entry of the checkpoint.
	return t.task.log.RetainedBytes() - checkpointBytes - checkpointBytes/8
}

func (t *throttle) stop() { t.alarm.Stop() }
