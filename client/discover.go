package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	minHedgeDelay  = 200 * time.Millisecond
	maxHedgeFanOut = 8
)

type probeResult struct {
	address      string
	isConnected  bool
	requestEpoch uint64
	err          error
}

// FindLiveNode returns the address of a node that has just answered. It probes the known nodes in order of
// preference, and doubles the number of new probes at each hedge delay. It returns a node without contact to the
// majority of the voters only if no other answers.
func (c *Client) FindLiveNode(ctx context.Context) (string, error) {
	best := c.probeNodes(ctx)
	return best.address, best.err
}

func (c *Client) probeNodes(ctx context.Context) probeResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan probeResult, c.endpoints.capacity)
	probed := map[string]bool{}
	runningCount := 0
	probeAddresses := func(addresses []string, count int) {
		limit := min(len(probed)+count, cap(results))
		for _, address := range addresses {
			if !probed[address] && len(probed) < limit {
				probed[address] = true
				runningCount++
				go func() { results <- c.probeNode(ctx, address) }()
			}
		}
	}
	startProbes := func(count int) { probeAddresses(c.endpoints.listAddresses(), count) }

	var best probeResult
	var settle <-chan time.Time
	hedge := time.NewTicker(c.getHedgeDelay())
	defer hedge.Stop()
	fanOut := 1
	for startProbes(1); runningCount > 0; {
		select {
		case <-hedge.C:
			startProbes(fanOut)
			fanOut = min(2*fanOut, maxHedgeFanOut)
		case <-settle:
			return best
		case result := <-results:
			runningCount--
			_, isUnanswered := errors.AsType[unansweredError](result.err)
			switch {
			case result.isConnected:
				c.endpoints.preferAddress(result.address)
				return result
			case result.err != nil && !isUnanswered && errcode.Of(result.err) != errcode.Unavailable:
				return probeResult{err: result.err}
			case settle != nil:
			case result.err == nil:
				best, settle = result, time.After(c.endpoints.getSilenceTimeout()+c.getSilenceExtension())
				probeAddresses(c.endpoints.listConfiguredAddresses(), maxHedgeFanOut)
			case errcode.Of(best.err) != errcode.Unavailable:
				// An address may have passed to another cluster, so that error is final only if it is the only kind.
				best = result
			}
			if ctx.Err() == nil {
				startProbes(1)
			}
		}
	}
	return best
}

func (c *Client) probeNode(ctx context.Context, address string) probeResult {
	var addressCount uint32
	if !c.config.DisableDiscovery {
		addressCount = c.endpoints.getDiscoveryCount()
	}
	e := c.startExchange(ctx, address, maxSilenceTimeout)
	response, err := e.callDiscover(addressCount)
	if err := e.finish(err); err != nil {
		return probeResult{address: address, err: err}
	}
	e.recordFirstResponse()
	c.learnAddresses(response.GetAddresses()...)
	// In a smaller cluster every address counts, and asking for all of them is cheap.
	if len(response.GetAddresses()) >= discoveryCount {
		c.endpoints.recordDiscovery()
	}
	return probeResult{address: address, isConnected: !response.GetIsDetached(), requestEpoch: response.GetRequestEpoch()}
}

// callDiscover asks the node of the exchange for addressCount addresses, and applies the revocations that it reports.
func (e *exchange) callDiscover(addressCount uint32) (*furrowv1.DiscoverResponse, error) {
	c := e.client
	request := &furrowv1.DiscoverRequest{AddressCount: addressCount, RevocationHash: c.revocations.hash.Load()}
	response, err := c.rpc.Discover(e.ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	e.recordAnnouncement(response.Msg)
	c.learnRevocations(response.Msg.GetRevokedNodes()...)
	c.revocations.hash.Store(response.Msg.GetRevocationHash())
	return response.Msg, nil
}
