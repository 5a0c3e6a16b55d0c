package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// surveyTimeout exceeds the time for which a node without a quorum waits for the voters.
	surveyTimeout = 3 * time.Second
	// maxSurveyedCount bounds the nodes that a bootstrap asks.
	maxSurveyedCount = 32
	// minEmptyNodeCount exceeds the number of disks that a cluster may lose.
	minEmptyNodeCount = 3
)

// BootstrapOptions guards against a second cluster. A node with an empty disk cannot know that one exists.
type BootstrapOptions struct {
	// EarlierAddresses are the API addresses of a cluster that the authority has already founded. Most of them, and at
	// least three, must answer with an empty disk. To confirm a restarted founder, all must answer.
	EarlierAddresses []string
	// IsForced skips the client's checks. The founder still asks its join addresses.
	IsForced bool
	// BeforeRequest, if set, runs once the checks have passed and the founder has answered. Its error prevents the request.
	// Store the next call's EarlierAddresses here, because the request may succeed without an answer.
	BeforeRequest func() error
	// OnRefusal, if set, runs if the founder answers the request with an error, which proves that it had no effect.
	OnRefusal func()
}

// Bootstrap founds the cluster on the node at address. It never moves to another node, which could found a second one,
// and fails with ALREADY_EXISTS if another address of the client knows a cluster.
// authorityPEM is the content of authority.pem, which signs the request and is not sent.
func (c *Client) Bootstrap(ctx context.Context, address string, authorityPEM []byte) error {
	return c.BootstrapWithOptions(ctx, address, authorityPEM, BootstrapOptions{})
}

// BootstrapWithOptions is Bootstrap with options.
func (c *Client) BootstrapWithOptions(ctx context.Context, address string, authorityPEM []byte, options BootstrapOptions) error {
	founderCtx, err := withFounderToken(ctx, authorityPEM)
	if err == nil && !options.IsForced {
		err = c.checkNoOtherCluster(ctx, address, options.EarlierAddresses)
	}
	if err == nil && options.BeforeRequest != nil {
		if _, err = callNode(founderCtx, c, address, c.rpc.Discover, &furrowv1.DiscoverRequest{}); err == nil {
			err = options.BeforeRequest()
		}
	}
	if err != nil {
		return err
	}
	_, err = callNode(founderCtx, c, address, c.rpc.Bootstrap, &furrowv1.BootstrapRequest{})
	if _, isUnanswered := errors.AsType[unansweredError](err); err != nil && !isUnanswered && options.OnRefusal != nil {
		options.OnRefusal()
	}
	return err
}

// withFounderToken returns a context whose requests the authority has signed.
func withFounderToken(ctx context.Context, authorityPEM []byte) (context.Context, error) {
	authority, err := pki.ParseAuthority(authorityPEM)
	if err != nil {
		return nil, err
	}
	token, err := authority.IssueFounderToken()
	return context.WithValue(ctx, tokenKey{}, token), err
}

func (c *Client) checkNoOtherCluster(ctx context.Context, founderAddress string, earlierAddresses []string) error {
	earlierAddresses = selectSurveyedAddresses(earlierAddresses)
	addresses := slices.Concat([]string{founderAddress}, earlierAddresses, selectSurveyedAddresses(c.Addresses()))
	slices.Sort(addresses)
	if addresses = slices.Compact(addresses); len(addresses) == 1 && len(earlierAddresses) == 0 {
		return nil
	}
	return checkBootstrapEvidence(c.surveyNodes(ctx, addresses), founderAddress, earlierAddresses)
}

func selectSurveyedAddresses(addresses []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(addresses[:min(len(addresses), maxSurveyedCount)])))
}

// surveyNodes returns the status of each of addresses that answers within surveyTimeout.
func (c *Client) surveyNodes(ctx context.Context, addresses []string) map[string]*furrowv1.ClusterStatus {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	statuses := map[string]*furrowv1.ClusterStatus{}
	for _, address := range addresses {
		group.Go(func() {
			if status, err := callNode(ctx, c, address, c.rpc.GetClusterStatus, &furrowv1.GetClusterStatusRequest{SkipTasks: true}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[address] = status
			}
		})
	}
	group.Wait()
	return statuses
}

// checkBootstrapEvidence takes the result of surveyNodes.
func checkBootstrapEvidence(statuses map[string]*furrowv1.ClusterStatus, founderAddress string, earlierAddresses []string) error {
	founder := statuses[founderAddress]
	for _, status := range statuses {
		if voters := status.GetVoters(); len(voters) > 1 || len(voters) == 1 && (voters[0] != founder.GetNode() || status.GetHasQuorum()) {
			return errcode.New(errcode.AlreadyExists, "bootstrap: node %q already belongs to a cluster", status.GetNode())
		}
	}
	var silentAddresses []string
	answeringNodes := map[string]bool{}
	for _, address := range earlierAddresses {
		if status, found := statuses[address]; found {
			answeringNodes[status.GetNode()] = true
		} else {
			silentAddresses = append(silentAddresses, address)
		}
	}
	isConfirmed := len(silentAddresses) == 0
	if len(earlierAddresses) > 0 && len(founder.GetVoters()) == 0 {
		isConfirmed = len(answeringNodes) >= minEmptyNodeCount && len(answeringNodes) > len(silentAddresses)
	}
	if !isConfirmed {
		return errcode.New(errcode.AlreadyExists, "bootstrap: this authority may have already founded a cluster that is still running: "+
			"%d of its nodes answered, and the addresses %v did not. Give the node a --join address of that cluster. "+
			"Use --force only if that cluster never existed, is gone for good, or never had three nodes", len(answeringNodes), silentAddresses)
	}
	return nil
}
