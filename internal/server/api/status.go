package api

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/dataplane/runner"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// taskTable joins the records of tasks with the reports of their owners.
type taskTable struct {
	rows []*furrowv1.TaskStatus
	// byOwner holds the rows of live owners.
	byOwner map[string]map[ident.TaskID]*furrowv1.TaskStatus
}

func (s *server) GetPipelineStatus(
	ctx context.Context, request *connect.Request[furrowv1.GetPipelineStatusRequest],
) (*connect.Response[furrowv1.PipelineStatus], error) {
	pipeline, err := s.findPipeline(ctx, request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	tasks, err := s.describeTasks(ctx, []*controlstate.Pipeline{pipeline}, &querypb.Request{Pipeline: uint64(pipeline.ID)})
	return buildResponse(&furrowv1.PipelineStatus{
		Name: pipeline.Spec.GetName(), Id: uint64(pipeline.ID), Revision: pipeline.Revision, IsPaused: pipeline.IsPaused, Tasks: tasks,
	}, err)
}

// GetClusterStatus also answers on a node that is not a member, because that is when an operator needs it.
func (s *server) GetClusterStatus(
	ctx context.Context, request *connect.Request[furrowv1.GetClusterStatusRequest],
) (*connect.Response[furrowv1.ClusterStatus], error) {
	var status *furrowv1.ClusterStatus
	var pipelines []*controlstate.Pipeline
	if err := s.loop.Call(ctx, func() { status, pipelines = s.summarizeCluster(), s.node.Control.State().Pipelines() }); err != nil {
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
		group.Go(func() error { return s.addUnhealthyTasks(ctx, status, pipelines) })
		if len(status.GetDrainingNodes()) > 0 {
			group.Go(func() error {
				return s.visitPipelines(ctx, pipelines, func(chunk []*controlstate.Pipeline) { s.addDrainingWitnesses(status, chunk) })
			})
		}
	}
	err := group.Wait()
	proto.Merge(status, quorum)
	return buildResponse(status, err)
}

// GetOverview also answers on a node that is not a member.
func (s *server) GetOverview(
	ctx context.Context, request *connect.Request[furrowv1.GetOverviewRequest],
) (*connect.Response[furrowv1.Overview], error) {
	result, err := awaitResult(ctx, s, func(done func(*furrowv1.Overview, error)) func() {
		s.node.Overview.DescribeCluster(request.Msg, func(result *furrowv1.Overview) { done(result, nil) })
		return nil
	})
	redactTaskErrors(ctx, result.GetDetail().GetTasks())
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

func (s *server) addUnhealthyTasks(ctx context.Context, status *furrowv1.ClusterStatus, pipelines []*controlstate.Pipeline) error {
	tasks, err := s.describeTasks(ctx, pipelines, &querypb.Request{UnhealthyTasks: true, ReplicaNodes: status.GetDrainingNodes()})
	for _, task := range tasks {
		if query.IsWaiting(task.GetState()) {
			status.WaitingTasks = append(status.WaitingTasks, task)
		}
		if query.HasReplicaOn(task.GetReplicas(), status.GetDrainingNodes()) {
			status.DrainingTasks = append(status.DrainingTasks, task)
		}
		if task.GetIsUnderReplicated() {
			status.UnderReplicatedTasks = append(status.UnderReplicatedTasks, task)
		}
	}
	return err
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

// visitPipelines calls visit on the event loop. Several short events keep a large cluster's status from delaying heartbeats.
func (s *server) visitPipelines(ctx context.Context, pipelines []*controlstate.Pipeline, visit func(chunk []*controlstate.Pipeline)) error {
	const pipelinesPerEvent = 32
	for chunk := range slices.Chunk(pipelines, pipelinesPerEvent) {
		if err := s.loop.Call(ctx, func() { visit(chunk) }); err != nil {
			return err
		}
	}
	return nil
}

// describeTasks sends request to the live owners of the tasks of pipelines, and returns the status of every task.
func (s *server) describeTasks(
	ctx context.Context, pipelines []*controlstate.Pipeline, request *querypb.Request,
) ([]*furrowv1.TaskStatus, error) {
	table := &taskTable{byOwner: map[string]map[ident.TaskID]*furrowv1.TaskStatus{}}
	if err := s.visitPipelines(ctx, pipelines, func(chunk []*controlstate.Pipeline) { s.addTaskRecords(table, chunk) }); err != nil {
		return nil, err
	}
	reports, err := s.collectReports(ctx, slices.Collect(maps.Keys(table.byOwner)), request)
	for owner, rows := range table.byOwner {
		applyReport(rows, owner, reports[owner])
	}
	redactTaskErrors(ctx, table.rows)
	return table.rows, err
}

// addTaskRecords runs on the event loop.
func (s *server) addTaskRecords(table *taskTable, pipelines []*controlstate.Pipeline) {
	state := s.node.Control.State()
	for _, pipeline := range pipelines {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			owner := task.Owner.Name
			row, hasLiveOwner := overview.DescribeTask(state, s.node.Scheduler, task)
			table.rows = append(table.rows, row)
			switch {
			case !hasLiveOwner:
			case table.byOwner[owner] == nil:
				table.byOwner[owner] = map[ident.TaskID]*furrowv1.TaskStatus{task.ID: row}
			default:
				table.byOwner[owner][task.ID] = row
			}
		}
	}
}

// applyReport completes the rows of one owner. report is nil if the owner did not answer.
func applyReport(rows map[ident.TaskID]*furrowv1.TaskStatus, owner string, report *querypb.Report) {
	for _, id := range report.GetHealthyTasks() {
		if row, found := rows[ident.TaskID(id)]; found {
			row.State = runner.StateRunning
		}
	}
	for _, task := range report.GetTasks() {
		if row, found := rows[ident.TaskID(task.GetTask())]; found && task.GetEpoch() >= row.GetEpoch() {
			overview.ApplyStatus(row, task)
		}
	}
	for _, row := range rows {
		switch {
		case report == nil:
			overview.MarkUnanswered(row)
		case row.GetState() == "":
			row.State, row.Reason = runner.StateRecovering, fmt.Sprintf("owner %q has not started epoch %d", owner, row.GetEpoch())
		}
	}
}

func (s *server) collectReports(ctx context.Context, nodes []string, request *querypb.Request) (map[string]*querypb.Report, error) {
	return awaitResult(ctx, s, func(done func(map[string]*querypb.Report, error)) func() {
		s.node.Query.CollectReports(nodes, request, func(reports map[string]*querypb.Report) { done(reports, nil) })
		return nil
	})
}
