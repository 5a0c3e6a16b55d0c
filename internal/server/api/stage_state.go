package api

import (
	"context"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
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
				if reason := explainTaskState(task, reports[task.Owner.Name], pipeline.Revision, ignoresKeyed); reason != "" {
					done(reason, nil)
					return
				}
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

// explainTaskState returns "" if report, which is nil without an answer from the owner, shows task stateless at revision.
func explainTaskState(task *controlstate.Task, report *querypb.Report, revision uint64, ignoresKeyed bool) string {
	index := slices.IndexFunc(report.GetTasks(), func(status *querypb.TaskStatus) bool { return status.GetTask() == uint64(task.ID) })
	switch {
	case index < 0:
		return fmt.Sprintf("no owner reported whether partition %d is stateless; retry when it is running", task.ID.Partition())
	case report.GetTasks()[index].GetKeyedRevision() == revision && ignoresKeyed:
	case report.GetTasks()[index].GetKeyedRevision() == revision:
		return fmt.Sprintf("partition %d is keyed", task.ID.Partition())
	case report.GetTasks()[index].GetStatelessRevision() != revision:
		return fmt.Sprintf("partition %d is stateful, or has not started the code of revision %d", task.ID.Partition(), revision)
	}
	return ""
}
