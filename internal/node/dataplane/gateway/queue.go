package gateway

import (
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/platform"
)

const (
	// windowBytes bounds the unanswered requests of one queue. One request may exceed it.
	windowBytes = 8 << 20
	// maxOrderedBytes is the largest request that the network keeps in order with later ones.
	maxOrderedBytes = 500 << 10
	// maxStatePageBytes bounds the reply to a ReadState request.
	maxStatePageBytes = 2 << 20
	// minPollTimeout is the floor of the time after which the owner is asked about the oldest request, at the base time scale.
	minPollTimeout = 250 * time.Millisecond
	// transferTimePerByte extends that time for a request that a poll could overtake. It allows for 1 Mbit/s.
	transferTimePerByte = 8 * time.Microsecond
	// maxTransferTimePerByte replaces it while the network still has data queued for the owner. It allows for 100 kbit/s.
	maxTransferTimePerByte = 80 * time.Microsecond
	// stallTimeout is how long a request waits for a task that says it cannot make progress, or has no owner.
	stallTimeout = 3 * time.Second
	// producerIdleTimeout is how long an idle queue remembers what its producer was acknowledged.
	producerIdleTimeout = time.Minute
)

// request is one message to a task's owner, and its outcome.
type request struct {
	queue   *requestQueue
	content *proxypb.Request
	bytes   int
	// upload is nil unless the gateway has to stage the request's payload.
	upload *upload
	// done is nil after a cancellation.
	done func(*proxypb.Reply, error)
	// onProgress, if not nil, is the OnProgress of a publish.
	onProgress func(ProducerPosition)
	startTime  time.Duration
	isSent     bool
	// location and sendTime describe the last transmission.
	location proxy.Location
	sendTime time.Duration
	// mayBeOvertaken means that the owner's answer to the last poll is no evidence that the request was lost.
	mayBeOvertaken bool
	// reply is not nil if the request is complete, or if the owner asks for it again.
	reply *proxypb.Reply
}

func (r *request) isComplete() bool { return r.reply.GetOutcome() == proxypb.Outcome_OUTCOME_COMPLETE }

// cancel suppresses done. The request is still sent while a later one of its queue depends on it.
func (r *request) cancel() {
	r.done = nil
	q := r.queue
	if len(q.requests) == 0 {
		return
	}
	for len(q.requests) > 0 && q.requests[len(q.requests)-1].done == nil {
		q.remove(len(q.requests) - 1)
	}
	q.advanceRequests()
}

// requestQueue sends requests to one task in order, and reports their outcomes in order. After a timeout it only asks
// whether the owner holds the oldest request, so a slow task is never sent the same payload twice.
type requestQueue struct {
	gateway *Gateway
	task    ident.TaskID
	// producer is empty for a queue of one request that is not a publish.
	producer             string
	hasRanges            bool
	acknowledgedSequence uint64
	// acknowledgedStartIndex identifies the use of the producer's name that acknowledgedSequence belongs to.
	acknowledgedStartIndex uint64
	// generation is the highest cluster generation of the task's owners.
	generation uint64
	// class also applies to polls, which must not overtake their request.
	class platform.Class

	location proxy.Location
	// hasMoved is set until the first reply of a new owner, which discards requests until it has learned of its role.
	hasMoved bool
	requests []*request
	// The first sentCount requests were sent to location. Their size is sentBytes.
	sentCount, sentBytes int
	pollCount            int
	alarm                *platform.Alarm
}

func (g *Gateway) newRequestQueue(task ident.TaskID, producer string) *requestQueue {
	q := &requestQueue{gateway: g, task: task, producer: producer, class: platform.ClassData}
	q.alarm = platform.NewAlarm(g.env.Clock, q.handleTimeout)
	g.queues[task] = append(g.queues[task], q)
	return q
}

// add queues a request for the next advance.
func (q *requestQueue) add(content *proxypb.Request, done func(*proxypb.Reply, error)) *request {
	added := &request{queue: q, content: content, bytes: content.SizeVT(), done: done, startTime: q.gateway.env.Clock.Now()}
	if len(q.requests) == 0 {
		q.alarm.Stop() // Its deadline is the idle timeout.
	}
	q.requests = append(q.requests, added)
	q.gateway.addQueuedBytes(q.task.Pipeline(), added.bytes)
	return added
}

// remove removes the first or the last request.
func (q *requestQueue) remove(index int) *request {
	removed := q.requests[index]
	q.requests[index] = nil
	if index == 0 {
		q.requests = q.requests[1:]
	} else {
		q.requests = q.requests[:index]
	}
	q.gateway.addQueuedBytes(q.task.Pipeline(), -removed.bytes)
	if removed.upload != nil {
		q.gateway.addQueuedBytes(q.task.Pipeline(), -removed.upload.heldBytes)
	}
	q.markUnsent(removed)
	return removed
}

func (q *requestQueue) markUnsent(r *request) {
	if r.upload.stop(); r.isSent {
		r.isSent = false
		q.sentCount--
		q.sentBytes -= r.bytes
		delete(q.gateway.sent, r.content.Id)
	}
}

