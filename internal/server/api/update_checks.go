package api

import (
	"context"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A sender that an earlier command has just created gets senderTimeout to be placed.
const (
	senderTimeout      = 3 * time.Second
	senderPollInterval = 250 * time.Millisecond
)

// checkGraphChange returns why the graph of current cannot become that of definition now.
func checkGraphChange(current *controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	recorded, history, err := current.GetGraph().ApplyUpdate(layout.Update{Definition: definition, Revision: current.Revision + 1})
	if err != nil {
		return err
	}
	_, hadDeadlock := current.GetGraph().FindDeadlock()
	if stageIndex, found := layout.NewGraph(current.ID, recorded, history).FindDeadlock(); found && !hadDeadlock {
		return errcode.New(errcode.InvalidSpec, "stage %q: the backlog of its old tasks would have to pass an input that waits for their end, which can "+
			"deadlock; change one stage at a time, each after `furrow pipeline status` no longer lists old tasks", spec.GetDefinedName(recorded.GetStages()[stageIndex]))
	}
	return nil
}

// checkRetiredStages returns why the tasks of a stage that definition removes or rescales could not reach their end.
func (s *server) checkRetiredStages(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	for stageIndex, before := range current.Spec.GetStages() {
		after := spec.GetStage(definition, before.GetName())
		if !spec.IsRetired(before) && after.GetParallelism() != before.GetParallelism() && current.HasIncompleteImport(stageIndex) {
			return errcode.New(errcode.InvalidSpec, "stage %q: %s", before.GetName(), taskstatus.IncompleteImportReason)
		}
		if spec.IsRetired(before) || after != nil {
			continue
		}
		statuses, err := s.collectStatuses(ctx, current, stageIndex)
		if err != nil {
			return err
		}
		for partition, status := range statuses {
			isProcessing := slices.Contains([]taskstatus.State{taskstatus.Running, taskstatus.Paused, taskstatus.Waiting, taskstatus.Blocked}, taskstatus.State(status.GetState()))
			hasStarted := max(status.GetStatelessRevision(), status.GetKeyedRevision(), status.GetStatefulRevision()) >= current.GetCodeRevision(stageIndex)
			if !isProcessing && (!hasStarted || taskstatus.State(status.GetState()) == taskstatus.Unplaced) {
				code := s.selectRefusalCode(ctx, ident.NewTaskID(current.ID, stageIndex, partition), status)
				return errcode.New(code, "stage %q: its tasks must run to reach their end, but no owner has started the code of partition %d; "+
					"retry when it is running, if necessary after an update with code and requirements that a node can run", before.GetName(), partition)
			}
		}
	}
	return nil
}

// checkClosingSenders refuses to close an edge whose sender cannot log the end marker, for which the receiver's new
// inputs would wait.
func (s *server) checkClosingSenders(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	deadline := time.Now().Add(senderTimeout)
	for stageIndex, sender := range current.Spec.GetStages() {
		closesEdge := slices.ContainsFunc(spec.ListReaders(current.Spec, stageIndex), func(readerIndex int) bool {
			before := current.Spec.GetStages()[readerIndex]
			after := spec.GetStage(definition, before.GetName())
			return after.GetParallelism() != before.GetParallelism() || !slices.Contains(after.GetInputs(), sender.GetName())
		})
		// Any node can run the old tasks of a rescaled stage.
		if !closesEdge || spec.GetStage(definition, sender.GetName()).GetParallelism() != sender.GetParallelism() {
			continue
		}
		for ; ; time.Sleep(senderPollInterval) {
			statuses, err := s.collectStatuses(ctx, current, stageIndex)
			if err != nil {
				return err
			}
			partition := slices.IndexFunc(statuses, func(status *querypb.TaskStatus) bool {
				return status == nil || taskstatus.State(status.GetState()) == taskstatus.DataUnavailable
			})
			if partition < 0 {
				break
			}
			if time.Now().After(deadline) {
				code := s.selectRefusalCode(ctx, ident.NewTaskID(current.ID, stageIndex, partition), statuses[partition])
				return errcode.New(code, "stage %q: the changed stages after it would wait until each of its tasks has switched, but "+
					"no owner has the log of partition %d; retry when it is running", sender.GetName(), partition)
			}
		}
	}
	return nil
}

// checkCodeKind refuses a change between keyed and stateful code for several partitions. Those with state would stop,
// while the others would create state of the new kind, so that no code could run all of them. A rescale to one
// partition would give that task state of both kinds.
func (s *server) checkCodeKind(ctx context.Context, current *controlstate.Pipeline, stage *furrowv1.StageSpec, started *querypb.StartOutcome) error {
	stageIndex, found := spec.FindStage(current.Spec, stage.GetName())
	if !found || max(stage.GetParallelism(), current.Spec.GetStages()[stageIndex].GetParallelism()) <= 1 ||
		!started.GetIsKeyed() && !started.GetIsStateful() {
		return nil
	}
	statuses, err := s.collectStatuses(ctx, current, stageIndex)
	if err != nil {
		return err
	}
	// A stopped partition may have state of the new kind, because the update reverts an earlier one.
	mayRevert := slices.ContainsFunc(statuses, func(status *querypb.TaskStatus) bool {
		return isFailed(taskstatus.State(status.GetState())) && max(status.GetKeyedRevision(), status.GetStatefulRevision()) < current.GetCodeRevision(stageIndex)
	})
	for partition, status := range statuses {
		change, revision, cause := "keyed to stateful", status.GetKeyedRevision(), taskstatus.CauseKeyedState
		if started.GetIsKeyed() {
			change, revision, cause = "stateful to keyed", status.GetStatefulRevision(), taskstatus.CauseSnapshotState
		}
		if !mayRevert && revision >= current.GetCodeRevision(stageIndex) || taskstatus.DecodeCause(status.GetCause(), status.GetReason()) == cause {
			return errcode.New(errcode.InvalidSpec, "stage %q: the code of partition %d would change from %s, which cannot use its state; to run without "+
				"that state, give the stage another name and pass --discard-state %[1]s", stage.GetName(), partition, change)
		}
	}
	return nil
}

// listKeptStages returns the removed stages that keep their code, although definition has their name: all that are not known
// to need a correction.
func (s *server) listKeptStages(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec) (kept []uint32, _ error) {
	for stageIndex, stage := range current.Spec.GetStages() {
		if !spec.IsRetired(stage) || !spec.HasCode(stage) || spec.GetStage(definition, spec.GetDefinedName(stage)) == nil {
			continue
		}
		table, err := s.describeTasks(ctx, []*controlstate.Pipeline{current}, &querypb.Request{Pipeline: uint64(current.ID)})
		if err != nil {
			return nil, err
		}
		// A source reads no input, so it could not end the backlog of the removed stage.
		if spec.GetStage(definition, spec.GetDefinedName(stage)).GetSource() != nil || !slices.ContainsFunc(table.rows[current.ID], func(row *overview.TaskRow) bool {
			state := taskstatus.State(row.GetState())
			return row.GetStage() == stage.GetName() && (isFailed(state) || state == taskstatus.Unplaced || state == taskstatus.Waiting)
		}) {
			kept = append(kept, uint32(stageIndex))
		}
	}
	return kept, nil
}

func isFailed(state taskstatus.State) bool {
	return state == taskstatus.Failed || state == taskstatus.ReplayDiverged
}

// collectStatuses returns what the owner of each partition of a stage reports, or nil without a report.
func (s *server) collectStatuses(ctx context.Context, pipeline *controlstate.Pipeline, stageIndex int) ([]*querypb.TaskStatus, error) {
	tasks := pipeline.GetGraph().ListTasks(stageIndex)
	owners, err := readState(ctx, s, func(state *controlstate.State) ([]string, error) {
		names := make([]string, len(tasks))
		for partition, id := range tasks {
			if task, found := state.Task(id); found {
				names[partition] = task.Owner.Name
			}
		}
		return names, nil
	})
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(owners))), func(name string) bool { return name == "" })
	reports, err := s.collectReports(ctx, nodes, &querypb.Request{Pipeline: uint64(pipeline.ID)})
	statuses := make([]*querypb.TaskStatus, len(tasks))
	for partition, id := range tasks {
		statuses[partition] = findTaskStatus(reports[owners[partition]], id)
	}
	return statuses, err
}
