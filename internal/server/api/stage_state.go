package api

import (
	"context"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

// explainStageState returns why a task of the stage may have state at the pipeline's revision, or "" if none has.
// Only started code knows whether it is stateless, so the owners are queried. Their answer holds for the whole revision.
func (s *server) explainStageState(ctx context.Context, pipeline *controlstate.Pipeline, stageIndex int) (string, error) {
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
				if reason := explainTaskState(task, reports[task.Owner.Name], pipeline.Revision); reason != "" {
					done(reason, nil)
					return
				}
			}
			done("", nil)
		})
		return nil
	})
}

// listTasksThatMayRun omits the tasks of a stage that never had an owner and whose handler no node has.
func listTasksThatMayRun(state *controlstate.State, pipeline *controlstate.Pipeline, stageIndex int) []*controlstate.Task {
	handler := pipeline.Spec.GetStages()[stageIndex].GetHandler()
	canRun := handler == "" ||
		slices.ContainsFunc(state.Nodes(), func(node *controlstate.Node) bool { return slices.Contains(node.Handlers, handler) })
	var tasks []*controlstate.Task
	for _, task := range state.TasksOfPipeline(pipeline.ID) {
		if task.ID.StageIndex() == stageIndex && (canRun || task.Epoch > 0) {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// explainTaskState returns "" if report, which is nil without an answer from the owner, shows task stateless at revision.
func explainTaskState(task *controlstate.Task, report *querypb.Report, revision uint64) string {
	index := slices.IndexFunc(report.GetTasks(), func(status *querypb.TaskStatus) bool { return status.GetTask() == uint64(task.ID) })
	switch {
	case index < 0:
		return fmt.Sprintf("no owner reported whether partition %d is stateless; retry when it is running", task.ID.Partition())
	case report.GetTasks()[index].GetStatelessRevision() != revision:
		return fmt.Sprintf("partition %d is stateful, or has not started the code of revision %d", task.ID.Partition(), revision)
	}
	return ""
}