// advanceRequests sends what the window allows, starting again from the oldest request if the owner lacks it.
func (q *requestQueue) advanceRequests() {
	if len(q.requests) == 0 {
		if q.producer == "" {
			q.close()
		} else {
			q.alarm.Reset(producerIdleTimeout)
		}
		return
	}
	location := q.gateway.proxy.Locate(q.task)
	if oldest := q.requests[0]; location != q.location || oldest.reply != nil && !oldest.isComplete() {
		q.adoptGeneration(controlstate.GenerationOf(location.Epoch))
		q.location, q.pollCount, q.hasMoved = location, 0, q.location != proxy.Location{}
		q.alarm.Stop()
		for _, r := range q.requests {
			if q.markUnsent(r); r.upload != nil { // It is not sent at once, which would reset its reply.
				r.reply = nil
			}
		}
	}
	for q.sentCount < len(q.requests) && q.sentBytes < windowBytes {
		if q.sentCount > 0 && max(q.requests[q.sentCount-1].bytes, q.requests[q.sentCount].bytes) > maxOrderedBytes {
			break
		}
		if !q.requests[q.sentCount].upload.advance() {
			break
		}
		q.sendRequest(q.requests[q.sentCount])
	}
	if oldest := q.requests[0].upload; oldest != nil && oldest.err != nil {
		q.alarm.Reset(0)
	}
	if !q.alarm.IsPending() {
		startTime := q.gateway.env.Clock.Now()
		q.alarm.ResetTimeout(q.gateway.env.Network, func() time.Duration { return q.getPollTimeout(startTime) })
	}
}

// adoptGeneration drops the acknowledgements that a forced recovery may have discarded, unless a client still builds on
// them. A spool reports their loss itself.
func (q *requestQueue) adoptGeneration(generation uint64) {
	if generation <= q.generation {
		return
	}
	q.generation = generation
	if q.requests[0].content.GetPublish().GetFirstSequence() <= q.acknowledgedSequence || strings.HasPrefix(q.producer, ident.SpoolProducerPrefix) {
		q.acknowledgedSequence = 0
	}
}

// sendRequest gives each transmission its own id, so that a late reply to an earlier one causes no further resend.
// A request keeps its id if a poll can overtake it or its reply, because the earlier transmission may still complete.
func (q *requestQueue) sendRequest(r *request) {
	if publish := r.content.GetPublish(); publish != nil {
		publish.IsOldest, publish.AcknowledgedSequence = q.sentCount == 0, q.acknowledgedSequence
		publish.AcknowledgedStartIndex = q.acknowledgedStartIndex
		if waited := q.gateway.env.Clock.Now() - r.startTime; waited >= time.Millisecond && q.gateway.control.State().FindMaxTTL(q.task.Pipeline()) > 0 {
			publish.WaitedMs = uint64(waited.Milliseconds())
		}
	}
	r.mayBeOvertaken = r.bytes > maxOrderedBytes
	if !r.mayBeOvertaken && r.content.GetReadState() == nil || r.content.Id == 0 || r.location != q.location {
		r.content.Id = q.gateway.env.Random.Uint64()
	}
	r.isSent, r.reply, r.location, r.sendTime = true, nil, q.location, q.gateway.env.Clock.Now()
	q.sentCount++
	q.sentBytes += r.bytes
	q.gateway.sent[r.content.Id] = r
	q.sendToOwner(r.content)
}

func (q *requestQueue) sendToOwner(content *proxypb.Request) {
	q.gateway.proxy.SendToOwner(q.task, q.location, q.class, &proxypb.Envelope{Body: &proxypb.Envelope_Request{Request: content}})
}

func (q *requestQueue) getPollTimeout(startTime time.Duration) time.Duration {
	oldest, network := q.requests[0], q.gateway.env.Network
	initialTimeout := platform.ComputeTimeout(network, q.location.Node, 6, minPollTimeout)
	if !q.hasMoved {
		initialTimeout = max(initialTimeout, network.TimeScale().ScaleInterval(minPollTimeout))
	}
	timeout := proxy.BackOff(initialTimeout, q.pollCount)
	// Only the reply to a poll reports a stall, so the backoff must not extend past stallTimeout.
	if remaining := oldest.startTime + q.getStallTimeout() - startTime; remaining > 0 {
		timeout = min(timeout, max(remaining, initialTimeout))
	}
	if oldest.bytes > maxOrderedBytes && q.pollCount == 0 && q.location.Node != "" {
		timeout += time.Duration(oldest.bytes) * transferTimePerByte
	}
	return timeout
}

