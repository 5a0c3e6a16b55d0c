package gateway

import (
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxRetainedTransfers bounds the transfers that outlive their subscriptions. Each holds subscriptionBytes and one result.
	maxRetainedTransfers = 4
	// transferIdleTimeout is how long such a transfer waits for a delivery or the next subscription.
	transferIdleTimeout = time.Minute
)

// transferKey names the results of one edge after startSequence.
type transferKey struct {
	task          ident.TaskID
	edge          steplog.Edge
	startSequence uint64
	windowBytes   int
	maxCount      int
	ranges        RangeOptions
}

// resultTransfer receives results from a task's owner. Until one of them is released, it can pass from one Subscription
// to the next, so that a consumer that polls does not restart a slow transfer at each call.
type resultTransfer struct {
	gateway *Gateway
	key     transferKey
	stream  *proxy.Subscription
	// receiver is nil between two subscriptions, while expiry is pending.
	receiver *Subscription
	expiry   *platform.Alarm
	// messages holds all that were received, while isReusable.
	messages   []steplog.Message
	isReusable bool
}

// openTransfer returns a retained transfer of the results after start, or a new one.
func (g *Gateway) openTransfer(task ident.TaskID, edge steplog.Edge, start steplog.Position, receiver *Subscription) *resultTransfer {
	key := transferKey{task, edge, start.Sequence, receiver.WindowBytes, receiver.MaxCount, receiver.RangeOptions}
	t := g.retainedTransfers[key]
	if t == nil || t.receiver != nil {
		t = &resultTransfer{gateway: g, key: key, isReusable: !receiver.AcceptsRanges || receiver.MaxWholeBytes > 0}
		t.expiry = platform.NewAlarm(g.env.Clock, t.close)
		config := proxy.SubscriptionConfig{
			Task: task, Edge: edge, After: start, WindowBytes: key.windowBytes, MaxCount: key.maxCount, MaxWholeBytes: receiver.MaxWholeBytes, Receive: t.receiveBatch,
		}
		if config.AcceptsRanges = receiver.AcceptsRanges; config.AcceptsRanges && receiver.ResumeSequence == start.Sequence+1 {
			config.PayloadOffset = int(min(receiver.ResumeOffset, math.MaxInt32))
		}
		t.stream = g.proxy.Subscribe(config)
	}
	t.receiver = receiver
	t.expiry.Stop()
	return t
}

func (t *resultTransfer) receiveBatch(batch proxy.Batch) {
	if batch.Err != nil || batch.TrimmedSequence != 0 || slices.ContainsFunc(batch.Messages, func(message steplog.Message) bool { return message.PayloadBytes != 0 }) {
		t.preventReuse()
	} else if t.isReusable {
		t.messages = append(t.messages, batch.Messages...)
	}
	switch {
	case t.receiver != nil:
		t.receiver.receiveBatch(batch)
	case !t.isReusable:
		t.close()
	case len(t.messages) == 0:
		t.expiry.Reset(transferIdleTimeout)
	}
}

// retainIfSlow keeps the transfer for the next subscription if its first result is incomplete or large.
func (t *resultTransfer) retainIfSlow(endSequence uint64) (isRetained bool) {
	isLarge := func(message steplog.Message) bool { return message.Size() >= subscriptionBytes }
	isSlow := len(t.messages) == 0 && max(endSequence, t.stream.EndSequence()) > t.key.startSequence || slices.ContainsFunc(t.messages, isLarge)
	retained := t.gateway.retainedTransfers
	hasSlot := retained[t.key] == t || retained[t.key] == nil && len(retained) < maxRetainedTransfers
	if !t.isReusable || !isSlow || !hasSlot {
		return false
	}
	retained[t.key], t.receiver = t, nil
	t.expiry.Reset(transferIdleTimeout)
	return true
}

func (t *resultTransfer) preventReuse() {
	if t.isReusable && t.gateway.retainedTransfers[t.key] == t {
		delete(t.gateway.retainedTransfers, t.key)
	}
	t.isReusable, t.messages = false, nil
}

func (t *resultTransfer) close() {
	t.preventReuse()
	t.expiry.Stop()
	t.stream.Close()
}
