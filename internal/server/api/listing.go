package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) ListPipelines(
	ctx context.Context, request *connect.Request[furrowv1.ListPipelinesRequest],
) (*connect.Response[furrowv1.ListPipelinesResponse], error) {
	var liveNames []string // Any of them may have a spool.
	pipelines, err := readState(ctx, s, func(state *controlstate.State) ([]*controlstate.Pipeline, error) {
		for _, node := range state.Nodes() {
			if request.Msg.GetWithHealth() && node.Status != controlstate.NodeDown {
				liveNames = append(liveNames, node.Member.Name)
			}
		}
		return state.Pipelines(), nil
	})
	var table *taskTable
	if err == nil && request.Msg.GetWithHealth() {
		table, err = s.describeTasks(ctx, pipelines, &querypb.Request{UnhealthyTasks: true}, liveNames...)
	}
	response := &furrowv1.ListPipelinesResponse{}
	for _, pipeline := range pipelines {
		description := describePipeline(pipeline)
		if table != nil {
			description.Health = table.summarizeHealth(pipeline)
		}
		response.Pipelines = append(response.Pipelines, description)
	}
	slices.SortFunc(response.Pipelines, func(a, b *furrowv1.Pipeline) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return buildResponse(response, err)
}

func (s *server) ListConsumers(
	ctx context.Context, request *connect.Request[furrowv1.ListConsumersRequest],
) (*connect.Response[furrowv1.ListConsumersResponse], error) {
	pipeline, err := s.findPipeline(ctx, request.Msg.GetPipeline())
	if err != nil {
		return nil, err
	}
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{pipeline}, &querypb.Request{Pipeline: uint64(pipeline.ID), WithConsumers: true})
	if err != nil {
		return nil, err
	}
	response := &furrowv1.ListConsumersResponse{}
	// The outer key is Consumer.DeadLetters.
	sums := map[bool]map[string]*furrowv1.Consumer{false: {}, true: {}}
	for _, stage := range pipeline.Layout.GetStages() {
		for _, orphan := range stage.GetOrphanedConsumers() {
			sums[orphan.GetIsDeadLetters()][orphan.GetName()] = &furrowv1.Consumer{Name: orphan.GetName(), DeadLetters: orphan.GetIsDeadLetters()}
		}
	}
	for _, row := range table.rows[pipeline.ID] {
		if !row.HasConsumers {
			response.UnknownTasks = append(response.UnknownTasks, fmt.Sprintf("%s/%d", row.GetStage(), row.GetPartition()))
		}
		for _, part := range row.Consumers {
			if sum := sums[part.GetDeadLetters()][part.GetName()]; sum != nil {
				part.UnacknowledgedCount += sum.GetUnacknowledgedCount()
				part.MissedCount += sum.GetMissedCount()
				part.LagMs = max(part.GetLagMs(), sum.GetLagMs())
			}
			sums[part.GetDeadLetters()][part.GetName()] = part
		}
	}
	for _, isDeadLetters := range []bool{false, true} {
		for _, name := range slices.Sorted(maps.Keys(sums[isDeadLetters])) {
			response.Consumers = append(response.Consumers, sums[isDeadLetters][name])
		}
	}
	return connect.NewResponse(response), nil
}

// ListNodes also answers on a node that is not a member, from its last view, unless the request is for records only.
func (s *server) ListNodes(
	ctx context.Context, request *connect.Request[furrowv1.ListNodesRequest],
) (*connect.Response[furrowv1.ListNodesResponse], error) {
	if request.Msg.GetSkipUsage() {
		return buildResponse(readState(ctx, s, func(state *controlstate.State) (*furrowv1.ListNodesResponse, error) {
			return &furrowv1.ListNodesResponse{Nodes: overview.DescribeMembers(state)}, nil
		}))
	}
	response := &furrowv1.ListNodesResponse{}
	err := s.loop.Call(ctx, func() { response.Nodes = s.node.Overview.DescribeNodes() })
	if err != nil {
		return nil, err
	}
	if len(response.GetNodes()) == 0 {
		return nil, notMemberError{s.node.Env.Self.Name}
	}
	reports, err := s.collectReports(ctx, listLiveNames(response.GetNodes()), &querypb.Request{})
	for _, node := range response.GetNodes() {
		overview.ApplyReport(node, reports[node.GetName()])
	}
	return buildResponse(response, err)
}

func listLiveNames(nodes []*furrowv1.Node) (names []string) {
	for _, node := range nodes {
		if overview.IsLive(node) {
			names = append(names, node.GetName())
		}
	}
	return names
}
