package runner

import (
	"fmt"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// replayer brings a new instance to the end of a history: it restores the snapshot and repeats the logged steps with
// inputs from the upstream logs. It appends nothing, and uses the instance's outputs only to detect divergence.
type replayer struct {
	host     replayHost
	id       ident.TaskID
	clock    platform.Clock
	inbox    *proxy.Inbox
	instance *instance
	history  *steplog.History
	// isFinal means that history has the last step of the log.
	isFinal bool

	hasStarted, isBusy bool
	// nextStepIndex is the first of history.Steps that has not been replayed.
	nextStepIndex int
	// backlog describes the steps that were replayed.
	backlog  backlog
	detector divergenceDetector
	// trials is set before the history is final.
	trials *replayTrials
	// awaitedUpstream is the task whose message the next step waits for, or 0.
	awaitedUpstream ident.TaskID
}

// setHistory reports false if the instance has already started from another history.
func (r *replayer) setHistory(history *steplog.History, isFinal bool) bool {
	if !r.hasStarted {
		r.inbox.Seek(history.FindReplayStart())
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
		r.host.logEvent("task restored")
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
		if record, difference := r.detector.finishReplay(r.instance.traits.Runtime); difference != "" {
			r.reportDivergence(record, difference)
			return false
		}
		if r.detector.unconfirmed != nil && r.instance.traits.Runtime != "" {
			r.inspectState()
			return false
		}
		r.host.logEvent("task replayed", "steps", r.backlog.stepCount)
		r.backlog.keepCostOf(r.history.StepCountSinceCheckpoint)
		r.backlog.lacksInitialState = !r.history.HasSnapshot && r.instance.traits.HasRandomInitialState
		r.backlog.followsOtherCode = r.history.HasSnapshot &&
			!spec.HasSameCode(r.instance.stage, r.host.getPipeline().FindCode(r.id.StageIndex(), r.history.SnapshotRevision))
		r.inbox.Seek(r.history.State.CopyInputs())
	}
	return r.isFinal
}

// isIdle reports whether the instance has reached the end of the history.
func (r *replayer) isIdle() bool {
	return r.hasStarted && !r.isBusy && r.nextStepIndex == len(r.history.Steps) && r.history.TrailingSnapshotCount == 0
}

// isBehindCheckpoint reports whether upstream tasks may have trimmed the next input. r may be nil.
func (r *replayer) isBehindCheckpoint() bool {
	return r != nil && r.history.IsContinuous() && r.precedesCheckpoint(r.history.CheckpointIndex)
}

// precedesCheckpoint reports whether the checkpoint at index covers the next step.
func (r *replayer) precedesCheckpoint(index uint64) bool {
	return r.nextStepIndex < len(r.history.Steps) && r.history.Steps[r.nextStepIndex].Index < index
}

// repeatSnapshot takes a snapshot that the owner took after the last step, because a task may continue from its snapshot.
func (r *replayer) repeatSnapshot() {
	r.isBusy = true
	r.history.TrailingSnapshotCount--
	r.instance.Snapshot(func(buffer *executor.SnapshotBuffer, err error) {
		buffer.Close()
		r.isBusy = false
		r.host.scheduleAdvance()
		if err != nil {
			r.host.handleInstanceError("take a snapshot", err)
		}
	})
}

// inspectState ends a replay that the log does not confirm: it halts the task, requests another replay, or accepts the state.
func (r *replayer) inspectState() {
	r.isBusy = true
	r.instance.InspectState(func(inspection executor.Inspection, err error) {
		r.isBusy = false
		trial := replayTrial{stateChecksum: inspection.Checksum, effectsChecksum: r.detector.differingEffects, isStandby: r.history.IsContinuous()}
		trial.hasNondeterministicEffects = r.detector.hasNondeterministicEffects
		switch {
		case err != nil:
			r.host.handleInstanceError("inspect the replayed state", err)
		case inspection.HasAddressOrder && r.detector.differing != nil:
			r.reportDivergence(*r.detector.differing, "had other effects than the first run, and the state has a set whose elements are hashed by address")
		case !r.trials.addTrial(trial, r.clock.Now()):
			r.reportDivergence(*r.detector.unconfirmed, "reached another state when it was repeated")
		case inspection.Checksum != 0 && !r.trials.isSufficient(r.clock.Now()):
			r.host.restartReplay()
		case r.detector.isUnexplained() && r.trials.count > 1 && !r.trials.hasVaryingEffects && !r.trials.hasNondeterministicEffects:
			r.reportDivergence(*r.detector.differing, "had the same effects in every replay, but others in the first run, which indicates another state")
		default:
			r.host.logEvent("replays agree", "replays", r.trials.count)
			r.detector = divergenceDetector{}
			r.host.scheduleAdvance()
		}
	})
}

func (r *replayer) restoreSnapshot() {
	reader := r.history.NewSnapshotReader()
	snapshot := executor.StoredSnapshot{Size: int(r.history.SnapshotBytes), FirstChunk: r.history.FirstChunk, ReadChunks: reader.ReadChunks}
	r.isBusy = true
	r.instance.Restore(snapshot, func(err error) {
		r.isBusy = false
		if reader.Err() != nil { // The log has a later checkpoint, or loading it again reports the loss.
			r.host.restartReplay()
			return
		}
		if err != nil {
			r.host.handleInstanceError("restore the checkpoint", err)
			return
		}
		r.host.logEvent("task restored")
		r.host.scheduleAdvance()
	})
}

func (r *replayer) replayBatch() {
	records := r.history.Steps[r.nextStepIndex:]
	var steps []executor.Step
	batchBytes, recordedBytes := 0, 0
	for len(steps) < min(len(records), maxBatchSteps) && batchBytes+recordedBytes < maxBatchBytes {
		record := records[len(steps)]
		message, found, err := r.takeMessage(record.Step)
		if err != nil {
			r.host.haltTask(StateDataUnavailable, err.Error())
			return
		}
		if !found {
			break
		}
		steps = append(steps, decodeStep(record, message))
		batchBytes += getMessageSize(message)
		for _, recorded := range record.Step.RecordedValues {
			recordedBytes += recorded.SizeVT()
		}
	}
	if len(steps) == 0 {
		isInputGone := r.inbox.Err() != nil || r.host.getPipeline().IsStageDeleted(r.awaitedUpstream.StageIndex())
		if r.isFinal && r.isBehindCheckpoint() || r.history.IsContinuous() && isInputGone {
			r.inbox.Seek(r.history.FindReplayStart())
			r.host.restartReplay()
		}
		return
	}

	r.isBusy = true
	startTime := r.clock.Now()
	r.instance.Process(steps, func(results []executor.Result, err error) {
		r.isBusy = false
		r.nextStepIndex += len(steps)
		r.backlog.add(records[0].Step.Revision, len(steps), batchBytes, r.clock.Now()-startTime)
		r.host.scheduleAdvance()
		r.checkResults(records, results, err)
	})
}

// takeMessage returns the input of a logged step, unless it has yet to arrive.
func (r *replayer) takeMessage(step *steplogpb.Step) (message task.Message, found bool, err error) {
	if published := step.GetPublished(); published != nil {
		return newPublishedMessage(r.id, published), true, nil
	}
	if timer := step.GetTimer(); timer != nil {
		return newTimerMessage(r.id, timer), true, nil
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
			message, _ := decodeInput(r.host.getPipeline().Spec, next)
			return message, true, nil
		default:
			return task.Message{}, false, errcode.New(errcode.DataUnavailable,
				"the log of task %s holds the input %+v, expected %+v: it has lost a committed entry", upstream, next.Position, logged)
		}
	}
}

