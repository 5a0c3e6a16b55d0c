package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListProducers returns the producers whose messages a source stage deduplicates. stage may be "" if there is only one.
func (c *Client) ListProducers(ctx context.Context, pipeline, stage string) (*furrowv1.ListProducersResponse, error) {
	return callIdempotent(ctx, c, c.rpc.ListProducers, &furrowv1.ListProducersRequest{Pipeline: pipeline, Stage: stage})
}

// DeleteProducers ends the deduplication of the named producers, and returns how many existed. Their messages stay. One
// that is still running fails with PRODUCER_MISMATCH, and a later run under its name stores all of its input.
func (c *Client) DeleteProducers(ctx context.Context, pipeline, stage string, names ...string) (deletedCount int, _ error) {
	current, err := c.GetPipeline(ctx, pipeline)
	if err != nil {
		return 0, err
	}
	for batch := range slices.Chunk(names, wire.MaxDeletedProducers) {
		response, err := deleteInScope(ctx, c, c.rpc.DeleteProducers, func(scope *furrowv1.DeletionScope) *furrowv1.DeleteProducersRequest {
			return &furrowv1.DeleteProducersRequest{
				Pipeline: pipeline, PipelineId: current.GetId(), Stage: stage, Producers: batch, IsPreparation: scope == nil, Scope: scope,
			}
		})
		if deletedCount += int(response.GetDeletedCount()); err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// deleteInScope sends a request without a scope, to prepare a deletion, and then one with the scope of the response. A
// retry repeats both, and keeps the first known index of each task.
func deleteInScope[Request, Response any, ResponsePointer interface {
	*Response
	GetScope() *furrowv1.DeletionScope
}](ctx context.Context, c *Client, send procedure[Request, Response], buildRequest func(*furrowv1.DeletionScope) *Request) (*Response, error) {
	var previous *furrowv1.DeletionScope
	sendBoth := func(ctx context.Context, preparation *connect.Request[Request]) (*connect.Response[Response], error) {
		response, err := send(ctx, preparation)
		if err != nil {
			return nil, err
		}
		scope := ResponsePointer(response.Msg).GetScope()
		for task, index := range previous.GetLogIndexes() {
			if current, found := scope.GetLogIndexes()[task]; found {
				scope.LogIndexes[task] = min(index, current)
			}
		}
		previous = scope
		return send(ctx, connect.NewRequest(buildRequest(scope)))
	}
	return callIdempotent(ctx, c, sendBoth, buildRequest(nil))
}
