package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// checkKeySupport refuses the keys of protocol version 4 below it, because a node of such a release would ignore them.
func (c *Client) checkKeySupport(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	if definition.GetPriority() != furrowv1.Priority_PRIORITY_NORMAL {
		return c.requireProtocol4(ctx, "priority")
	}
	for _, stage := range definition.GetStages() {
		if key := spec.FindProtocol4Key(stage); key != "" {
			return c.requireProtocol4(ctx, fmt.Sprintf("stage %q: %s", stage.GetName(), key))
		}
	}
	return nil
}

func (c *Client) requireProtocol4(ctx context.Context, subject string) error {
	if c.hasProtocol4.Load() {
		return nil
	}
	status, err := c.GetQuorumStatus(ctx)
	if err == nil && status.GetIsMember() && status.GetProtocolVersion() < 4 {
		return errcode.New(errcode.Conflict, "%s needs protocol version 4, but the cluster has %d; upgrade all nodes", subject, max(1, status.GetProtocolVersion()))
	}
	return err
}

// checkMetadataSupport refuses the event time and the headers of message, unless the node of selectNode has protocol version 4.
// A node of an earlier release would ignore them. hasProtocol4 caches a positive answer.
func (c *Client) checkMetadataSupport(ctx context.Context, message Message, hasProtocol4 *atomic.Bool, selectNode func(context.Context) (string, error)) error {
	if message.EventTime.IsZero() && len(message.Headers) == 0 || hasProtocol4.Load() {
		return nil
	}
	request := &furrowv1.DiscoverRequest{RevocationHash: c.revocations.hash.Load()}
	node, err := callSelectedNode(ctx, c, selectNode, c.rpc.Discover, request, wire.IsRetryable)
	if err != nil {
		return err
	} else if !node.GetAcceptsRanges() {
		return metadata.ErrUnsupported
	}
	hasProtocol4.Store(true)
	return nil
}
