package runner

import (
	"cmp"
	"fmt"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

func (t *ownedTask) getStatus() taskstatus.Status {
	log := t.log.Status()
	status := taskstatus.Status{
		Task:              t.ID,
		Epoch:             t.Epoch,
		Condition:         t.describeCondition(log),
		Replicas:          log.Replicas,
		IsUnderReplicated: log.IsUnderReplicated,
		BacklogCount:      t.inbox.CountBacklog(),
		RetainedBytes:     t.log.RetainedBytes(),
		AcquisitionTime:   t.acquisitionTime,
	}
	t.phase.addStatus(&status)
	return status
}

func (t *ownedTask) describeCondition(log replog.Status) taskstatus.Condition {
	failure, isHalted := t.supervisor.GetLastFailure()
	switch inputError := t.phase.findInputLoss(); {
	case isHalted && failure.State != taskstatus.Unplaced:
		return failure
	case log.IsDeleted:
		return taskstatus.DescribePermanentLoss(log.Reason)
	case log.Code == errcode.DataUnavailable:
		return taskstatus.NewCondition(taskstatus.DataUnavailable, log.Reason)
	case failure.State == taskstatus.Unplaced:
		return taskstatus.NewCondition(taskstatus.Unplaced, cmp.Or(t.node.explainUnplaced(t.ID), failure.Reason))
	case inputError != nil:
		return taskstatus.NewCondition(taskstatus.DataUnavailable, inputError.Error())
	case log.Code != "" && log.Code != errcode.Backpressure:
		return taskstatus.NewCondition(taskstatus.Blocked, log.Reason)
	case failure.State != "":
		return failure
	case !t.IsLogOpen:
		return taskstatus.DescribeUnopenedLog(log.Phase)
	}
	return t.phase.describeProgress(log)
}

// HasLostData implements request.Task.
func (t *ownedTask) HasLostData() bool { return t.supervisor.HasLostData() }

// ExplainStall implements request.Task.
func (t *ownedTask) ExplainStall() error {
	log := t.log.Status()
	condition := t.describeCondition(log)
	code := cmp.Or(log.Code, errcode.Backpressure)
	switch state := condition.State; {
	case state == taskstatus.Running || state == taskstatus.Recovering:
		return nil
	case state == taskstatus.DataUnavailable:
		code = errcode.DataUnavailable
	case state == taskstatus.Unplaced:
		code = errcode.Unavailable
	case code == errcode.NoQuorum:
		code = errcode.Unavailable // NoQuorum would promise that the request never takes effect.
	}
	return errcode.New(code, "%s is %s: %s", t.DescribeTask(t.ID), condition.State, taskstatus.RedactTaskError(condition.Reason))
}

func (t *runningTask) findInputLoss() error {
	if err := t.inbox.Err(); err != nil && !t.router.HasEnded() && !t.code.IsBehindCheckpoint() {
		return err
	}
	return nil
}

func (t *runningTask) describeProgress(log replog.Status) taskstatus.Condition {
	if t.router.HasEnded() {
		return taskstatus.NewCondition(taskstatus.Running, "")
	}
	waiting, isWaiting := t.code.Stepper.DescribeRetries()
	switch condition, isStarting := t.code.DescribeStart(t.inbox.IsExhausted); {
	case isWaiting && !t.Pipeline.IsPaused && !t.throttle.IsBlocked(): // A stateful task also starts after each retry.
		return waiting
	case isStarting:
		return condition
	case t.Pipeline.IsPaused:
		return taskstatus.NewCondition(taskstatus.Paused, "the pipeline is paused")
	case log.IsWaitingForDisk:
		return taskstatus.NewCondition(taskstatus.Blocked, log.Reason)
	case t.throttle.GetRequiredBytes() > 0:
		space := t.log.MeasureDiskSpace()
		return taskstatus.NewCondition(taskstatus.Blocked, fmt.Sprintf("the disk of node %s is too full for the next input, which requires %d free bytes: %d of %d are free",
			space.Node, t.throttle.GetRequiredBytes(), space.FreeBytes, space.CapacityBytes))
	case t.throttle.IsBlocked():
		return taskstatus.NewCondition(taskstatus.Blocked, fmt.Sprintf("the disk of node %s is too full for this log, which retains %d bytes %s",
			t.log.MeasureDiskSpace().QuotaNode, t.log.RetainedBytes(), t.cursors.DescribeRetention()))
	}
	return taskstatus.NewCondition(taskstatus.Running, "")
}

func (t *runningTask) addStatus(status *taskstatus.Status) {
	state := t.appender.State()
	status.HasCounts, status.InputCount, status.OutputCount = true, state.InputCount(), state.OutputCount()
	status.DeadLetterCount, status.Consumers = state.Output(steplog.DeadLetterEdge).Sequence, t.cursors.ListConsumers()
	status.RecoveryTime, status.TimerCount, status.ExpiredCount = t.recoveryTime, uint64(state.CountTimers()), state.ExpiredCount()
	status.Watermark = t.code.Stepper.Watermarks.Describe()
	status.BacklogCount += t.inbox.CountTakenAfter(state.CopyInputs()) + uint64(t.producers.CountQueued())
	if t.code.AddStatus(status); t.router.HasEnded() { // A takeover leaves the inbox at the last checkpoint, because an ended task replays no step.
		status.BacklogCount = 0
	}
	if edge, found := t.outbox.FindSlowestEdge(); found && status.State == taskstatus.Blocked && t.throttle.IsBlocked() {
		status.BlockingConsumer, status.IsBlockedByTask = t.cursors.FindRetainingConsumer(), !edge.IsClientEdge()
	}
}
