package client

import (
	"cmp"
	"context"

	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListSpools returns the spools of all nodes that a live node reaches. Each has the API address of its node.
func (c *Client) ListSpools(ctx context.Context) (*furrowv1.ListSpoolsResponse, error) {
	var answeringAddress string
	findNode := func(ctx context.Context) (_ string, err error) {
		answeringAddress, err = c.FindLiveNode(ctx)
		return answeringAddress, err
	}
	response, err := callSelectedNode(ctx, c, findNode, c.spoolRPC.ListSpools, &furrowv1.ListSpoolsRequest{}, wire.IsRetryable)
	for _, listed := range response.GetSpools() {
		listed.ApiAddress = cmp.Or(listed.GetApiAddress(), answeringAddress)
	}
	return response, err
}

// ReleaseSpool uploads a held spool from ListSpools to the pipeline that now has the name of its own.
func (c *Client) ReleaseSpool(ctx context.Context, held *furrowv1.Spool) error {
	_, err := callNode(ctx, c, held.GetApiAddress(), c.spoolRPC.ReleaseSpool, &furrowv1.ReleaseSpoolRequest{Id: held.GetId()})
	return err
}

// DiscardSpool deletes the messages of a spool from ListSpools, or a report. It is not retried, which could delete later messages.
func (c *Client) DiscardSpool(ctx context.Context, discarded *furrowv1.Spool) error {
	_, err := callNode(ctx, c, discarded.GetApiAddress(), c.spoolRPC.DiscardSpool, &furrowv1.DiscardSpoolRequest{Id: discarded.GetId()})
	return err
}
