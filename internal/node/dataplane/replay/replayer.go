// Package replay brings a new instance of a task's code to the end of its log, and detects a state that contradicts the log.
// The owner of a task and its hot standby share it.
package replay

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// Replayer brings a new instance to the end of a history: it restores the snapshot and repeats the logged steps with
// inputs from the upstream logs. It appends nothing, and uses the instance's outputs only to detect divergence.
type Replayer struct {
	host     Host
	id       ident.TaskID
	taskName string
	clock    platform.Clock
	inbox    Inbox
	instance *taskcode.Instance
	history  *steplog.History
	// isFinal means that history has the last step of the log.
	isFinal bool

	hasStarted, isBusy bool
	// nextStepIndex is the first of history.Steps that has not been replayed.
	nextStepIndex int
	// backlog describes the steps that were replayed.
	backlog  Backlog
	detector divergenceDetector
	// trials is nil in the replay of a standby, whose history is never final.
	trials *Trials
	// awaitedUpstream is the task whose message the next step waits for, or 0.
	awaitedUpstream ident.TaskID
}

// SetHistory reports false if the instance has already started from another history.
func (r *Replayer) SetHistory(history *steplog.History, isFinal bool) bool {
	if !r.hasStarted {
		r.inbox.Seek(history.FindReplayStart())
	} else if history != r.history {
		return false
	}
	r.history, r.isFinal = history, isFinal
	return true
}

// Advance continues the replay, and reports whether it is complete.
func (r *Replayer) Advance() (isComplete bool) {
	if r.history == nil || r.isBusy {
		return false
	}
	if r.instance.Traits.IsStateless && r.history.HasTaskState() {
		if r.isFinal { // An earlier history may hold steps that never committed.
			r.reportStatelessCode()
		}
		return false
	}
	if !r.hasStarted {
		r.hasStarted = true
		if r.history.HasSnapshot {
			r.restoreSnapshot()
			return false
		}
		r.host.LogEvent("task restored")
	}
	if r.nextStepIndex < len(r.history.Steps) {
		r.replayBatch()
		return false
	}
	if r.history.TrailingSnapshotCount > 0 {
		r.repeatSnapshot()
		return false
	}
	if r.isFinal {
		if record, difference := r.detector.finishReplay(r.instance.Traits.Runtime); difference != "" {
			r.reportDivergence(record, difference)
			return false
		}
		if r.detector.unconfirmed != nil && r.instance.Traits.Runtime != "" {
			r.inspectState()
			return false
		}
		r.host.LogEvent("task replayed", "steps", r.backlog.StepCount)
		r.backlog.keepCostOf(r.history.StepCountSinceCheckpoint)
		r.backlog.LacksInitialState = !r.history.HasSnapshot && r.instance.Traits.HasRandomInitialState
		r.backlog.FollowsOtherCode = r.history.HasSnapshot &&
			!spec.HasSameCode(r.instance.Stage, r.host.GetPipeline().FindCode(r.id.StageIndex(), r.history.SnapshotRevision))
		r.inbox.Seek(r.history.State.CopyInputs())
	}
	return r.isFinal
}

// IsIdle reports whether the instance has reached the end of the history.
func (r *Replayer) IsIdle() bool {
	return r.hasStarted && !r.isBusy && r.nextStepIndex == len(r.history.Steps) && r.history.TrailingSnapshotCount == 0
}

// IsBehindCheckpoint reports whether upstream tasks may have trimmed the next input. r may be nil.
func (r *Replayer) IsBehindCheckpoint() bool {
	return r != nil && r.history.IsContinuous() && r.PrecedesCheckpoint(r.history.CheckpointIndex)
}

// PrecedesCheckpoint reports whether the checkpoint at index covers the next step.
func (r *Replayer) PrecedesCheckpoint(index uint64) bool {
	return r.nextStepIndex < len(r.history.Steps) && r.history.Steps[r.nextStepIndex].Index < index
}

// repeatSnapshot takes a snapshot that the owner took after the last step, because a task may continue from its snapshot.
func (r *Replayer) repeatSnapshot() {
	r.isBusy = true
	r.history.TrailingSnapshotCount--
	r.instance.Snapshot(func(buffer *executor.SnapshotBuffer, err error) {
		buffer.Close()
		r.isBusy = false
		r.host.ScheduleAdvance()
		if err != nil {
			r.host.HandleInstanceError("take a snapshot", err)
		}
	})
}

