package proxy

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// Log is the part of replog.Log that an Outbox uses.
type Log interface {
	steplog.Reader
	Epoch() uint64
	FirstIndex() uint64
	CommitIndex() uint64
	HasReplica(node string, index uint64) bool
	ChooseDeliverer() string
	RetainedBytes() int64
	IsDiskPressured() bool
	Trim(firstIndex uint64)
}

// Outbox serves the subscriptions to one task that this node owns, and trims the task's log. It needs only the log,
// so it works while the task's code is still starting or replaying.
type Outbox struct {
	// ReadAgeClock, if not nil, is that of the task's steplog.Appender.
	ReadAgeClock func() uint64

	proxy *Proxy
	task  ident.TaskID
	// epoch is that of the assignment. The log may create its entries in a lower one.
	epoch uint64
	log   Log
	// onDataLoss runs when a subscriber has received a message that the log lacks.
	onDataLoss func(error)

	// state is nil before Open. isCommitted means that the adopted entries have committed.
	state       *steplog.State
	isCommitted bool
	edges       map[steplog.Edge]*outgoingEdge
	// sessions is in order of creation.
	sessions []*session
	// scheduled holds the sessions that may have something to send.
	scheduled  []*session
	flushAlarm *platform.Alarm

	areTaskEdgesStopped   bool
	isTrimSuspended       bool
	checkpointIndex       uint64
	nextNoticeTime        time.Duration
	consumerIntervalBytes int64
}

// NewOutbox returns an Outbox that collects subscriptions until Open.
func (p *Proxy) NewOutbox(task ident.TaskID, epoch uint64, log Log, onDataLoss func(error)) *Outbox {
	o := &Outbox{proxy: p, task: task, epoch: epoch, log: log, onDataLoss: onDataLoss, edges: map[steplog.Edge]*outgoingEdge{}}
	o.flushAlarm = platform.NewAlarm(p.env.Clock, o.flushSessions)
	return o
}

// Open starts to serve the committed entries of an adopted log whose records result in state.
func (o *Outbox) Open(state *steplog.State) {
	o.state = state
	for edge, position := range state.CopyOutputs() {
		o.getEdge(edge).end = position
	}
	o.scheduleAll()
}

// AddRecord makes the outputs of a record available that was appended after Open and has now committed.
func (o *Outbox) AddRecord(record steplog.Record) {
	isLarge := record.HasLargePayload()
	for id, message := range record.Messages {
		edge := o.getEdge(id)
		if !edge.hasUnreleased() {
			edge.retainIndex = record.Index
		}
		edge.end = message.Position
		for _, session := range edge.sessions {
			credit := session.getCredit()
			if isLarge { // The feed reads it from the log, so that a slow subscriber retains no payload.
				credit = 0
			}
			session.feed.offerMessage(message, credit)
			o.scheduleSession(session)
		}
	}
}

// FinishCommit follows the AddRecord calls of each commit, and sends their messages. The first call means that all
// adopted entries are committed.
func (o *Outbox) FinishCommit() {
	if !o.isCommitted {
		o.isCommitted = true
		o.scheduleAll()
	}
	o.RequestRelease(false)
	o.flushSessions()
}

// HandleMessage processes a Subscribe, Progress or Unsubscribe message.
func (o *Outbox) HandleMessage(from ident.Member, envelope *proxypb.Envelope) {
	switch body := envelope.Body.(type) {
	case *proxypb.Envelope_Subscribe:
		o.handleSubscribe(from, body.Subscribe)
	case *proxypb.Envelope_Progress:
		if session := o.findSession(from, body.Progress.Subscription); session != nil {
			session.handleProgress(body.Progress)
		}
	case *proxypb.Envelope_Unsubscribe:
		if session := o.findSession(from, body.Unsubscribe.Subscription); session != nil {
			o.removeSession(session)
		}
	}
}

// ProbeNode checks at once whether the subscribers on a node that is reachable again have missed a delivery.
func (o *Outbox) ProbeNode(name string) {
	for _, session := range o.sessions {
		if session.subscriber.Name == name && session.probeAlarm.IsPending() {
			session.resume()
			session.needsProgress = true
			o.scheduleSession(session)
		}
	}
}

// StopTaskEdges ends the deliveries to other tasks for the rest of this epoch.
func (o *Outbox) StopTaskEdges() { o.areTaskEdgesStopped = true }

// Close ends all sessions. Subscribers continue when they learn of the task's next owner.
func (o *Outbox) Close() {
	o.flushAlarm.Stop()
	for _, session := range o.sessions {
		session.close()
	}
}

func (o *Outbox) handleSubscribe(from ident.Member, subscribe *proxypb.Subscribe) {
	progress := subscribe.Progress
	if progress == nil {
		return
	}
	session := o.findSession(from, progress.Subscription)
	if session != nil && session.generation > progress.Generation {
		return
	}
	if session != nil && session.generation < progress.Generation {
		o.removeSession(session)
		session = nil
	}
	if session == nil {
		session = newSession(o, from, subscribe)
		o.sessions = append(o.sessions, session)
		session.edge.sessions = append(session.edge.sessions, session)
	}
	session.needsConfirmation = true
	session.handleProgress(progress)
}

func (o *Outbox) getEdge(id steplog.Edge) *outgoingEdge {
	edge := o.edges[id]
	if edge == nil {
		edge = &outgoingEdge{id: id}
		o.edges[id] = edge
	}
	return edge
}

func (o *Outbox) findSession(subscriber ident.Member, id uint64) *session {
	for _, session := range o.sessions {
		if session.id == id && session.subscriber == subscriber {
			return session
		}
	}
	return nil
}

func (o *Outbox) removeSession(removed *session) {
	removed.close()
	isRemoved := func(other *session) bool { return other == removed }
	o.sessions = slices.DeleteFunc(o.sessions, isRemoved)
	removed.edge.sessions = slices.DeleteFunc(removed.edge.sessions, isRemoved)
}

// removeReplacedSessions ends the sessions of the previous owners of the task that reads edge.
func (o *Outbox) removeReplacedSessions(edge *outgoingEdge, consumerEpoch uint64) {
	for _, session := range slices.Clone(edge.sessions) {
		if session.consumerEpoch != 0 && session.consumerEpoch < consumerEpoch {
			o.removeSession(session)
		}
	}
}

func (o *Outbox) scheduleAll() {
	for _, session := range o.sessions {
		o.scheduleSession(session)
	}
}

func (o *Outbox) scheduleSession(session *session) { o.scheduleSessionAfter(session, 0) }

func (o *Outbox) scheduleSessionAfter(session *session, delay time.Duration) {
	if session.isClosed {
		return
	}
	if !session.isScheduled {
		session.isScheduled = true
		o.scheduled = append(o.scheduled, session)
	}
	o.flushAlarm.FireWithin(delay)
}

func (o *Outbox) flushSessions() {
	o.flushAlarm.Stop()
	scheduled := o.scheduled
	o.scheduled = nil
	for _, session := range scheduled {
		session.isScheduled = false
		if o.state != nil && !session.isClosed && (!o.areTaskEdgesStopped || session.edge.id.IsClientEdge()) {
			session.advanceDelivery()
		}
	}
}
