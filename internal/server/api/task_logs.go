package api

import (
	"context"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) GetTaskLogs(
	ctx context.Context, request *connect.Request[furrowv1.GetTaskLogsRequest],
) (*connect.Response[furrowv1.TaskLogs], error) {
	pipeline, err := s.findBoundPipeline(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId())
	if err != nil {
		return nil, err
	}
	if err := s.syncMissingNode(ctx, request.Msg.GetNode()); err != nil {
		return nil, err
	}
	task, err := findTask(pipeline, request.Msg.GetStage(), request.Msg.GetPartition())
	if err != nil {
		return nil, err
	}
	if pipeline.IsCollector(task) && request.Msg.GetNode() == "" {
		return nil, errcode.New(errcode.InvalidArgument, "stage %q has placement: per_node, so a node is required; pass --node", request.Msg.GetStage())
	}
	node, err := readState(ctx, s, func(state *controlstate.State) (string, error) {
		return selectLogNode(state, task, request.Msg)
	})
	if err != nil {
		return nil, err
	}
	query := &querypb.Request{LogTask: new(uint64(task)), LogCursor: request.Msg.GetCursor()}
	return buildResponse(awaitResult(ctx, s, func(done func(*furrowv1.TaskLogs, error)) func() {
		s.node.Query.CollectReports([]string{node}, query, func(reports map[string]*querypb.Report) {
			if logs := reports[node].GetLogs(); logs != nil {
				done(logs, nil)
			} else {
				done(nil, errcode.New(errcode.Unavailable, "node %q, which holds the logs, did not answer", node))
			}
		})
		return nil
	}))
}

func selectLogNode(state *controlstate.State, id ident.TaskID, request *furrowv1.GetTaskLogsRequest) (string, error) {
	if name := request.GetNode(); name != "" {
		if _, found := state.Node(name); !found {
			return "", errcode.New(errcode.NotFound, "node %.200q is not a member", name)
		}
		return name, nil
	}
	if task, found := state.Task(id); found && task.Owner.Name != "" {
		return task.Owner.Name, nil
	}
	return "", errcode.New(errcode.Unavailable, "partition %d of stage %q has no owner", request.GetPartition(), request.GetStage())
}