func (q *requestQueue) handleTimeout() {
	if len(q.requests) == 0 {
		q.close()
		return
	}
	err := q.checkPlacement()
	if oldest := q.requests[0].upload; oldest != nil && oldest.err != nil {
		err = oldest.err
	}
	if err != nil {
		q.failAll(err)
		return
	}
	q.pollCount++
	oldest, env := q.requests[0], q.gateway.env
	oldest.mayBeOvertaken = oldest.mayBeOvertaken && env.Network.QueuedBytes(q.location.Node) > 0 &&
		env.Clock.Now()-oldest.sendTime < time.Duration(oldest.bytes)*maxTransferTimePerByte
	if oldest.content.GetReadState() != nil {
		oldest.mayBeOvertaken = env.Network.MeasureProgress(q.location.Node, platform.ClassData).IsReceivingUnordered &&
			env.Clock.Now()-oldest.sendTime < maxStatePageBytes*maxTransferTimePerByte
	}
	if oldest.isSent && !proxy.IsRetransmitting(env.Network, q.location.Node, q.class) {
		q.sendToOwner(&proxypb.Request{Id: oldest.content.Id})
	}
	q.advanceRequests()
}

// checkPlacement returns an error if the task does not exist, or has had no live owner for too long.
func (q *requestQueue) checkPlacement() error {
	if _, found := q.gateway.control.State().Task(q.task); !found {
		return proxy.NewNotFoundError(q.task)
	}
	if q.location.Node == "" && q.isStalled() {
		return errcode.New(errcode.Unavailable, "task %s is not placed on any node", q.task)
	}
	// Two of three voters need longer than stallTimeout to assign an owner that would report this.
	if g := q.gateway; q.isStalled() && g.detector.Health(q.location.Node) == detector.Failed {
		isFailed := func(node *controlstate.Node) bool { return g.detector.Health(node.Member.Name) == detector.Failed }
		if live := slices.DeleteFunc(slices.Clone(g.control.State().Nodes()), isFailed); len(live) < manifest.ReplicaCount {
			return errcode.New(errcode.InsufficientReplicas, "%d of the required %d nodes can store the log", len(live), manifest.ReplicaCount)
		}
	}
	return nil
}

func (q *requestQueue) isStalled() bool {
	return q.gateway.env.Clock.Now()-q.requests[0].startTime >= q.getStallTimeout()
}

// getStallTimeout outlasts a failover also in a fleet with long fades.
func (q *requestQueue) getStallTimeout() time.Duration {
	return max(stallTimeout, 3*q.gateway.env.Network.TimeScale().FailureTimeout())
}

func (q *requestQueue) handleReply(answered *request, reply *proxypb.Reply) {
	if reply.Outcome == proxypb.Outcome_OUTCOME_PENDING {
		if reply.Error != nil && q.isStalled() {
			q.failAll(proxy.DecodeError(reply.Error))
		} else if reply.Producer != nil && answered == q.requests[0] && answered.done != nil && answered.onProgress != nil {
			answered.onProgress(decodePosition(reply))
		}
		return
	}
	if answered.mayBeOvertaken && reply.Outcome != proxypb.Outcome_OUTCOME_COMPLETE {
		return
	}
	if reply.LacksPayload && answered.upload == nil {
		reply.Outcome = proxypb.Outcome_OUTCOME_COMPLETE
	}
	if !answered.isComplete() {
		answered.reply = reply
	}
	if answered != q.requests[0] { // The oldest request or its reply was probably lost.
		q.alarm.FireWithin(q.gateway.env.Network.RoundTripTime(q.location.Node))
		return
	}

	for len(q.requests) > 0 && q.requests[0].isComplete() {
		err := proxy.DecodeError(q.requests[0].reply.Error)
		if q.requests[0].reply.LacksPayload {
			err = ErrLacksPayload
		}
		if err != nil {
			q.failAll(err)
			return
		}
		completed := q.remove(0)
		q.pollCount, q.hasMoved = 0, false
		q.alarm.Stop()
		if publish := completed.content.GetPublish(); publish != nil {
			if startIndex := completed.reply.GetProducer().GetStartIndex(); startIndex != q.acknowledgedStartIndex {
				q.acknowledgedSequence, q.acknowledgedStartIndex = 0, startIndex
			}
			q.acknowledgedSequence = max(q.acknowledgedSequence, publish.FirstSequence-1+uint64(len(publish.Messages)))
		}
		if completed.done != nil {
			completed.done(completed.reply, nil)
		}
	}
	q.advanceRequests()
}

// failAll ends the oldest request with err, and all later ones, which cannot be accepted without it.
func (q *requestQueue) failAll(err error) {
	var failed []*request
	for len(q.requests) > 0 {
		failed = append(failed, q.remove(0))
	}
	q.pollCount = 0
	q.advanceRequests()
	for _, r := range failed {
		if r.done != nil {
			r.done(nil, err)
		}
	}
}

func (q *requestQueue) close() {
	g := q.gateway
	q.alarm.Stop()
	delete(g.producers, producerKey{q.task, q.producer, q.hasRanges})
	g.queues[q.task] = slices.DeleteFunc(g.queues[q.task], func(other *requestQueue) bool { return other == q })
	if len(g.queues[q.task]) == 0 {
		delete(g.queues, q.task)
	}
}
