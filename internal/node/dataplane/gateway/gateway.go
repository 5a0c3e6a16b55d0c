// Package gateway gives any node access to any task: it publishes messages, reads results and moves cursors. It
// follows tasks to their new owners and repeats lost requests, so a failover costs its callers only time.
//
// Callbacks run on the event loop, never from within the call that registered them, and not after a cancellation.
package gateway

import (
	"maps"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxQueuedBytes bounds the publishes of all callers. One call may exceed it.
	maxQueuedBytes = 64 << 20
	// reservedPipelineBytes is what each pipeline may queue although others have used up maxQueuedBytes.
	reservedPipelineBytes = 1 << 20
	// maxNameBytes bounds the name of a producer or consumer, which every checkpoint repeats.
	maxNameBytes = 256
)

// Detector is the part of the failure detector that a Gateway uses.
type Detector interface {
	Health(name string) detector.Health
}

// Replicas is the part of the log service that a Gateway uses.
type Replicas interface {
	steplog.Replicas
	IsKnownReplica(task ident.TaskID, name string) bool
	ExpectsTakeover(task ident.TaskID, ownerHealth detector.Health) bool
}

// Gateway is one node's access to all tasks.
type Gateway struct {
	// OnPublish, if not nil, receives the size and Batch.ClientCell of each accepted publish.
	OnPublish func(task ident.TaskID, clientCell string, byteCount int)

	env         platform.Env
	control     proxy.Control
	detector    Detector
	logs        Replicas
	proxy       *proxy.Proxy
	queues      map[ident.TaskID][]*requestQueue
	producers   map[producerKey]*requestQueue
	sent        map[uint64]*request
	queuedBytes int

	pipelineBytes     map[ident.PipelineID]int
	retainedTransfers map[transferKey]*resultTransfer
}

// New returns the Gateway of this node.
func New(env platform.Env, control proxy.Control, detector Detector, logs Replicas) *Gateway {
	g := &Gateway{
		env:       env,
		control:   control,
		detector:  detector,
		logs:      logs,
		queues:    map[ident.TaskID][]*requestQueue{},
		producers: map[producerKey]*requestQueue{},
		sent:      map[uint64]*request{},

		pipelineBytes:     map[ident.PipelineID]int{},
		retainedTransfers: map[transferKey]*resultTransfer{},
	}
	g.proxy = proxy.New(env, proxy.Config{
		Control:   control,
		Replicas:  logs,
		Service:   platform.ServiceGateway,
		OnMessage: g.handleMessage,
		OnMove:    g.handleMove,

		ListAddressedTasks: func() []ident.TaskID { return slices.Collect(maps.Keys(g.queues)) },
	})
	return g
}

// SelectConsumerNodes returns the nodes whose gateways consumers of task should use. Either may be "". The standby is
// preferred while it has a replica: it reads results from there, and it is the owner after a failover. Only a second
// standby that is nearer to clientCell, which may be "", precedes it.
func (g *Gateway) SelectConsumerNodes(task ident.TaskID, clientCell string) (preferred, fallback string) {
	record, found := g.control.State().Task(task)
	if !found {
		return "", ""
	}
	if g.isSecondStandbyNearer(record, clientCell) {
		return record.SecondStandby, record.Standby
	}
	// A degraded standby may be too far behind to learn that it has been replaced.
	return g.orderNodes(record, g.logs.IsKnownReplica(task, record.Standby) && !g.control.State().IsDegraded(record.Standby))
}

func (g *Gateway) orderNodes(record *controlstate.Task, prefersStandby bool) (preferred, fallback string) {
	if record.Standby == "" || g.detector.Health(record.Standby) == detector.Failed {
		return record.Owner.Name, ""
	}
	if prefersStandby || g.logs.ExpectsTakeover(record.ID, g.detector.Health(record.Owner.Name)) {
		return record.Standby, record.Owner.Name
	}
	return record.Owner.Name, record.Standby
}

// SelectProducerNodes returns the nodes whose gateways producers of task should use. Either may be "". The owner is
// preferred, because any other node forwards each payload. Once a takeover is expected it is the standby, so
// that the unacknowledged messages arrive there before the assignment does.
func (g *Gateway) SelectProducerNodes(task ident.TaskID) (preferred, fallback string) {
	record, found := g.control.State().Task(task)
	if !found {
		return "", ""
	}
	return g.orderNodes(record, false)
}

// sendRequest sends a request whose order among others does not matter.
func (g *Gateway) sendRequest(task ident.TaskID, content *proxypb.Request, done func(*proxypb.Reply, error)) (cancel func()) {
	queue := g.newRequestQueue(task, "")
	queued := queue.add(content, done)
	queue.advanceRequests()
	return queued.cancel
}

// failLater passes err to done as an event of its own.
func (g *Gateway) failLater(err error, done func(error)) (cancel func()) {
	return g.env.Clock.AfterFunc(0, func() { done(err) }).Stop
}

func (g *Gateway) handleMessage(_ ident.Member, envelope *proxypb.Envelope) {
	if reply := envelope.GetReply(); reply != nil && g.sent[reply.Id] != nil {
		answered := g.sent[reply.Id]
		answered.queue.handleReply(answered, reply)
	}
}

func (g *Gateway) handleMove(task ident.TaskID) {
	for _, queue := range slices.Clone(g.queues[task]) {
		queue.advanceRequests()
	}
}

func checkName(parameter, name string) error {
	if name == "" || len(name) > maxNameBytes {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, expected 1 to %d", parameter, len(name), maxNameBytes)
	}
	return nil
}
