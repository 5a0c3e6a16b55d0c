package runner

import (
	"time"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxEmptyLogBytes is how much a log may hold beyond its checkpoint and still count as empty.
	maxEmptyLogBytes = 4 << 10
	// blockedInterval is the time between two requests of a blocked task for the release of its outputs.
	blockedInterval = 500 * time.Millisecond
	// discardLimitDuration is how long a discarded batch limits the later ones.
	discardLimitDuration = time.Minute
)

// throttle stops a task whose log is at its quota. Its unconsumed inputs then stop the upstream tasks in the same way,
// and finally the publishers.
//
// A task whose log is empty continues beyond the quota, because consuming is the only way to free the upstream logs that
// may have filled the disk. The last blocked task of a chain therefore runs as soon as its outputs are consumed, and then
// frees the one before it. A step is appended only if it fits completely, and leaves the space that later stages need.
type throttle struct {
	task  *ownedTask
	stage flowcontrol.Stage
	// expansion is the ratio of logged bytes to input bytes in the last batch, and at least 1.
	expansion float64
	// discardedBytes is the size of the next step, if it has run before and did not fit.
	discardedBytes int64
	// maxDiscardedBytes is the largest step of the last batch that was discarded with its instance, at discardTime.
	maxDiscardedBytes int64
	discardTime       time.Duration
	timerPriority     timerPriority
	// isBlocked means that disk space, and not the window of uncommitted entries, stopped the last batch.
	isBlocked bool
	// requiredBytes, if not 0, is the free disk space for which a blocked task's next input waits.
	requiredBytes int64
	// lastBatchIndex is the end of the last batch in the log.
	lastBatchIndex uint64
	// admittedSpace is the state of the disks before the last batch ran.
	admittedSpace replog.DiskSpace
	alarm         *platform.Alarm
}

func newThrottle(task *ownedTask) *throttle {
	t := &throttle{task: task, expansion: 1}
	t.analyzeStage()
	t.alarm = platform.NewAlarm(task.env.Clock, func() {
		if t.isBlocked {
			task.outbox.RequestRelease(true)
			task.scheduleAdvance()
		}
	})
	return t
}

func (t *throttle) analyzeStage() {
	readers := make([][]int, len(t.task.pipeline.Spec.Stages))
	for index := range readers {
		readers[index] = spec.ListReaders(t.task.pipeline.Spec, index)
	}
	t.stage = flowcontrol.AnalyzeStage(readers, t.task.id.StageIndex())
}

// batchLimit bounds the inputs of one batch. The zero value admits none.
type batchLimit struct {
	// A batch ends with the input that reaches byteCount, or before one that is larger than maxInputBytes.
	byteCount, maxInputBytes int64
}

// getBatchLimit returns which inputs the task may process now, and updates isBlocked. nextInputBytes is the size of the
// next input, or 0 if that is unknown.
func (t *throttle) getBatchLimit(nextInputBytes int64) batchLimit {
	log, checkpointer, wasBlocked := t.task.log, t.task.checkpointer, t.isBlocked
	log.SetWorkingSet(t.computeWorkingSet(), checkpointer.checkpointBytes)
	t.isBlocked, t.requiredBytes = false, 0
	space, stepBytes := log.MeasureDiskSpace(), max(1, nextInputBytes, t.discardedBytes)
	if t.admittedSpace = space; t.timerPriority.isActive {
		stepBytes = 1
	}
	// A batch can exceed its limit by one input.
	smallBytes := min(space.QuotaBytes, space.UnreservedBytes/2)
	requiredBytes := t.countRequiredBytes(nextInputBytes, stepBytes)
	// A large step that frees nothing must not take the headroom, which is for the work that frees the disk.
	mayExceedQuota := t.isLogEmpty() && (stepBytes <= space.UnreservedBytes || requiredBytes <= space.AvailableBytes || t.freesInput())
	isReserved := stepBytes <= log.CountReservedStepBytes()
	switch {
	case checkpointer.hasReservation(): // The step would use the checkpoint's space.
	case t.lastBatchIndex > log.CommitIndex() && log.IsLagging(): // Batches grow with the lag, and cost less per input.
	case log.HasCapacity() && stepBytes <= smallBytes && requiredBytes <= space.FreeBytes:
		batchBytes := min(log.CountFreeWindowBytes(), maxBatchBytes, smallBytes)
		return batchLimit{byteCount: max(1, int64(float64(batchBytes)/t.expansion)), maxInputBytes: smallBytes}
	case !t.task.isLogOpen || log.UncommittedBytes() > 0 || log.IsReservationPending():
	case t.mayUseReserve(requiredBytes):
		return batchLimit{byteCount: 1, maxInputBytes: nextInputBytes}
	case !isReserved && requiredBytes > space.FreeBytes:
		t.requiredBytes = requiredBytes
		t.blockTask(wasBlocked)
	case !isReserved && stepBytes > space.QuotaBytes && !mayExceedQuota:
		t.blockTask(wasBlocked)
	case log.ReserveSpace(stepBytes, requiredBytes-stepBytes):
		return batchLimit{byteCount: 1, maxInputBytes: nextInputBytes}
	case !log.IsReservationPending():
		t.blockTask(wasBlocked)
	}
	return batchLimit{}
}

