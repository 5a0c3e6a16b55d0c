package overview

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxListedNodeTasks = 20
	// stateAbsent is that of a per-node task whose node has sent no report.
	stateAbsent = "absent"
)

func listPerNodeStages(pipeline *controlstate.Pipeline) (stages []*furrowv1.StageSpec) {
	for _, stage := range pipeline.Spec.GetStages() {
		if spec.IsPerNode(stage) && !spec.IsRetired(stage) {
			stages = append(stages, stage)
		}
	}
	return stages
}

// ListPerNodeHosts names those of nodes that are not down, and meet the constraints of a per-node stage of pipeline.
func ListPerNodeHosts(nodes []*controlstate.Node, pipeline *controlstate.Pipeline) (names []string) {
	if stages := listPerNodeStages(pipeline); len(stages) > 0 {
		for _, node := range nodes {
			if node.Status != controlstate.NodeDown && slices.ContainsFunc(stages, node.MeetsConstraints) {
				names = append(names, node.Member.Name)
			}
		}
	}
	return names
}

// SummarizeNodeTasks describes each per-node stage of pipeline. findReport returns nil for a node that has sent none.
func SummarizeNodeTasks(nodes []*controlstate.Node, pipeline *controlstate.Pipeline, findReport func(name string) *querypb.Report) (summaries []*furrowv1.PerNodeStatus) {
	for _, stage := range listPerNodeStages(pipeline) {
		summary := &furrowv1.PerNodeStatus{Stage: stage.GetName(), TaskCounts: map[string]uint32{}}
		for _, node := range nodes {
			reported := findReport(node.Member.Name).GetNodeTasks()
			if index := slices.IndexFunc(reported, func(task *furrowv1.NodeTaskStatus) bool {
				return task.GetPipelineId() == uint64(pipeline.ID) && task.GetStage() == stage.GetName()
			}); index >= 0 {
				addNodeTask(summary, reported[index], pipeline.Revision)
			} else if node.MeetsConstraints(stage) {
				summary.TaskCounts[stateAbsent]++
			}
		}
		slices.SortStableFunc(summary.Tasks, func(a, b *furrowv1.NodeTaskStatus) int {
			return cmp.Or(health.CompareSeverity(b.GetHealth(), a.GetHealth()), cmp.Compare(a.GetRevision(), b.GetRevision()),
				cmp.Compare(b.GetBacklogCount()+b.GetSpooledOutputCount(), a.GetBacklogCount()+a.GetSpooledOutputCount()))
		})
		summary.Tasks, summaries = summary.Tasks[:min(len(summary.Tasks), maxListedNodeTasks)], append(summaries, summary)
		for index, task := range summary.Tasks { // The API redacts them, and reports may be shared.
			summary.Tasks[index] = proto.CloneOf(task)
		}
	}
	return summaries
}

func addNodeTask(summary *furrowv1.PerNodeStatus, task *furrowv1.NodeTaskStatus, revision uint64) {
	summary.TaskCounts[task.GetState()]++
	summary.InputCount, summary.OutputCount = summary.InputCount+task.GetInputCount(), summary.OutputCount+task.GetOutputCount()
	summary.ExpiredCount += task.GetExpiredCount()
	summary.BacklogCount, summary.SpooledOutputCount = summary.BacklogCount+task.GetBacklogCount(), summary.SpooledOutputCount+task.GetSpooledOutputCount()
	if summary.Tasks = append(summary.Tasks, task); task.GetRevision() < revision {
		summary.OutdatedCount++
	}
}

// AddNodeTaskHealth returns summary, or the health of a worse task of stages. An absent task has no effect.
func AddNodeTaskHealth(summary *furrowv1.Health, stages ...*furrowv1.PerNodeStatus) *furrowv1.Health {
	for _, stage := range stages {
		if tasks := stage.GetTasks(); len(tasks) > 0 && health.CompareSeverity(tasks[0].GetHealth(), summary) > 0 {
			summary = tasks[0].GetHealth()
		}
	}
	return summary
}

func (s *Service) summarizeNodeTasks(pipeline *controlstate.Pipeline) []*furrowv1.PerNodeStatus {
	if len(listPerNodeStages(pipeline)) == 0 {
		return nil
	}
	return SummarizeNodeTasks(s.state.Nodes(), pipeline, func(name string) *querypb.Report {
		report, _ := s.sampler.findReport(name)
		return report
	})
}
