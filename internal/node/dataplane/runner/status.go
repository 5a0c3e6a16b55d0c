package runner

import (
	"cmp"
	"fmt"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// The values of TaskStatus.State.
const (
	StateRecovering      = "recovering"
	StateRunning         = "running"
	StatePaused          = "paused"
	StateBlocked         = "blocked"
	StateDataUnavailable = "data_unavailable"
	StateFailed          = "failed"
	StateReplayDiverged  = "replay_diverged"
	StateUnplaced        = "unplaced"
)

// IsAwaitingRecovery reports whether a task in state may resume by itself. Restarted replicas are unavailable for some seconds.
func IsAwaitingRecovery(state string) bool {
	return state == StateRecovering || state == StateDataUnavailable
}

// LogPhaseReasonPrefix starts the reason of a task that is StateRecovering because its log is not open.
const LogPhaseReasonPrefix = "the log is in phase "

// TaskStatus describes a task that this node owns.
type TaskStatus struct {
	Task  ident.TaskID
	Epoch uint64
	// Reason says why State is not StateRunning.
	State, Reason string
	// Replicas names the nodes that store new entries, owner first.
	Replicas          []string
	IsUnderReplicated bool
	// InputCount and OutputCount count the logged messages of all epochs. BacklogCount counts those that wait.
	InputCount, OutputCount, BacklogCount uint64
	// HasCounts is false, and InputCount and OutputCount are zero, until the log has been read.
	HasCounts     bool
	RetainedBytes int64
	// AcquisitionTime is when this epoch started on this node. After a claim, that precedes the assignment.
	AcquisitionTime time.Duration
	// RecoveryTime is how long this epoch took to become able to commit new steps, or zero until it has.
	RecoveryTime time.Duration
	// StatelessRevision is the last revision of the pipeline at which the task ran without state in this epoch, or 0.
	StatelessRevision uint64
	// KeyedRevision is the last one at which it ran with only keyed state, or 0.
	KeyedRevision uint64
	// StatefulRevision is the last one at which it ran stateful code, or 0.
	StatefulRevision uint64
	// CallTime is how long the present call of the task's code has run, or zero between calls.
	CallTime time.Duration
	// DeadLetterCount and Consumers are set if HasCounts.
	DeadLetterCount uint64
	Consumers       []ConsumerStatus
	// BlockingConsumer is set if the task is StateBlocked because that consumer's messages fill a disk.
	BlockingConsumer *ConsumerStatus
	// IsBlockedByTask means that the task is StateBlocked because the inputs of a downstream task fill a disk.
	IsBlockedByTask bool
}

func (t *ownedTask) getStatus() TaskStatus {
	log := t.log.Status()
	status := TaskStatus{
		Task:              t.id,
		Epoch:             t.epoch,
		Replicas:          log.Replicas,
		IsUnderReplicated: log.IsUnderReplicated,
		BacklogCount:      t.inbox.CountBacklog() + uint64(len(t.requests.publishes.messages)),
		RetainedBytes:     t.log.RetainedBytes(),
		HasCounts:         t.writer != nil,
		AcquisitionTime:   t.acquisitionTime,
		RecoveryTime:      t.recoveryTime,
		StatelessRevision: t.supervisor.statelessRevision,
		KeyedRevision:     t.supervisor.keyedRevision,
		StatefulRevision:  t.supervisor.statefulRevision,
	}
	status.State, status.Reason = t.describeState(log)
	if t.router.hasEnded() { // A takeover leaves the inbox at the last checkpoint, because an ended task replays no step.
		status.BacklogCount = 0
	}
	if t.writer != nil {
		status.InputCount, status.OutputCount = t.writer.State().InputCount(), t.writer.State().OutputCount()
		status.DeadLetterCount, status.Consumers = t.writer.State().Output(steplog.DeadLetterEdge).Sequence, t.listConsumers()
	}
	if processor := t.supervisor.processor; processor != nil {
		if status.BacklogCount += processor.inputs.countRequeuedInputs(); processor.isBusy {
			status.CallTime = t.env.Clock.Now() - processor.callStartTime
		}
	}
	if edge, found := t.outbox.FindSlowestEdge(); found && status.State == StateBlocked && t.throttle.isBlocked {
		status.BlockingConsumer, status.IsBlockedByTask = t.findRetainingConsumer(), !edge.IsClientEdge()
	}
	return status
}

func (t *ownedTask) describeState(log replog.Status) (state, reason string) {
	supervisor, inputError := t.supervisor, t.inbox.Err()
	switch {
	case supervisor.isHalted && supervisor.state != StateUnplaced:
		return supervisor.state, supervisor.reason
	case log.Code == errcode.DataUnavailable:
		return StateDataUnavailable, log.Reason
	case supervisor.state == StateUnplaced:
		return StateUnplaced, cmp.Or(t.explainUnplaced(t.id), supervisor.reason)
	case inputError != nil && t.writer != nil && !t.router.hasEnded() && !supervisor.replayer.isBehindCheckpoint():
		return StateDataUnavailable, inputError.Error()
	case log.Code != "" && log.Code != errcode.Backpressure:
		return StateBlocked, log.Reason
	case supervisor.state != "":
		return supervisor.state, supervisor.reason
	case !t.isLogOpen || t.writer == nil:
		return StateRecovering, LogPhaseReasonPrefix + log.Phase
	case t.router.hasEnded():
		return StateRunning, ""
	case supervisor.instance == nil || !supervisor.instance.isReady:
		return StateRecovering, "the task's code is starting"
	case supervisor.replayer != nil:
		return t.describeReplay(supervisor.replayer)
	case t.pipeline.IsPaused:
		return StatePaused, "the pipeline is paused"
	case log.IsWaitingForDisk:
		return StateBlocked, log.Reason
	case t.throttle.requiredBytes > 0:
		space := t.log.MeasureDiskSpace()
		return StateBlocked, fmt.Sprintf("the disk of node %s is too full for the next input, which requires %d free bytes: %d of %d are free",
			space.Node, t.throttle.requiredBytes, space.FreeBytes, space.CapacityBytes)
	case t.throttle.isBlocked:
		return StateBlocked, fmt.Sprintf("the disk of node %s is too full for this log, which retains %d bytes %s",
			t.log.MeasureDiskSpace().QuotaNode, t.log.RetainedBytes(), t.describeRetention())
	}
	return StateRunning, ""
}

func (t *ownedTask) describeReplay(replay *replayer) (state, reason string) {
	switch upstream := replay.awaitedUpstream; {
	case t.router.awaitsUndoneChange() && t.writer.State().GetLayoutReaders() != nil:
		return StateRecovering, t.router.describeLoggedChange() + ", but its owner has yet to receive that revision; " + UndoneChangeAdvice
	case t.supervisor.isPipelineStale():
		return StateRecovering, fmt.Sprintf("the task has run a revision after %d, which its owner has yet to receive; "+
			"if a forced recovery has undone updates, repeat them", t.pipeline.Revision)
	case upstream == 0:
		return StateRecovering, fmt.Sprintf("%d steps have been replayed", replay.backlog.stepCount)
	case t.inbox.IsExhausted(upstream):
		return StateDataUnavailable, "the log of " + t.describeTask(upstream) + " ends before an input that replay needs"
	default:
		return StateRecovering, "replay waits for inputs from " + t.describeTask(upstream)
	}
}

func (t *ownedTask) describeRetention() string {
	edge, found := t.outbox.FindSlowestEdge()
	switch {
	case !found:
		return "until its next checkpoint"
	case !edge.IsClientEdge():
		return "until " + t.describeTask(edge.Consumer(t.id.Pipeline())) + " has processed its outputs"
	}
	if consumer := t.findRetainingConsumer(); consumer != nil {
		return "because " + consumer.DescribeBacklog()
	}
	return "until an acknowledgement has committed"
}

func (t *ownedTask) describeTask(id ident.TaskID) string {
	return fmt.Sprintf("partition %d of stage %q", id.Partition(), t.pipeline.Spec.Stages[id.StageIndex()].Name)
}

// explainStall returns why requests cannot complete, or nil if they only have to wait their turn or a recovery.
func (t *ownedTask) explainStall() error {
	log := t.log.Status()
	state, reason := t.describeState(log)
	code := cmp.Or(log.Code, errcode.Backpressure)
	switch {
	case state == StateRunning || state == StateRecovering:
		return nil
	case state == StateDataUnavailable:
		code = errcode.DataUnavailable
	case state == StateUnplaced:
		code = errcode.Unavailable
	case code == errcode.NoQuorum:
		code = errcode.Unavailable // NoQuorum would promise that the request never takes effect.
	}
	return errcode.New(code, "%s is %s: %s", t.describeTask(t.id), state, RedactTaskError(reason))
}
