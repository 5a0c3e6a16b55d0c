package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) GetPipelineStatus(
	ctx context.Context, request *connect.Request[furrowv1.GetPipelineStatusRequest],
) (*connect.Response[furrowv1.PipelineStatus], error) {
	pipeline, err := s.findPipeline(ctx, request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{pipeline}, &querypb.Request{Pipeline: uint64(pipeline.ID), WithLatency: true})
	if err != nil {
		return nil, err
	}
	status := &furrowv1.PipelineStatus{
		Name: pipeline.Spec.GetName(), Id: uint64(pipeline.ID), Revision: pipeline.Revision, IsPaused: pipeline.IsPaused, Priority: pipeline.Spec.GetPriority(),
		Health: table.summarizeHealth(pipeline), PerNodeStages: table.perNode[pipeline.ID],
		Latencies: table.summarizeLatency(pipeline), Spools: table.spools[pipeline.ID].CopyWorst(),
	}
	for _, row := range table.rows[pipeline.ID] {
		status.Tasks = append(status.Tasks, row.TaskStatus)
	}
	return connect.NewResponse(status), nil
}

// GetClusterStatus also answers on a node that is not a member, because that is when an operator needs it.
func (s *server) GetClusterStatus(
	ctx context.Context, request *connect.Request[furrowv1.GetClusterStatusRequest],
) (*connect.Response[furrowv1.ClusterStatus], error) {
	var status *furrowv1.ClusterStatus
	var pipelines []*controlstate.Pipeline
	var nodes []*furrowv1.Node
	err := s.loop.Call(ctx, func() {
		status, pipelines, nodes = s.summarizeCluster(), s.node.Control.State().Pipelines(), s.node.Overview.DescribeNodes()
		status.Radio = overview.DescribeRadio(s.node.Control.State())
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	var quorum *furrowv1.ClusterStatus
	group.Go(func() (err error) {
		quorum, err = awaitResult(ctx, s, func(done func(*furrowv1.ClusterStatus, error)) func() {
			s.node.Control.InspectQuorum(func(result control.QuorumStatus) { done(summarizeQuorum(s.node.Control.State(), result), nil) })
			return nil
		})
		return err
	})
	if !request.Msg.GetSkipTasks() {
		group.Go(func() error { return s.addUnhealthyTasks(ctx, status, pipelines, nodes) })
		if len(status.GetDrainingNodes()) > 0 {
			group.Go(func() error {
				return s.visitPipelines(ctx, pipelines, func(chunk []*controlstate.Pipeline) { s.addDrainingWitnesses(status, chunk) })
			})
		}
	}
	err = group.Wait()
	proto.Merge(status, quorum)
	countNodes(status, nodes)
	return buildResponse(status, err)
}

// GetOverview also answers on a node that is not a member.
func (s *server) GetOverview(
	ctx context.Context, request *connect.Request[furrowv1.GetOverviewRequest],
) (*connect.Response[furrowv1.Overview], error) {
	if state := request.Msg.GetHealth(); state != "" {
		if err := health.CheckState(state); err != nil {
			return nil, err
		}
	}
	result, err := awaitResult(ctx, s, func(done func(*furrowv1.Overview, error)) func() {
		s.node.Overview.DescribeCluster(request.Msg, func(result *furrowv1.Overview) { done(result, nil) })
		return nil
	})
	if detail := result.GetDetail(); detail != nil {
		detail.Health = redactHealth(ctx, detail.GetHealth())
		redactSpools(ctx, detail.GetSpools())
		detail.Secrets, err = s.describeSecrets(ctx, detail.GetName())
		for _, stage := range detail.GetStages() {
			stage.Health = redactHealth(ctx, stage.GetHealth())
			redactNodeTasks(ctx, stage.GetPerNode())
		}
		for _, task := range detail.GetTasks() {
			redactTaskStatus(ctx, task)
		}
	}
	for _, pipeline := range result.GetPipelines() {
		pipeline.Health = redactHealth(ctx, pipeline.GetHealth())
	}
	return buildResponse(result, err)
}

// summarizeCluster runs on the event loop.
func (s *server) summarizeCluster() *furrowv1.ClusterStatus {
	state := s.node.Control.State()
	status := &furrowv1.ClusterStatus{
		Node:          s.node.Env.Self.Name,
		IsMember:      s.node.Control.IsMember(),
		PipelineCount: uint32(len(state.Pipelines())),
	}
	for _, node := range state.Nodes() {
		if node.Status == controlstate.NodeDraining {
			status.DrainingNodes = append(status.DrainingNodes, node.Member.Name)
		}
	}
	for _, pipeline := range state.Pipelines() {
		for _, stage := range pipeline.Spec.GetStages() {
			status.TaskCount += stage.GetParallelism()
		}
	}
	return status
}

// addUnhealthyTasks asks every live one of nodes, and marks those that are silent.
func (s *server) addUnhealthyTasks(
	ctx context.Context, status *furrowv1.ClusterStatus, pipelines []*controlstate.Pipeline, nodes []*furrowv1.Node,
) error {
	request := &querypb.Request{UnhealthyTasks: true, ReplicaNodes: status.GetDrainingNodes(), WithSpools: true}
	table, err := s.describeTasks(ctx, pipelines, request, listLiveNames(nodes)...)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		overview.ApplyReport(node, table.reports[node.GetName()])
		if table.reports[node.GetName()].GetHasNeededArtifact() {
			status.DrainingArtifactHolders = append(status.DrainingArtifactHolders, node.GetName())
		}
		status.DrainingWitnesses = append(status.DrainingWitnesses, table.reports[node.GetName()].GetUndrainedNodes()...)
	}
	status.DrainingWitnesses = slices.Compact(slices.Sorted(slices.Values(status.DrainingWitnesses)))
	status.Spools = slices.DeleteFunc(listReportedSpools(ctx, nodes, table.reports, status.GetNode()), func(listed *furrowv1.Spool) bool {
		return listed.GetState() == spool.StateEmpty
	})
	for _, pipeline := range pipelines {
		if summary := table.summarizeHealth(pipeline); health.NeedsAttention(summary) {
			status.UnhealthyPipelines = append(status.UnhealthyPipelines, &furrowv1.PipelineHealth{Name: pipeline.Spec.GetName(), Health: summary})
		}
		for _, row := range table.rows[pipeline.ID] {
			if query.IsWaiting(taskstatus.State(row.GetState())) {
				status.WaitingTasks = append(status.WaitingTasks, row.TaskStatus)
			}
			if query.HasReplicaOn(row.GetReplicas(), status.GetDrainingNodes()) {
				status.DrainingTasks = append(status.DrainingTasks, row.TaskStatus)
				row.Reason = cmp.Or(row.GetReason(), row.DrainReason, "a replica is being copied, which needs three nodes that are up with free disk")
			}
			if row.GetIsUnderReplicated() {
				status.UnderReplicatedTasks = append(status.UnderReplicatedTasks, row.TaskStatus)
			}
		}
	}
	slices.SortFunc(status.UnhealthyPipelines, func(a, b *furrowv1.PipelineHealth) int {
		return cmp.Or(health.CompareSeverity(b.GetHealth(), a.GetHealth()), cmp.Compare(a.GetName(), b.GetName()))
	})
	return nil
}

// addDrainingWitnesses runs on the event loop. It reads the committed sets, because a failover would be given those.
func (s *server) addDrainingWitnesses(status *furrowv1.ClusterStatus, pipelines []*controlstate.Pipeline) {
	state := s.node.Control.State()
	for _, pipeline := range pipelines {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			for _, witness := range task.Witnesses.Members {
				if slices.Contains(status.DrainingNodes, witness.Name) && !slices.Contains(status.DrainingWitnesses, witness.Name) &&
					placement.HasTooManyStaleWitnesses(state, task.Witnesses.Members) {
					status.DrainingWitnesses = append(status.DrainingWitnesses, witness.Name)
				}
			}
		}
	}
}
