package runner

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// reserveBytes is how much a consuming task's log may hold beyond its checkpoint on a full disk.
	reserveBytes = 128 << 10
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
	log := t.task.log
	checkpointBytes := t.task.checkpointer.checkpointBytes
	// The eighth covers what the log adds to each entry of the checkpoint.
	excessBytes := log.RetainedBytes() - checkpointBytes - checkpointBytes/8
	isIdle := t.task.isLogOpen && log.UncommittedBytes() == 0

	t.isBlocked = false
	switch {
	case log.HasCapacity():
		return maxBatchBytes
	case isIdle && excessBytes < reserveBytes && t.task.inbox.HasUpstream() && log.HasCheckpointCapacity():
		return reserveBytes / 2
	case isIdle:
		t.isBlocked = true
		t.alarm.FireWithin(blockedInterval)
	}
	return 0
}

func (t *throttle) stop() { t.alarm.Stop() }
