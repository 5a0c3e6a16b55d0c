package runner

import (
	"fmt"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// replayer brings a new instance to the end of a history: it restores the snapshot and repeats the logged steps with
// inputs from the upstream logs. It appends nothing, and uses the instance's outputs only to detect divergence.
type replayer struct {
	task     *ownedTask
	instance *instance
	history  *steplog.History
	// isFinal means that history has the last step of the log.
	isFinal bool

	hasStarted, isBusy bool
	// backlog describes the steps that were replayed.
	backlog  backlog
	detector divergenceDetector
	// awaitedUpstream is the task whose message the next step waits for, or 0.
	awaitedUpstream ident.TaskID
}

// setHistory reports false if the instance has already started from another history.
func (r *replayer) setHistory(history *steplog.History, isFinal bool) bool {
	if !r.hasStarted {
		r.task.inbox.Seek(history.FindReplayStart())
	} else if history != r.history {
		return false
	}
	r.history, r.isFinal = history, isFinal
	return true
}

// advanceReplay continues the replay, and reports whether it is complete.
func (r *replayer) advanceReplay() (isComplete bool) {
	if r.history == nil || r.isBusy {
		return false
	}
	if r.instance.traits.IsStateless && r.history.HasTaskState() {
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
		r.task.logEvent("task restored")
	}
	if r.backlog.stepCount < len(r.history.Steps) {
		r.replayBatch()
		return false
	}
	if r.isFinal {
		if record, difference := r.detector.finishReplay(r.instance.traits.Runtime); difference != "" {
			r.reportDivergence(record, difference)
			return false
		}
		r.task.logEvent("task replayed", "steps", r.backlog.stepCount)
		r.task.inbox.Seek(r.task.writer.State().CopyInputs())
	}
	return r.isFinal
}

func (r *replayer) restoreSnapshot() {
	r.isBusy = true
	r.instance.Restore(r.history.Snapshot, func(err error) {
		r.isBusy = false
		if err != nil {
			r.task.supervisor.handleInstanceError("restore the checkpoint", err)
			return
		}
		r.task.logEvent("task restored")
		r.task.scheduleAdvance()
	})
}

func (r *replayer) replayBatch() {
	records := r.history.Steps[r.backlog.stepCount:]
	var steps []executor.Step
	batchBytes := 0
	for len(steps) < min(len(records), maxBatchSteps) && batchBytes < maxBatchBytes {
		record := records[len(steps)]
		message, found, err := r.takeMessage(record.Step)
		if err != nil {
			r.task.reportDataLoss(err)
			return
		}
		if !found {
			break
		}
		steps = append(steps, decodeStep(record, message))
		batchBytes += getMessageSize(message)
	}
	if len(steps) == 0 {
		return
	}

	r.isBusy = true
	startTime := r.task.env.Clock.Now()
	r.instance.Process(steps, func(results []executor.Result, err error) {
		r.isBusy = false
		r.backlog.add(records[0].Step.Revision, len(steps), batchBytes, r.task.env.Clock.Now()-startTime)
		r.task.scheduleAdvance()
		r.checkResults(records, results, err)
	})
}

// takeMessage returns the input of a logged step, unless it has yet to arrive.
func (r *replayer) takeMessage(step *steplogpb.Step) (message task.Message, found bool, err error) {
	if published := step.GetPublished(); published != nil {
		return newPublishedMessage(r.task.id, published), true, nil
	}
	if timer := step.GetTimer(); timer != nil {
		return newTimerMessage(r.task.id, timer), true, nil
	}

	upstream, logged := ident.TaskID(step.GetUpstream().Task), steplog.DecodePosition(step.GetUpstream().Position)
	for {
		next, found := r.task.inbox.TakeFrom(upstream)
		switch {
		case !found:
			r.awaitedUpstream = upstream
			return task.Message{}, false, nil
		case next.Sequence < logged.Sequence: // Its step needs no replay.
		case next.Position == logged:
			r.awaitedUpstream = 0
			return newUpstreamMessage(r.task.pipeline.Spec, next), true, nil
		default:
			return task.Message{}, false, errcode.New(errcode.DataUnavailable,
				"the log of task %s holds the input %+v, expected %+v: it has lost a committed entry", upstream, next.Position, logged)
		}
	}
}

func (r *replayer) checkResults(records []steplog.Record, results []executor.Result, err error) {
	for index, result := range results {
		logged := records[index].Step
		if r.mayDiverge(logged) {
			r.backlog.hasUnverifiedSteps = true
		} else if difference := r.detector.compareStep(records[index], result, r.instance.traits.Runtime); difference != "" {
			r.reportDivergence(records[index], difference)
			return
		}
	}
	if err == nil {
		return
	}
	failed := records[len(results)]
	if r.task.supervisor.errorCount < r.task.getStage().MaxAttempts {
		r.task.supervisor.handleInstanceError(fmt.Sprintf("replay the step at log index %d", failed.Index), err)
	} else {
		r.reportDivergence(failed, fmt.Sprintf("failed: %v", err))
	}
}

// mayDiverge reports whether an update since the step has accepted whatever state its replay produces.
func (r *replayer) mayDiverge(step *steplogpb.Step) bool {
	return step.Revision <= r.instance.stage.ReplaysRevision ||
		step.Revision < r.task.pipeline.Revision && r.task.getStage().CheckpointEveryStep
}

// reportStatelessCode halts the task, because the next checkpoint of a stateless instance would discard its state.
func (r *replayer) reportStatelessCode() {
	kind := "stateless"
	if r.instance.traits.IsKeyed {
		kind = "keyed"
	}
	r.task.supervisor.haltTask(StateFailed, fmt.Sprintf(
		"the code of revision %d is %s, but the task has state from earlier code; the state is kept: "+
			"update the pipeline with stateful code to resume, or submit a new pipeline to run without it", r.instance.revision, kind))
}

func (r *replayer) reportDivergence(record steplog.Record, difference string) {
	r.task.supervisor.haltTask(StateReplayDiverged, appendTaskError(fmt.Sprintf(
		"the replay of the step at log index %d diverged; state must depend only on inputs, Now, Rand and Record, "+
			"or update the stage with checkpoint: every_step%s", record.Index, r.task.supervisor.describeRetiredCode()), difference))
}

// compareOutputs describes the first difference in count or keys, or returns "". Payloads may differ.
func compareOutputs(logged []*steplogpb.Output, replayed []executor.Output) string {
	if len(replayed) != len(logged) {
		return fmt.Sprintf("emitted %d outputs, expected %d", len(replayed), len(logged))
	}
	for index, output := range replayed {
		if output.Key != string(logged[index].Key) {
			return fmt.Sprintf("emitted key %q as output %d, expected %q", output.Key, index+1, logged[index].Key)
		}
	}
	return ""
}