// limitStepCount reduces stepCount to what takes half the free space, if each step is like the largest of a recently discarded batch.
func (t *throttle) limitStepCount(stepCount int) int {
	if t.maxDiscardedBytes == 0 || t.task.env.Clock.Now()-t.discardTime > discardLimitDuration {
		return stepCount
	}
	return int(max(1, min(int64(stepCount), t.admittedSpace.FreeBytes/2/t.countRequiredBytes(0, t.maxDiscardedBytes))))
}

func (t *throttle) countRequiredBytes(inputBytes, stepBytes int64) int64 {
	return t.stage.CountRequiredBytes(inputBytes, stepBytes, t.task.checkpointer.checkpointBytes+t.task.compactor.countSpareBytes())
}

// freesInput reports whether the next step lets an upstream log or a spool delete its input.
func (t *throttle) freesInput() bool {
	return t.task.inbox.HasUpstream() || t.task.requests.publishes.hasSpooledMessage()
}

// mayUseReserve reports whether a step that requires more than the free space may use the reserves of the stores.
func (t *throttle) mayUseReserve(requiredBytes int64) bool {
	return t.isLogEmpty() && t.task.log.FitsOnlyInReserve(requiredBytes) && t.freesInput() && !t.task.compactor.hasStateGrown()
}

// exceedsAdmission reports whether steps of stepBytes, on inputs of inputBytes, need more than their share of the space that
// was free before they ran. Other steps can lack space only because a disk has lost it since, which no checkpoint remedies.
func (t *throttle) exceedsAdmission(inputBytes, stepBytes int64) bool {
	return stepBytes > t.admittedSpace.UnreservedBytes || t.countRequiredBytes(inputBytes, stepBytes) > t.admittedSpace.FreeBytes
}

// admitSteps reports whether steps of stepBytes, which have run on inputs of inputBytes, may be appended.
func (t *throttle) admitSteps(inputBytes, stepBytes int64) bool {
	requiredBytes := t.countRequiredBytes(inputBytes, stepBytes)
	if !t.timerPriority.isActive {
		t.expansion, t.discardedBytes = max(1, float64(stepBytes)/float64(max(1, inputBytes))), 0
	}
	log, wasBlocked := t.task.log, t.isBlocked
	t.isBlocked, t.requiredBytes = false, 0
	isAdmitted := log.ReserveSpace(stepBytes, requiredBytes-stepBytes) || t.mayUseReserve(requiredBytes)
	if !isAdmitted && t.task.isLogOpen && log.UncommittedBytes() == 0 && !log.IsReservationPending() {
		t.requiredBytes = requiredBytes
		t.blockTask(wasBlocked)
	}
	return isAdmitted
}

func (t *throttle) blockTask(wasBlocked bool) {
	t.isBlocked = true
	t.task.log.RefreshDiskUsage()
	if !wasBlocked {
		t.task.outbox.RequestRelease(true)
		if t.task.compactor.isActive() {
			t.task.scheduleAdvance()
		}
	}
	t.alarm.FireWithin(blockedInterval)
}

// computeWorkingSet returns what the log must retain so that neither this task nor its consumers checkpoint early. The
// outputs of a consumer's interval share the log with checkpoints and with the outputs in flight.
func (t *throttle) computeWorkingSet() int64 {
	checkpointBytes := t.task.checkpointer.checkpointBytes + t.task.keyed.CountLiveBytes()
	return max(checkpointBytes*3/2+getIntervalBytes(checkpointBytes), 2*max(minIntervalBytes, t.task.outbox.GetConsumerIntervalBytes()))
}

// isLogEmpty reports whether the log holds hardly more than its checkpoint.
func (t *throttle) isLogEmpty() bool {
	return t.task.outbox.IsTrimmedToCheckpoint() && t.task.checkpointer.canStart() && t.task.writer.BytesSinceCheckpoint() < maxEmptyLogBytes &&
		t.task.compactor.isLogCompact()
}

func (t *throttle) stop() { t.alarm.Stop() }