func (r *Replayer) restoreSnapshot() {
	reader := r.history.NewSnapshotReader()
	snapshot := executor.StoredSnapshot{Size: int(r.history.SnapshotBytes), FirstChunk: r.history.FirstChunk, ReadChunks: reader.ReadChunks}
	r.isBusy = true
	r.instance.Restore(snapshot, func(err error) {
		r.isBusy = false
		if reader.Err() != nil { // The log has a later checkpoint, or loading it again reports the loss.
			r.host.RestartReplay()
			return
		}
		if err != nil {
			r.host.HandleInstanceError("restore the checkpoint", err)
			return
		}
		r.host.LogEvent("task restored")
		r.host.ScheduleAdvance()
	})
}

func (r *Replayer) replayBatch() {
	records := r.history.Steps[r.nextStepIndex:]
	var steps []executor.Step
	batchBytes, recordedBytes := 0, 0
	for len(steps) < min(len(records), executor.MaxBatchSteps) && batchBytes+recordedBytes < executor.MaxBatchBytes {
		record := records[len(steps)]
		message, found, err := r.takeMessage(record.Step)
		if err != nil {
			r.host.HaltTask(taskstatus.NewCondition(taskstatus.DataUnavailable, err.Error()))
			return
		}
		if !found {
			break
		}
		steps = append(steps, stepcodec.DecodeStep(record, message))
		batchBytes += stepcodec.GetMessageSize(message)
		for _, recorded := range record.Step.RecordedValues {
			recordedBytes += recorded.SizeVT()
		}
	}
	if len(steps) == 0 {
		isInputGone := r.inbox.Err() != nil || r.host.GetPipeline().IsStageDeleted(r.awaitedUpstream.StageIndex())
		if r.isFinal && r.IsBehindCheckpoint() || r.history.IsContinuous() && isInputGone {
			r.inbox.Seek(r.history.FindReplayStart())
			r.host.RestartReplay()
		}
		return
	}

	r.isBusy = true
	startTime := r.clock.Now()
	r.instance.Process(steps, func(results []executor.Result, err error) {
		r.isBusy = false
		r.nextStepIndex += len(steps)
		r.backlog.Add(records[0].Step.Revision, len(steps), batchBytes, r.clock.Now()-startTime)
		r.host.ScheduleAdvance()
		r.checkResults(records, results, err)
	})
}

// takeMessage returns the input of a logged step, unless it has yet to arrive.
func (r *Replayer) takeMessage(step *steplogpb.Step) (message task.Message, found bool, err error) {
	if published := step.GetPublished(); published != nil {
		return stepcodec.NewPublishedMessage(r.taskName, published), true, nil
	}
	if timer := step.GetTimer(); timer != nil {
		return stepcodec.NewTimerMessage(r.id, timer), true, nil
	}

	upstream, logged := ident.TaskID(step.GetUpstream().Task), steplog.DecodePosition(step.GetUpstream().Position)
	for {
		next, found := r.inbox.TakeFrom(upstream)
		switch {
		case !found:
			r.awaitedUpstream = upstream
			return task.Message{}, false, nil
		case next.Sequence < logged.Sequence: // Its step needs no replay.
		case next.Position == logged:
			r.awaitedUpstream = 0
			message, _ := stepcodec.DecodeInput(r.host.GetPipeline().Spec, next)
			return message, true, nil
		default:
			return task.Message{}, false, errcode.New(errcode.DataUnavailable,
				"the log of task %s holds the input %+v, expected %+v: it has lost a committed entry", upstream, next.Position, logged)
		}
	}
}

func (r *Replayer) getCurrentCode() taskcode.Code {
	return taskcode.GetCurrent(r.host.GetPipeline(), r.id)
}

// reportStatelessCode halts the task, because the next checkpoint of a stateless instance would discard its state.
func (r *Replayer) reportStatelessCode() {
	kind := "stateless"
	if r.instance.Traits.IsKeyed {
		kind = "keyed"
	}
	r.host.HaltTask(taskstatus.DescribeUnusedSnapshot(r.instance.Revision, kind))
}
