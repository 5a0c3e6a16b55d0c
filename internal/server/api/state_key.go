package api

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func (s *server) GetState(ctx context.Context, request *connect.Request[furrowv1.GetStateRequest]) (*connect.Response[furrowv1.GetStateResponse], error) {
	pipeline, err := s.findPipeline(ctx, request.Msg.GetPipeline())
	if err != nil {
		return nil, err
	}
	selected := &furrowv1.KeyRange{Key: request.Msg.GetKey(), StartName: request.Msg.GetStartName(), EndName: request.Msg.GetEndName()}
	id, err := findTaskOfKey(pipeline, request.Msg.GetStage(), selected)
	if err != nil {
		return nil, err
	}
	page, err := awaitResult(ctx, s, func(done func(*furrowv1.StatePage, error)) func() {
		if state := s.node.Control.State(); !state.HasProtocol4() {
			done(nil, newProtocol4Error(state, "reading the state of one key"))
			return nil
		}
		return s.node.Gateway.ReadKey(id, selected, done)
	})
	if errcode.Of(err) == errcode.NotFound { // The next attempt finds the task that a rescale has created, or that the pipeline is deleted.
		err = errcode.New(errcode.Unavailable, "task %s of stage %q was deleted during the request", id, request.Msg.GetStage())
	}
	response := &furrowv1.GetStateResponse{Entries: page.GetEntries(), Partition: uint32(id.Partition())}
	if entries := page.GetEntries(); !page.GetIsLast() && len(entries) > 0 {
		response.NextStartName = []byte(string(entries[len(entries)-1].GetName()) + "\x00")
	}
	return buildResponse(response, err)
}

func findTaskOfKey(pipeline *controlstate.Pipeline, stageName string, selected *furrowv1.KeyRange) (ident.TaskID, error) {
	id, err := findTask(pipeline, stageName, 0)
	if err != nil {
		return 0, err
	}
	measureName := func(bound []byte) int { return len(bytes.TrimSuffix(bound, []byte{0})) } // A zero byte makes a bound follow its name.
	switch stage, nameBytes := pipeline.Spec.GetStages()[id.StageIndex()], max(measureName(selected.GetStartName()), measureName(selected.GetEndName())); {
	case len(selected.GetKey()) > task.MaxKeyBytes || nameBytes > task.MaxKeyBytes:
		return 0, errcode.New(errcode.TooLarge, "the key has %d bytes and the name %d; the limit is %d", len(selected.GetKey()), nameBytes, task.MaxKeyBytes)
	case spec.IsPerNode(stage):
		return 0, errcode.New(errcode.InvalidArgument, "stage %q has placement: per_node, so its state stays on each node", stageName)
	case spec.IsRetired(stage):
		return 0, errcode.New(errcode.InvalidArgument, "stage %q was replaced or removed by an update", stageName)
	case stage.GetEventTime() != nil || stage.GetSource() != nil || stage.GetSink() != nil:
		return 0, errcode.New(errcode.InvalidArgument, "stage %q is a window, a join or a connector, whose state is internal", stageName)
	case len(selected.GetKey()) == 0 && stage.GetParallelism() > 1:
		return 0, errcode.New(errcode.InvalidArgument, "each of the %d partitions of stage %q may have state for the empty key; use `furrow state export`", stage.GetParallelism(), stageName)
	default:
		return findTask(pipeline, stageName, uint32(task.SelectPartition(string(selected.GetKey()), int(stage.GetParallelism()))))
	}
}