func (r *replayer) checkResults(records []steplog.Record, results []executor.Result, err error) {
	for index, result := range results {
		logged := records[index].Step
		if r.mayDiverge(logged) && r.history.IsContinuous() {
			r.reportDivergence(records[index], "an update allows another state than that of a later checkpoint")
			return
		} else if r.mayDiverge(logged) {
			r.backlog.hasUnverifiedSteps = true
		} else if difference := r.detector.compareStep(records[index], result, r.instance.traits.Runtime); difference != "" {
			r.reportDivergence(records[index], difference)
			return
		}
	}
	if err != nil { // It proves no divergence: the step may use an external system that is unavailable.
		r.host.handleInstanceError(fmt.Sprintf("replay the step at log index %d", records[len(results)].Index), err)
	}
}

// mayDiverge reports whether an update since the step has accepted whatever state its replay produces. One to
// checkpoint: every_step does so only if it follows the report of a divergence.
func (r *replayer) mayDiverge(step *steplogpb.Step) bool {
	current, divergedRevision := r.getCurrentCode(), r.history.State.GetDivergedRevision()
	return step.Revision <= r.instance.stage.ReplaysRevision ||
		current.stage.CheckpointEveryStep && step.Revision <= divergedRevision && divergedRevision < current.revision
}

func (r *replayer) getCurrentCode() stageCode { return getCurrentCode(r.host.getPipeline(), r.id) }

// reportStatelessCode halts the task, because the next checkpoint of a stateless instance would discard its state.
func (r *replayer) reportStatelessCode() {
	kind := "stateless"
	if r.instance.traits.IsKeyed {
		kind = "keyed"
	}
	r.host.haltTask(StateFailed, fmt.Sprintf(
		"the code of revision %d is %s, %s; the state is kept: "+
			"update the pipeline with stateful code to resume, or submit a new pipeline to run without it", r.instance.revision, kind, SnapshotStateReason))
}

func (r *replayer) reportDivergence(record steplog.Record, difference string) {
	remedy := ", or update the stage with checkpoint: every_step" + describeRetiredCode(r.instance, r.getCurrentCode())
	if r.getCurrentCode().stage.CheckpointEveryStep {
		remedy = "; the step precedes checkpoint: every_step; " + describeReplayOverride(slices.Max(r.history.StepRevisions))
	}
	r.host.haltTask(StateReplayDiverged, appendTaskError(fmt.Sprintf(
		"the replay of the step at log index %d diverged; state must depend only on inputs, Now, Rand and Record%s", record.Index, remedy), difference))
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
