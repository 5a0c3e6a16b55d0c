package client

import (
	"context"
	"slices"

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
		response, err := deleteInScope(func(scope *furrowv1.DeletionScope) (*furrowv1.DeleteProducersResponse, error) {
			return callIdempotent(ctx, c, c.rpc.DeleteProducers, &furrowv1.DeleteProducersRequest{
				Pipeline: pipeline, PipelineId: current.GetId(), Stage: stage, Producers: batch, IsPreparation: scope == nil, Scope: scope,
			})
		})
		if deletedCount += int(response.GetDeletedCount()); err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// deleteInScope calls sendRequest without a scope, to prepare a deletion, and then with the scope of the response. A
// node before protocol version 3 deletes at the first call, and returns none.
func deleteInScope[Response interface {
	GetScope() *furrowv1.DeletionScope
}](
	sendRequest func(*furrowv1.DeletionScope) (Response, error),
) (Response, error) {
	response, err := sendRequest(nil)
	if response.GetScope() == nil {
		return response, err
	}
	return sendRequest(response.GetScope())
}
