package client

import (
	"context"
	"crypto/rand"
	"strings"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// RecoverCluster with isDryRun reports what ForceRecovery would do on the node at address. Without it, the request fails
// with PERMISSION_DENIED, because no stored token allows a recovery.
func (c *Client) RecoverCluster(ctx context.Context, address string, isDryRun bool) (*furrowv1.RecoverClusterResponse, error) {
	return callNode(ctx, c, address, c.rpc.RecoverCluster, &furrowv1.RecoverClusterRequest{IsDryRun: isDryRun})
}

// ForceRecovery makes the node at address the only voter. It is the remedy for a quorum that will never return, and
// loses the changes that only the missing nodes knew. authorityPEM is as for Bootstrap.
func (c *Client) ForceRecovery(ctx context.Context, address string, authorityPEM []byte) (*furrowv1.RecoverClusterResponse, error) {
	founderCtx, err := withFounderToken(ctx, authorityPEM)
	if err != nil {
		return nil, err
	}
	report, err := c.RecoverCluster(founderCtx, address, false)
	if errcode.Of(err) == errcode.PermissionDenied && strings.Contains(err.Error(), `needs the role "admin"`) {
		return c.RecoverCluster(ctx, address, false) // The node implements a protocol version below 3.
	}
	return report, err
}

// GetClusterStatus reports the quorum, the voters, and the nodes, pipelines and tasks that need attention. It queries every node.
func (c *Client) GetClusterStatus(ctx context.Context) (*furrowv1.ClusterStatus, error) {
	return callIdempotent(ctx, c, c.rpc.GetClusterStatus, &furrowv1.GetClusterStatusRequest{})
}

// GetQuorumStatus is GetClusterStatus without the lists of tasks. It queries only the voters.
func (c *Client) GetQuorumStatus(ctx context.Context) (*furrowv1.ClusterStatus, error) {
	return callIdempotent(ctx, c, c.rpc.GetClusterStatus, &furrowv1.GetClusterStatusRequest{SkipTasks: true})
}

// ListNodes returns the members and the absent nodes, ordered by name. It queries each member, and needs no quorum.
func (c *Client) ListNodes(ctx context.Context) ([]*furrowv1.Node, error) {
	response, err := callIdempotent(ctx, c, c.rpc.ListNodes, &furrowv1.ListNodesRequest{})
	return response.GetNodes(), err
}

// ListMembers returns the records of the members. One node answers it alone, so a silent node may be listed as up.
func (c *Client) ListMembers(ctx context.Context) ([]*furrowv1.Node, error) {
	response, err := callIdempotent(ctx, c, c.rpc.ListNodes, &furrowv1.ListNodesRequest{SkipUsage: true})
	return response.GetNodes(), err
}

// DrainNode starts to move all work off the named node. It does not wait for the moves.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	request := &furrowv1.DrainNodeRequest{Name: name, RequestId: rand.Text()}
	_, err := callMutationAtEpoch(ctx, c, c.rpc.DrainNode, request, func(epoch uint64) { request.RequestEpoch = epoch })
	return err
}

// CancelDrain makes the named node eligible for work again. Its tasks return by rebalancing.
func (c *Client) CancelDrain(ctx context.Context, name string) error {
	request := &furrowv1.CancelDrainRequest{Name: name, RequestId: rand.Text()}
	_, err := callMutationAtEpoch(ctx, c, c.rpc.CancelDrain, request, func(epoch uint64) { request.RequestEpoch = epoch })
	return err
}

// RevokeNode locks the named node out of the cluster permanently.
func (c *Client) RevokeNode(ctx context.Context, name string) error {
	_, err := callMutation(ctx, c, c.rpc.RevokeNode, &furrowv1.RevokeNodeRequest{Name: name, RequestId: rand.Text()})
	if err == nil {
		c.learnRevocations(name)
	}
	return err
}

// RevokeToken invalidates the API token with the given id permanently. A token is "furrow1.ROLE.ID.SIGNATURE".
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := callMutation(ctx, c, c.rpc.RevokeToken, &furrowv1.RevokeTokenRequest{TokenId: id, RequestId: rand.Text()})
	return err
}
