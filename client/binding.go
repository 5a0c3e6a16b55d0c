package client

import (
	"context"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// confirmPipeline returns the pipeline that has the given name now, or fails with NOT_FOUND if id is not zero and that
// pipeline was deleted. Callers then address the pipeline by its id, so that no retry reaches a later one of that name.
//
// A node without a quorum may still hold a deleted pipeline. Its answer is returned, with IsUnconfirmed, only if no
// known node has a quorum.
func (c *Client) confirmPipeline(ctx context.Context, name string, id uint64, isRetryable func(error) bool) (*furrowv1.Pipeline, error) {
	request := &furrowv1.GetPipelineRequest{Name: name, Id: id, Confirm: true}
	unconfirmed, err := callWithRetries(ctx, c, c.rpc.GetPipeline, request, isRetryable)
	if !unconfirmed.GetIsUnconfirmed() {
		return unconfirmed, err
	}

	type answer struct {
		address  string
		pipeline *furrowv1.Pipeline
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.endpoints.listAddresses()
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			pipeline, err := c.askConnectedNode(ctx, address, request)
			answers <- answer{address, pipeline, err}
		}()
	}
	for range addresses {
		if next := <-answers; errcode.Of(next.err) == errcode.NotFound || next.err == nil && !next.pipeline.GetIsUnconfirmed() {
			c.endpoints.preferAddress(next.address)
			return next.pipeline, next.err
		}
	}
	if ctx.Err() != nil {
		return unconfirmed, explainCancellation(ctx, errcode.New(errcode.Unavailable, "no node has confirmed pipeline %q with a quorum", name))
	}
	return unconfirmed, nil
}

// askConnectedNode skips a detached node, whose NOT_FOUND may come from a stale view.
func (c *Client) askConnectedNode(ctx context.Context, address string, request *furrowv1.GetPipelineRequest) (*furrowv1.Pipeline, error) {
	node, err := callNode(ctx, c, address, c.rpc.Discover, &furrowv1.DiscoverRequest{RevocationHash: c.revocations.hash.Load()})
	if err != nil {
		return nil, err
	}
	if node.GetIsDetached() {
		return nil, errcode.New(errcode.NoQuorum, "node at %s has no contact with a majority of the voters", address)
	}
	return callNode(ctx, c, address, c.rpc.GetPipeline, request)
}
