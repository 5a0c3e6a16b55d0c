package proxy

import (
	"maps"
	"math"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

const (
	// InboxBytes is the credit that the edges of one task share.
	InboxBytes = 2 << 20
	// minWindowBytes is the least credit of an edge, however many there are.
	minWindowBytes = 16 << 10
)

// Inbox buffers the messages from all upstream tasks of one task. A standby opens it to prefetch, and hands it to
// the task when it is assigned, with its subscriptions and their messages.
type Inbox struct {
	proxy       *Proxy
	consumer    ident.TaskID
	epoch       uint64
	windowBytes int
	onChange    func()

	// layout is the one from which inputs was derived.
	layout *controlstatepb.Layout
	// start holds the positions of the last Seek, or is nil before the first.
	start      steplog.InputPositions
	inputs     []*input
	byUpstream map[ident.TaskID]*input
	// ready holds every input that has a message, in the order of their turns.
	ready []*input
	large *largeAdmission
}

// input is the receiving end of one edge.
type input struct {
	upstream     ident.TaskID
	idPrefix     steplog.MessageIDPrefix
	subscription *Subscription
	// position precedes the first message of buffer.
	position steplog.Position
	buffer   messageBuffer
	released steplog.Position
	// retention is the upstream's last request for a release.
	retention *proxypb.Retention
	// hasGap means that a trim moved position, so that the buffer does not continue what the task has consumed.
	hasGap              bool
	refusal             error
	isReady, isReadable bool
	clockOffset         time.Duration
}

// Input is a message with its origin.
type Input struct {
	steplog.Message
	Upstream ident.TaskID
	ID       string
	// ClockOffset converts the origin in Metadata to this node's monotonic time. The result is never too early.
	ClockOffset time.Duration
}

// NewInbox returns the Inbox of consumer. It receives nothing before the first Seek.
func (p *Proxy) NewInbox(consumer ident.TaskID) *Inbox {
	b := &Inbox{proxy: p, consumer: consumer, onChange: func() {}, large: newLargeAdmission(p.env)}
	b.FollowLayout()
	return b
}

// FollowLayout adds the upstream tasks that updates have connected to the task, and removes the deleted ones. A closed
// edge keeps its subscription, which carries the release of its last messages.
func (b *Inbox) FollowLayout() {
	pipeline, found := b.proxy.config.Control.State().Pipeline(b.consumer.Pipeline())
	if !found || b.byUpstream != nil && pipeline.Layout == b.layout {
		return
	}
	upstreams := pipeline.GetGraph().ListSenders(b.consumer.StageIndex())
	previous, known := b.inputs, b.byUpstream
	b.layout, b.inputs, b.byUpstream = pipeline.Layout, nil, make(map[ident.TaskID]*input, len(upstreams))
	b.windowBytes = max(minWindowBytes, InboxBytes/max(2, len(upstreams)))
	for _, upstream := range upstreams {
		in := known[upstream]
		if in == nil {
			in = &input{upstream: upstream, idPrefix: steplog.NewMessageIDPrefix(upstream, steplog.EdgeTo(b.consumer))}
			if b.start != nil {
				b.seekInput(in)
			}
		}
		b.inputs, b.byUpstream[upstream] = append(b.inputs, in), in
	}
	for _, in := range previous {
		if b.byUpstream[in.upstream] == nil {
			in.close()
		}
	}
	b.large.admitMessages()
}

// SetReadable restricts TakeAny to the given upstream tasks, which must be sorted. The others fill their buffers.
func (b *Inbox) SetReadable(upstreams []ident.TaskID) {
	for _, in := range b.inputs {
		_, in.isReadable = slices.BinarySearch(upstreams, in.upstream)
		b.markReady(in)
	}
	b.large.admitMessages()
}

// Acquire makes the Inbox that of the task's owner in epoch. onChange runs after each delivery.
func (b *Inbox) Acquire(epoch uint64, onChange func()) {
	b.epoch, b.onChange = epoch, onChange
	for _, in := range b.inputs {
		if in.subscription != nil {
			in.subscription.config.ConsumerEpoch = epoch
			in.subscription.sendProgress() // Stops the deliveries to the previous owner.
		}
	}
}

// Watch sets the function that runs after each delivery, until Acquire.
func (b *Inbox) Watch(onChange func()) { b.onChange = onChange }

// HasUpstream reports whether the task reads other tasks.
func (b *Inbox) HasUpstream() bool { return len(b.inputs) > 0 }

// Seek makes the message after each position the next one of its upstream task. It keeps what is buffered, if it can.
func (b *Inbox) Seek(positions steplog.InputPositions) {
	b.start = steplog.InputPositions{}
	maps.Copy(b.start, positions)
	for _, in := range b.inputs {
		b.seekInput(in)
	}
	b.large.admitMessages()
}

func (b *Inbox) seekInput(in *input) {
	target := b.start[in.upstream]
	if !in.skipTo(target) {
		b.resubscribe(in, target)
	}
	in.position, in.hasGap = target, false
	b.markReady(in)
}

// resubscribe discards the buffer of in, and requests the messages after position.
func (b *Inbox) resubscribe(in *input, position steplog.Position) {
	in.close()
	in.refusal = nil
	in.subscription = b.proxy.Subscribe(SubscriptionConfig{
		Task:           in.upstream,
		Edge:           steplog.EdgeTo(b.consumer),
		After:          position,
		WindowBytes:    b.windowBytes,
		ConsumerEpoch:  b.epoch,
		Released:       in.released,
		needsAdmission: true,
		Receive:        func(batch Batch) { b.receiveBatch(in, batch) },
	})
}

// TakeFrom removes the next message of one upstream task.
func (b *Inbox) TakeFrom(upstream ident.TaskID) (Input, bool) {
	defer b.large.admitMessages()
	in := b.byUpstream[upstream]
	if b.large.awaited = nil; in == nil || in.hasGap || in.buffer.length() == 0 {
		b.large.awaited = in
		return Input{}, false
	}
	message, byteCount := in.buffer.pop(1)
	in.position = message.Position
	in.subscription.GrantCredit(byteCount)
	return Input{Message: message, Upstream: upstream, ID: in.idPrefix.FormatID(message.Sequence, message.Epoch), ClockOffset: in.clockOffset}, true
}

// IsExhausted reports whether every message that an upstream task is known to have committed was taken.
func (b *Inbox) IsExhausted(upstream ident.TaskID) bool {
	in := b.byUpstream[upstream]
	return in != nil && in.subscription != nil && in.subscription.isEndKnown && in.position.Sequence == in.subscription.EndSequence()
}

// TakeAny removes the next message of a readable upstream task. Upstream tasks that have one take turns.
func (b *Inbox) TakeAny() (Input, bool) {
	for len(b.ready) > 0 {
		in := b.ready[0]
		b.ready, in.isReady = b.ready[1:], false
		if !in.isReadable {
			continue
		}
		if next, found := b.TakeFrom(in.upstream); found {
			b.markReady(in)
			return next, true
		}
	}
	return Input{}, false
}

// Release lets upstream tasks trim the messages up to positions. Unless isUrgent, it sends no message of its own,
// and reaches them with the next credit or acknowledgement.
func (b *Inbox) Release(positions steplog.InputPositions, isUrgent bool) {
	for _, in := range b.inputs {
		position := positions[in.upstream]
		if position.Sequence <= in.released.Sequence {
			continue
		}
		in.released, in.retention = position, nil
		if in.subscription != nil {
			in.subscription.config.Released = position
			if isUrgent {
				in.subscription.sendProgress()
			}
		}
	}
}

// SetCheckpointInterval tells upstream tasks, with the next release, how much the task prefers to read between two.
func (b *Inbox) SetCheckpointInterval(byteCount int64) {
	for _, in := range b.inputs {
		if in.subscription != nil {
			in.subscription.config.CheckpointIntervalBytes = uint32(min(byteCount, math.MaxUint32))
		}
	}
}

// ReleaseDemand summarizes the upstream tasks that wait for the release of messages that were taken.
type ReleaseDemand struct {
	// IsDiskFilling means that a disk of one of them is filling.
	IsDiskFilling bool
	// IsBlocked means that one of them has stopped, and has no further message for this task.
	IsBlocked bool
	// RetainedBytes is the largest log among those that have no further message for this task.
	RetainedBytes int64
}

// GetReleaseDemand returns what upstream tasks would gain from a checkpoint now.
func (b *Inbox) GetReleaseDemand() ReleaseDemand {
	var demand ReleaseDemand
	for _, in := range b.inputs {
		if in.retention == nil || in.position.Sequence <= in.released.Sequence {
			continue
		}
		demand.IsDiskFilling = demand.IsDiskFilling || in.retention.Pressure != proxypb.Pressure_PRESSURE_UNSPECIFIED
		if b.IsExhausted(in.upstream) {
			demand.IsBlocked = demand.IsBlocked || in.retention.Pressure == proxypb.Pressure_PRESSURE_BLOCKED
			demand.RetainedBytes = max(demand.RetainedBytes, in.retention.RetainedBytes)
		}
	}
	return demand
}

// CountBacklog returns the number of committed messages that are known and have not been taken.
func (b *Inbox) CountBacklog() uint64 {
	var count uint64
	for _, in := range b.inputs {
		if in.subscription != nil {
			count += in.subscription.EndSequence() - in.position.Sequence
		}
	}
	return count
}

// CountTakenAfter returns the number of messages that follow positions, and have been taken.
func (b *Inbox) CountTakenAfter(positions steplog.InputPositions) uint64 {
	var count uint64
	for _, in := range b.inputs {
		count += in.position.Sequence - min(in.position.Sequence, positions[in.upstream].Sequence)
	}
	return count
}

// IsReceiving reports whether an upstream task has yet to answer, or to send committed messages for which it has credit.
func (b *Inbox) IsReceiving() bool {
	return slices.ContainsFunc(b.inputs, func(in *input) bool { return in.subscription != nil && in.subscription.isReceiving() })
}

// Err returns a DataUnavailable error if an upstream log does not hold the next message.
func (b *Inbox) Err() error {
	for _, in := range b.inputs {
		if in.hasGap {
			return errcode.New(errcode.DataUnavailable, "task %s has trimmed the inputs up to sequence %d", in.upstream, in.position.Sequence)
		}
		if in.refusal != nil {
			return in.refusal
		}
	}
	return nil
}

// Close ends all subscriptions.
func (b *Inbox) Close() {
	b.large.alarm.Stop()
	for _, in := range b.inputs {
		in.close()
	}
}

func (b *Inbox) receiveBatch(in *input, batch Batch) {
	in.refusal = batch.Err
	if batch.Clock != 0 {
		in.clockOffset = b.proxy.env.Clock.Now() - batch.Clock
	}
	if batch.Retention != nil {
		in.retention = batch.Retention
	}
	if batch.TrimmedSequence != 0 {
		in.subscription.GrantCredit(in.buffer.clear())
		in.position, in.hasGap = steplog.Position{Sequence: batch.TrimmedSequence}, true
	}
	in.buffer.push(batch.Messages)
	b.markReady(in)
	b.large.followDelivery(in)
	b.onChange()
}

func (b *Inbox) markReady(in *input) {
	if !in.isReady && in.buffer.length() > 0 {
		b.ready, in.isReady = append(b.ready, in), true
	}
}

// skipTo discards buffered messages up to target, and reports whether the buffer then continues target.
func (in *input) skipTo(target steplog.Position) bool {
	if in.subscription == nil || target.Sequence < in.position.Sequence || target.Sequence-in.position.Sequence > in.buffer.length() {
		return false
	}
	if target.Sequence == in.position.Sequence {
		return in.hasGap || in.position == target
	}
	last, byteCount := in.buffer.pop(target.Sequence - in.position.Sequence)
	in.subscription.GrantCredit(byteCount)
	return last.Position == target
}

func (in *input) close() {
	if in.subscription != nil {
		in.subscription.Close()
	}
	in.subscription, in.retention = nil, nil
	in.buffer.clear()
}
