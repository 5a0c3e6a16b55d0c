package replog

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxUrgentBatchBytes keeps a batch within one packet, so that the loss of another packet cannot delay it.
	maxUrgentBatchBytes = 900
	// maxBatchBytes bounds a batch of several messages. A batch is delivered only when it is complete, so a long one would
	// keep the receiver from storing or forwarding its first writes while the others are on the link.
	maxBatchBytes = 32 << 10
	// messageFramingBytes bounds what a batch adds to the size of each message.
	messageFramingBytes = 4
)

// outbox combines the messages of one loop iteration into one batch per receiver, class and flow. It is empty between
// iterations.
type outbox struct {
	env        platform.Env
	state      *controlstate.State
	flushAlarm *platform.Alarm
	isFlushing bool
	newBatch   func([]*replogpb.Message) *replogpb.Batch
	// batches is in order of first use, and positions indexes it.
	batches   []pendingBatch
	positions map[route]int
}

type route struct {
	to    string
	class platform.Class
	flow  ident.Flow
}

type pendingBatch struct {
	route     route
	messages  []*replogpb.Message
	byteCount int
}

func newOutbox(env platform.Env, state *controlstate.State, flushAlarm *platform.Alarm, newBatch func([]*replogpb.Message) *replogpb.Batch) *outbox {
	return &outbox{env: env, state: state, flushAlarm: flushAlarm, newBatch: newBatch, positions: map[route]int{}}
}

// queueMessage queues message, which is encoded at the latest by finishFlush.
func (o *outbox) queueMessage(to string, class platform.Class, message *replogpb.Message) {
	limit := maxBatchBytes
	if class == platform.ClassUrgent {
		limit = maxUrgentBatchBytes
	}
	batch, byteCount := o.getBatch(route{to, class, o.selectFlow(class, message)}), message.SizeVT()+messageFramingBytes
	if last := len(batch.messages) - 1; last >= 0 && supersedesReply(message, batch.messages[last]) {
		batch.byteCount -= batch.messages[last].SizeVT() + messageFramingBytes
		batch.messages = batch.messages[:last]
	}
	// A batch arrives as a whole, so a large reply to a read would delay the messages before it.
	if len(batch.messages) > 0 && (batch.byteCount+byteCount > limit || message.GetReadReply() != nil) {
		o.transmitBatch(batch)
	}
	batch.messages = append(batch.messages, message)
	batch.byteCount += byteCount
}

// selectFlow gives entries the flow of their log, and empty writes too, which must not overtake them. The replies of all logs
// share a batch.
func (o *outbox) selectFlow(class platform.Class, message *replogpb.Message) ident.Flow {
	if class == platform.ClassUrgent || message.GetWrite() == nil && message.GetReadReply() == nil {
		return ident.Flow{}
	}
	return o.state.GetFlow(ident.TaskID(message.Task))
}

// supersedesReply reports whether later tells an owner all that earlier does. One fsync often completes several writes.
func supersedesReply(later, earlier *replogpb.Message) bool {
	a, b := later.GetWriteReply(), earlier.GetWriteReply()
	return a != nil && b != nil && later.Task == earlier.Task && later.Epoch == earlier.Epoch && a.Counter == b.Counter &&
		!b.IsRefused && (a.RepairWindowBytes > 0 || b.RepairWindowBytes == 0)
}

// sendUsage makes sure that the named node gets a batch, and with it this node's disk usage.
func (o *outbox) sendUsage(to string) { o.getBatch(route{to: to, class: platform.ClassData}) }

func (o *outbox) getBatch(key route) *pendingBatch {
	position, found := o.positions[key]
	if !found {
		position = len(o.batches)
		o.positions[key] = position
		o.batches = append(o.batches, pendingBatch{route: key})
		if !o.isFlushing {
			o.flushAlarm.FireWithin(0)
		}
	}
	return &o.batches[position]
}

// startFlush announces that finishFlush follows in this iteration, so that send need not request another.
func (o *outbox) startFlush() { o.isFlushing = true }

func (o *outbox) finishFlush() {
	for position := range o.batches {
		o.transmitBatch(&o.batches[position])
	}
	o.batches, o.isFlushing = o.batches[:0], false
	clear(o.positions)
}

func (o *outbox) transmitBatch(batch *pendingBatch) {
	o.env.Network.SendOnFlow(batch.route.to, platform.ServiceLog, batch.route.class, batch.route.flow, o.newBatch(batch.messages))
	batch.messages, batch.byteCount = nil, 0
}
