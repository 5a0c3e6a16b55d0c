package api

import (
	"context"
	"fmt"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

// explainStageState returns why a task of the stage may have state at the pipeline's revision, or "" if none has.
// If ignoresKeyed, keyed state does not count.
// Only started code knows whether it is stateless, so the owners are queried. Their answer holds for the whole revision.
func (s *server) explainStageState(ctx context.Context, pipeline *controlstate.Pipeline, stageIndex int, ignoresKeyed bool) (string, error) {
	return awaitResult(ctx, s, func(done func(string, error)) func() {
		tasks := listTasksThatMayRun(s.node.Control.State(), pipeline, stageIndex)
		var owners []string
		for _, task := range tasks {
			if name := task.Owner.Name; name != "" && !slices.Contains(owners, name) {
				owners = append(owners, name)
			}
		}
		s.node.Query.CollectReports(owners, &querypb.Request{Pipeline: uint64(pipeline.ID)}, func(reports map[string]*querypb.Report) {
			for _, task := range tasks {
				status := findTaskStatus(reports[task.Owner.Name], task.ID)
				switch reason := explainTaskState(task, status, pipeline.Revision, ignoresKeyed); {
				case reason == "":
					continue
				case isFailingOver(task, status) && max(status.GetKeyedRevision(), status.GetStatefulRevision()) != pipeline.Revision:
					done("", errcode.New(errcode.Unavailable, "stage %q: %s", pipeline.Spec.GetStages()[stageIndex].GetName(), reason))
				default:
					done(reason, nil)
				}
				return
			}
			done("", nil)
		})
		return nil
	})
}

// listTasksThatMayRun omits the tasks of a stage that never had an owner, if no node has their handler or another task
// can tell what their code is.
func listTasksThatMayRun(state *controlstate.State, pipeline *controlstate.Pipeline, stageIndex int) []*controlstate.Task {
	handler := pipeline.Spec.GetStages()[stageIndex].GetHandler()
	canRun := handler == "" ||
		slices.ContainsFunc(state.Nodes(), func(node *controlstate.Node) bool { return slices.Contains(node.Handlers, handler) })
	tasks := slices.DeleteFunc(slices.Clone(state.TasksOfPipeline(pipeline.ID)), func(task *controlstate.Task) bool {
		return task.ID.StageIndex() != stageIndex
	})
	assigned := slices.DeleteFunc(slices.Clone(tasks), func(task *controlstate.Task) bool { return task.Epoch == 0 })
	if canRun && len(assigned) == 0 {
		return tasks
	}
	return assigned
}

// explainTaskState returns "" if status, which is nil without an answer from the owner, shows task stateless at revision.
func explainTaskState(task *controlstate.Task, status *querypb.TaskStatus, revision uint64, ignoresKeyed bool) string {
	switch {
	case status == nil:
		return fmt.Sprintf("no owner reported whether partition %d is stateless; retry when it is running", task.ID.Partition())
	case status.GetKeyedRevision() == revision && ignoresKeyed:
	case status.GetKeyedRevision() == revision:
		return fmt.Sprintf("partition %d is keyed", task.ID.Partition())
	case status.GetStatelessRevision() != revision:
		return fmt.Sprintf("partition %d is stateful, or has not started the code of revision %d", task.ID.Partition(), revision)
	}
	return ""
}

// findTaskStatus returns nil if report, which may be nil, lacks the task.
func findTaskStatus(report *querypb.Report, id ident.TaskID) *querypb.TaskStatus {
	for _, status := range report.GetTasks() {
		if status.GetTask() == uint64(id) {
			return status
		}
	}
	return nil
}

// isFailingOver reports whether task has an owner that has not reported status, or has yet to recover it.
func isFailingOver(task *controlstate.Task, status *querypb.TaskStatus) bool {
	return !task.Owner.IsZero() && (status == nil || taskstatus.State(status.GetState()).IsAwaitingRecovery())
}

// selectRefusalCode returns the code for an update that needs the task to run. It is retryable during a failover.
func (s *server) selectRefusalCode(ctx context.Context, id ident.TaskID, status *querypb.TaskStatus) errcode.Code {
	isFinal, _ := readState(ctx, s, func(state *controlstate.State) (bool, error) { // A failed read leaves the refusal retryable.
		task, found := state.Task(id)
		return !found || !isFailingOver(task, status), nil
	})
	if isFinal {
		return errcode.InvalidSpec
	}
	return errcode.Unavailable
}
