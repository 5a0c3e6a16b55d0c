package admission

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// Throttle stops a task whose log is at its quota. Its unconsumed inputs then stop the upstream tasks in the same way,
// and finally the publishers.
//
// A task whose log is empty continues beyond the quota, because consuming is the only way to free the upstream logs that
// may have filled the disk. The last blocked task of a chain therefore runs as soon as its outputs are consumed, and then
// frees the one before it. A step is appended only if it fits completely, and leaves the space that later stages need.
type Throttle struct {
	Config
	stage flowcontrol.Stage
	// expansion is the ratio of logged bytes to input bytes in the last batch, and at least 1.
	expansion float64
	// discardedBytes is the size of the next step, if it has run before and did not fit.
	discardedBytes int64
	// maxDiscardedBytes is the largest step of the last batch whose effects were discarded, at discardTime.
	maxDiscardedBytes int64
	discardTime       time.Duration
	// maxStepCount bounds the batches that follow that one.
	maxStepCount  int
	timerPriority timerPriority
	// maxLiveBytes bounds keyed state while a disk is nearly full.
	maxLiveBytes int64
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

// NewThrottle returns a Throttle that is not blocked.
func NewThrottle(config Config) *Throttle {
	t := &Throttle{Config: config, expansion: 1}
	t.FollowPipeline()
	t.alarm = platform.NewAlarm(t.Env.Clock, func() {
		if t.isBlocked {
			t.Outbox.RequestRelease(true)
			t.Env.ScheduleAdvance()
		}
	})
	return t
}

// FollowPipeline follows a change of the pipeline's record.
func (t *Throttle) FollowPipeline() {
	readers := make([][]int, len(t.Env.Pipeline.Spec.Stages))
	for index := range readers {
		readers[index] = spec.ListReaders(t.Env.Pipeline.Spec, index)
	}
	t.stage = flowcontrol.AnalyzeStage(readers, t.Env.ID.StageIndex())
}

// Limit bounds the inputs of one batch. The zero value admits none.
type Limit struct {
	// A batch ends with the input that reaches ByteCount, or before one that is larger than MaxInputBytes.
	ByteCount, MaxInputBytes int64
	// DiskByteCount is what the disks alone would allow of ByteCount. It is 0 if they have space for only one input.
	DiskByteCount int64
	// IsTimerOnly means that the batch must be one expired timer, which may free space.
	IsTimerOnly bool
}

// getBatchLimit returns which inputs the task may process now, and updates isBlocked. nextInputBytes is the size of the
// next input, or 0 if that is unknown.
func (t *Throttle) getBatchLimit(nextInputBytes int64) Limit {
	log, wasBlocked := t.Log, t.isBlocked
	log.SetWorkingSet(t.Retention.ComputeWorkingSet(t.Outbox.GetConsumerIntervalBytes()), t.Retention.GetCheckpointBytes())
	t.isBlocked, t.requiredBytes = false, 0
	space, stepBytes := log.MeasureDiskSpace(), max(1, nextInputBytes, t.discardedBytes)
	if t.admittedSpace = space; t.timerPriority.isActive {
		stepBytes = 1
	}
	// A batch can exceed its limit by one input.
	smallBytes := min(space.QuotaBytes, space.UnreservedBytes/2)
	requiredBytes := t.countRequiredBytes(nextInputBytes, stepBytes)
	// A large step that frees nothing must not take the headroom, which is for the work that frees the disk.
	mayExceedQuota := t.Retention.IsLogEmpty() && (stepBytes <= space.UnreservedBytes || requiredBytes <= space.AvailableBytes || t.FreesInput())
	isReserved := stepBytes <= log.CountReservedStepBytes()
	switch {
	case t.IsOutputFull != nil && t.IsOutputFull():
	case t.Retention.HasReservation(): // The step would use the checkpoint's space.
	case t.lastBatchIndex > log.CommitIndex() && log.IsLagging(): // Batches grow with the lag, and cost less per input.
	case log.HasCapacity() && stepBytes <= smallBytes && requiredBytes <= space.FreeBytes:
		batchBytes := min(log.CountFreeWindowBytes(), executor.MaxBatchBytes, smallBytes)
		return Limit{ByteCount: max(1, int64(float64(batchBytes)/t.expansion)), MaxInputBytes: smallBytes, DiskByteCount: int64(float64(smallBytes) / t.expansion)}
	case !t.Env.IsLogOpen || log.UncommittedBytes() > 0 || log.IsReservationPending():
	case t.mayUseReserve(requiredBytes):
		return Limit{ByteCount: 1, MaxInputBytes: nextInputBytes}
	case !isReserved && requiredBytes > space.FreeBytes:
		t.requiredBytes = requiredBytes
		t.blockTask(wasBlocked)
	case !isReserved && stepBytes > space.QuotaBytes && !mayExceedQuota:
		t.blockTask(wasBlocked)
	case log.ReserveSpace(stepBytes, requiredBytes-stepBytes):
		return Limit{ByteCount: 1, MaxInputBytes: nextInputBytes}
	case !log.IsReservationPending():
		t.blockTask(wasBlocked)
	}
	return Limit{}
}

// LimitStepCount reduces stepCount to what takes half the free space, if each step is like the largest of a recently discarded batch.
func (t *Throttle) LimitStepCount(stepCount int) int {
	if t.maxDiscardedBytes == 0 || t.Env.Clock.Now()-t.discardTime > discardLimitDuration {
		return stepCount
	}
	return int(max(1, min(int64(stepCount), int64(t.maxStepCount), t.admittedSpace.FreeBytes/2/t.countRequiredBytes(0, t.maxDiscardedBytes))))
}

func (t *Throttle) countRequiredBytes(inputBytes, stepBytes int64) int64 {
	return t.stage.CountRequiredBytes(inputBytes, stepBytes, t.Retention.GetCheckpointBytes()+t.countSpareBytes())
}

// CheckPayloadSize returns TOO_LARGE if a step on an input of payloadBytes would not fit on empty disks.
func (t *Throttle) CheckPayloadSize(payloadBytes int64) error {
	requiredBytes, capacityBytes := t.stage.CountRequiredBytes(payloadBytes, payloadBytes, 0), t.Log.MeasureDiskSpace().CapacityBytes
	if payloadBytes <= task.MaxInlineBytes { // Such a message waits for the space that other programs have taken.
		capacityBytes = max(capacityBytes, t.Env.Store.Usage().MaxCapacityBytes)
	}
	if !t.Env.IsLogOpen || requiredBytes <= capacityBytes {
		return nil
	}
	return errcode.New(errcode.TooLarge, "payload has %d bytes and needs %d bytes of disk space, limit %d on the smallest disk of %s",
		payloadBytes, requiredBytes, capacityBytes, t.Env.DescribeTask(t.Env.ID))
}

// HasAmpleSpace reports whether byteCount may be logged ahead of a step, without a risk that the step then waits for that space.
func (t *Throttle) HasAmpleSpace(byteCount int64) bool {
	return t.Env.IsLogOpen && !t.isBlocked && 4*byteCount <= t.Log.MeasureDiskSpace().QuotaBytes
}

// mayUseReserve reports whether a step that requires more than the free space may use the reserves of the stores.
func (t *Throttle) mayUseReserve(requiredBytes int64) bool {
	return t.Retention.IsLogEmpty() && t.Log.FitsOnlyInReserve(requiredBytes) && t.FreesInput() && !t.hasStateGrown()
}

func (t *Throttle) blockTask(wasBlocked bool) {
	t.isBlocked = true
	t.Log.RefreshDiskUsage()
	if !wasBlocked {
		t.Outbox.RequestRelease(true)
		if t.Retention.IsCompacting() {
			t.Env.ScheduleAdvance()
		}
	}
	t.alarm.FireWithin(taskenv.RetryInterval)
}

// FinishBatch follows the append of any batch.
func (t *Throttle) FinishBatch() {
	t.lastBatchIndex = t.Log.LastIndex()
	t.timerPriority.finishBatch(t.Keyed.CountLiveBytes())
}

// IsBlocked reports whether disk space, and not the window of uncommitted entries, stopped the last batch.
func (t *Throttle) IsBlocked() bool { return t.isBlocked }

// GetRequiredBytes returns the free disk space for which a blocked task's next input waits, or 0 if the quota blocks it.
func (t *Throttle) GetRequiredBytes() int64 { return t.requiredBytes }

// Close stops the throttle's timer.
func (t *Throttle) Close() { t.alarm.Stop() }
