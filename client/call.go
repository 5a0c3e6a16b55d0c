package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/server/api/wire"
)

// procedure is a unary method of the generated client.
type procedure[Request, Response any] func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// callNode sends request to one node, once. It probes the node while it waits, which tells a slow request from a
// failed node.
func callNode[Request, Response any](
	ctx context.Context, c *Client, address string, send procedure[Request, Response], request *Request,
) (*Response, error) {
	return callMonitoredNode(ctx, c, address, send, request, func(*exchange) {})
}

// callMonitoredNode is callNode. While the node reports that it is detached, it starts onDetached at growing intervals.
func callMonitoredNode[Request, Response any](
	ctx context.Context, c *Client, address string, send procedure[Request, Response], request *Request, onDetached func(*exchange),
) (*Response, error) {
	minTimeout, _ := ctx.Value(minSilenceTimeoutKey{}).(time.Duration)
	e := c.startExchange(ctx, address, max(minTimeout, c.endpoints.getSilenceTimeout()))
	go func() {
		var searchDelay time.Duration
		var nextSearch time.Time
		for sleepUnlessCanceled(e.ctx, c.timeScale.getScale().KeepaliveInterval()) {
			// The exchange sees the response, or its absence.
			if node, _ := e.callDiscover(0); node.GetIsDetached() && time.Now().After(nextSearch) {
				searchDelay = backoff.DoubleDelay(searchDelay, minExclusion, maxExclusion)
				nextSearch = time.Now().Add(searchDelay)
				go onDetached(e)
			}
		}
	}()
	response, err := send(e.ctx, connect.NewRequest(request))
	if err := e.finish(err); err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// callIdempotent repeats request, on other nodes if necessary, until it has a final answer.
func callIdempotent[Request, Response any](
	ctx context.Context, c *Client, send procedure[Request, Response], request *Request,
) (*Response, error) {
	return callWithRetries(ctx, c, send, request, wire.IsRetryable)
}

type minSilenceTimeoutKey struct{}

// withBulkTimeout is for a call that may saturate the node's link, and so delay its answers to the probes.
func withBulkTimeout(ctx context.Context) context.Context {
	const bulkSilenceTimeout = 10 * time.Second
	return context.WithValue(ctx, minSilenceTimeoutKey{}, bulkSilenceTimeout)
}

func callWithRetries[Request, Response any](
	ctx context.Context, c *Client, send procedure[Request, Response], request *Request, isRetryable func(error) bool,
) (*Response, error) {
	return callSelectedNode(ctx, c, c.FindLiveNode, send, request, isRetryable)
}

// minRepeatedAttemptTime is how long a call that has already left a detached node stays on the next one. While a quorum forms
// or dissolves, the nodes' reports alternate faster than a query of the whole cluster completes.
const minRepeatedAttemptTime = 8 * time.Second

// callSelectedNode calls selectNode before each attempt. It ends an attempt on a detached node if selectNode then returns
// one with a quorum.
func callSelectedNode[Request, Response any](
	ctx context.Context, c *Client, selectNode func(context.Context) (string, error), send procedure[Request, Response], request *Request,
	isRetryable func(error) bool,
) (*Response, error) {
	var hasLeftNode atomic.Bool
	leaveIfOtherIsConnected := func(e *exchange) {
		if hasLeftNode.Load() && time.Since(e.startTime) < minRepeatedAttemptTime {
			return
		}
		if other, err := selectNode(e.ctx); err == nil && other != e.endpoint.address && c.probeNode(e.ctx, other).isConnected {
			hasLeftNode.Store(true)
			e.cancel(errors.New("no contact with a majority of the voters"))
		}
	}
	var lastError error
	for retries := (retrySchedule{client: c}); ; {
		var response *Response
		address, err := selectNode(ctx)
		if err == nil {
			response, err = callMonitoredNode(ctx, c, address, send, request, leaveIfOtherIsConnected)
		}
		if !isRetryable(err) {
			return response, err
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if err := retries.waitForRetry(ctx, lastError); err != nil {
			return nil, err
		}
	}
}

// callMutation sends a request that changes the control state and carries a request id.
//
// Only the probes of FindLiveNode are hedged. The request itself goes to one live node at a time, so that NO_QUORUM
// from that node proves that it never takes effect. Once an attempt may have been proposed, no later refusal proves
// that, and the result is OUTCOME_UNKNOWN unless a retry resolves it.
//
// A node reports the loss of its quorum about a second late, so the request may go to a minority. By the time of that
// node's refusal the reports are current, and the request is repeated once if any node still has a quorum.
func callMutation[Request, Response any](
	ctx context.Context, c *Client, send procedure[Request, Response], request *Request,
) (*Response, error) {
	return callMutationAtEpoch(ctx, c, send, request, func(uint64) {})
}

// callMutationAtEpoch is callMutation for a request that has a request_epoch. It calls setEpoch before each attempt until
// one may have been proposed, so the stale epoch of a node that has refused the request does not make it expire.
func callMutationAtEpoch[Request, Response any](
	ctx context.Context, c *Client, send procedure[Request, Response], request *Request, setEpoch func(uint64),
) (*Response, error) {
	var unknownOutcome error
	wasRefused := false
	c.sharedProbe.addMutations(1)
	defer c.sharedProbe.addMutations(-1)
	for retries, isFirstAttempt := (retrySchedule{client: c}), true; ; isFirstAttempt = false {
		var response *Response
		node := c.selectMutationNode(ctx, isFirstAttempt)
		address, err := node.address, node.err
		if err == nil {
			if unknownOutcome == nil {
				setEpoch(node.requestEpoch)
			}
			response, err = callNode(ctx, c, address, send, request)
			if _, isUnanswered := errors.AsType[unansweredError](err); isUnanswered {
				err = errcode.New(errcode.OutcomeUnknown, "node at %s did not answer; the request may still take effect", address)
			}
		}
		switch code := errcode.Of(err); {
		case code == errcode.OutcomeUnknown:
			unknownOutcome = err
		case code == errcode.NoQuorum && !wasRefused && c.probeNodes(ctx).isConnected:
			wasRefused = true
			continue
		case unknownOutcome != nil && (code == errcode.NoQuorum || code == errcode.InsufficientReplicas || code == errcode.Backpressure):
			return nil, unknownOutcome
		case unknownOutcome != nil && err != nil && code != errcode.Unavailable && code != errcode.AlreadyExists:
			// Only ALREADY_EXISTS is always a result that consensus has recorded for the request id.
			return nil, fmt.Errorf("%w; a retry failed: %w", unknownOutcome, err)
		case code != errcode.Unavailable:
			return response, err
		case unknownOutcome != nil:
			err = unknownOutcome
		}
		if err := retries.waitForRetry(ctx, err); err != nil {
			return nil, err
		}
	}
}
