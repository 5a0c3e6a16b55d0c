package replay

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

func (r *Replayer) checkResults(records []steplog.Record, results []executor.Result, err error) {
	for index, result := range results {
		logged := records[index].Step
		if r.mayDiverge(logged) && r.history.IsContinuous() {
			r.reportDivergence(records[index], "an update allows another state than that of a later checkpoint")
			return
		} else if r.mayDiverge(logged) {
			r.backlog.hasUnverifiedSteps = true
		} else if difference := r.detector.compareStep(records[index], result, r.instance.Traits.Runtime); difference != "" {
			r.reportDivergence(records[index], difference)
			return
		}
	}
	if err != nil { // It proves no divergence: the step may use an external system that is unavailable.
		r.host.HandleInstanceError(fmt.Sprintf("replay the step at log index %d", records[len(results)].Index), err)
	}
}

// mayDiverge reports whether an update since the step has accepted whatever state its replay produces. One to
// checkpoint: every_step does so only if it follows the report of a divergence.
func (r *Replayer) mayDiverge(step *steplogpb.Step) bool {
	current, divergedRevision := r.getCurrentCode(), r.history.State.GetDivergedRevision()
	return step.Revision <= r.instance.Stage.ReplaysRevision ||
		current.Stage.CheckpointEveryStep && step.Revision <= divergedRevision && divergedRevision < current.Revision
}

// inspectState ends a replay that the log does not confirm: it halts the task, requests another replay, or accepts the state.
func (r *Replayer) inspectState() {
	r.isBusy = true
	r.instance.InspectState(func(inspection executor.Inspection, err error) {
		r.isBusy = false
		trial := replayTrial{stateChecksum: inspection.Checksum, effectsChecksum: r.detector.differingEffects, isStandby: r.history.IsContinuous()}
		trial.hasNondeterministicEffects = r.detector.hasNondeterministicEffects
		switch {
		case err != nil:
			r.host.HandleInstanceError("inspect the replayed state", err)
		case inspection.HasAddressOrder && r.detector.differing != nil:
			r.reportDivergence(*r.detector.differing, "had other effects than the first run, and the state has a set whose elements are hashed by address")
		case !r.trials.addTrial(trial, r.clock.Now()):
			r.reportDivergence(*r.detector.unconfirmed, "reached another state when it was repeated")
		case inspection.Checksum != 0 && !r.trials.isSufficient(r.clock.Now()):
			r.host.RestartReplay()
		case r.detector.isUnexplained() && r.trials.count > 1 && !r.trials.hasVaryingEffects && !r.trials.hasNondeterministicEffects:
			r.reportDivergence(*r.detector.differing, "had the same effects in every replay, but others in the first run, which indicates another state")
		default:
			r.host.LogEvent("replays agree", "replays", r.trials.count)
			r.detector = divergenceDetector{}
			r.host.ScheduleAdvance()
		}
	})
}

func (r *Replayer) reportDivergence(record steplog.Record, difference string) {
	remedy := ", or update the stage with checkpoint: every_step" + taskcode.DescribeRetired(r.instance.Code, r.getCurrentCode())
	if r.getCurrentCode().Stage.CheckpointEveryStep {
		remedy = "; the step precedes checkpoint: every_step; " + taskcode.DescribeReplayOverride(slices.Max(r.history.StepRevisions))
	}
	r.host.HaltTask(taskstatus.NewCondition(taskstatus.ReplayDiverged, taskstatus.AppendTaskError(fmt.Sprintf(
		"the replay of the step at log index %d diverged; state must depend only on inputs, Now, Rand and Record%s", record.Index, remedy), difference)))
}
