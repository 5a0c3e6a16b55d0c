package overview

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The states of tasks that no owner reports.
const (
	StateUnplaced    = "unplaced"
	StateUnreachable = "unreachable"
	stateUnknown     = "unknown"
)

// DescribeNodes returns what the control state says about each node.
func DescribeNodes(state *controlstate.State) []*furrowv1.Node {
	nodes := make([]*furrowv1.Node, 0, len(state.Nodes()))
	for _, node := range state.Nodes() {
		nodes = append(nodes, &furrowv1.Node{
			Name:         node.Member.Name,
			Status:       node.Status.String(),
			Version:      node.Release,
			Zone:         node.Zone,
			Labels:       node.Labels,
			IsVoter:      slices.Contains(state.Voters(), node.Member),
			Address:      node.Address,
			ApiAddress:   node.APIAddress,
			TaskCount:    uint32(len(state.TasksOwnedBy(node.Member.Name))),
			StandbyCount: uint32(len(state.TasksWithStandby(node.Member.Name))),
		})
	}
	return nodes
}

// ApplyUsage adds the disk use from the node's report, which is nil if the node did not answer.
func ApplyUsage(node *furrowv1.Node, report *querypb.Report) {
	node.HasUsage, node.DiskUsedBytes, node.DiskCapacityBytes = report != nil, report.GetDiskUsedBytes(), report.GetDiskCapacityBytes()
}

// DescribeTask returns what the control state says about a task. If hasLiveOwner, the row has no state until
// ApplyStatus or MarkUnanswered completes it.
func DescribeTask(state *controlstate.State, scheduler Scheduler, task *controlstate.Task) (row *furrowv1.TaskStatus, hasLiveOwner bool) {
	pipeline, _ := state.Pipeline(task.ID.Pipeline())
	row = &furrowv1.TaskStatus{
		Pipeline:  pipeline.Spec.GetName(),
		Stage:     pipeline.Spec.GetStages()[task.ID.StageIndex()].GetName(),
		Partition: uint32(task.ID.Partition()),
		Id:        task.ID.String(),
		Node:      task.Owner.Name,
		Epoch:     task.Epoch,
		Standby:   task.Standby,
	}
	switch {
	case task.Owner.IsZero():
		row.State, row.Reason = StateUnplaced, scheduler.ExplainUnplaced(task.ID)
	case !state.IsLive(task.Owner):
		row.State, row.Reason = StateUnreachable, fmt.Sprintf("owner %q has failed; %s", task.Owner.Name, scheduler.ExplainUnplaced(task.ID))
	}
	return row, row.GetState() == ""
}

// ApplyStatus completes row with what its owner reported.
func ApplyStatus(row *furrowv1.TaskStatus, status *querypb.TaskStatus) {
	row.Epoch, row.State, row.Reason = status.GetEpoch(), status.GetState(), status.GetReason()
	row.Replicas, row.IsUnderReplicated = status.GetReplicas(), status.GetIsUnderReplicated()
	row.InputCount, row.OutputCount = status.GetInputCount(), status.GetOutputCount()
	row.BacklogCount, row.RetainedBytes = status.GetBacklogCount(), status.GetRetainedBytes()
}

// MarkUnanswered completes the row of a task whose owner sent no report.
func MarkUnanswered(row *furrowv1.TaskStatus) {
	row.State, row.Reason = StateUnreachable, fmt.Sprintf("owner %q did not answer", row.GetNode())
}
