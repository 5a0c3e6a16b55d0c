package proxy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// minNoticeBytes is the smallest log for which consumers are asked to release messages without disk pressure.
	minNoticeBytes = 2 << 20
	// noticeInterval is the least time between two such requests of a task that is not blocked.
	noticeInterval = time.Second

	// An edge remembers the position of one message in this many bytes or entries.
	sampleBytes   = 32 << 10
	sampleEntries = 64
)

// outgoingEdge is what an Outbox knows about one edge.
type outgoingEdge struct {
	id       steplog.Edge
	sessions []*session
	// end is the last message that was adopted or has committed.
	end steplog.Position
	// isFinal means that end is the last message of a client edge, forever.
	isFinal bool
	// releasedSequence is the last message that no consumer needs again. After a failover it is 0 until the consumer
	// subscribes, which prevents any further trim.
	releasedSequence uint64
	// retainIndex is a lower bound for the index of the first unreleased message.
	retainIndex uint64
	// samples is sorted. It translates a released sequence number to a lower bound for the index of the next message.
	samples []steplog.Position
}

func (e *outgoingEdge) hasUnreleased() bool { return e.releasedSequence < e.end.Sequence }

// countSamples returns the number of samples up to sequence, inclusive.
func (e *outgoingEdge) countSamples(sequence uint64) int {
	count, _ := slices.BinarySearchFunc(e.samples, sequence+1, func(sample steplog.Position, target uint64) int {
		return cmp.Compare(sample.Sequence, target)
	})
	return count
}

func (e *outgoingEdge) addSample(position steplog.Position) {
	if count := e.countSamples(position.Sequence); count == 0 || e.samples[count-1].Index != position.Index {
		e.samples = slices.Insert(e.samples, count, position)
	}
}

// positionSampler chooses the samples among consecutive messages.
type positionSampler struct {
	lastIndex    uint64
	skippedBytes int
}

func (s *positionSampler) selectsMessage(message steplog.Message) bool {
	isSelected := s.skippedBytes >= sampleBytes || message.Index >= s.lastIndex+sampleEntries
	if isSelected {
		*s = positionSampler{lastIndex: message.Index}
	}
	s.skippedBytes += message.Size()
	return isSelected
}

// FindPosition returns a position for a sequence number of an edge. Its index is the best lower bound that
// the samples and the known positions give.
func (o *Outbox) FindPosition(id steplog.Edge, sequence uint64, known ...steplog.Position) steplog.Position {
	edge := o.getEdge(id)
	position := steplog.Position{Sequence: sequence}
	if sequence >= edge.end.Sequence {
		position.Index = edge.end.Index
	} else if count := edge.countSamples(sequence + 1); count > 0 {
		position.Index = edge.samples[count-1].Index
	}
	for _, other := range known {
		if other.Sequence <= sequence {
			position.Index = max(position.Index, other.Index)
		}
	}
	return position
}

// Release records that the consumers of an edge have durably consumed its messages up to position.
func (o *Outbox) Release(id steplog.Edge, position steplog.Position) {
	edge := o.getEdge(id)
	if position.Sequence <= edge.releasedSequence || position.Sequence > edge.end.Sequence {
		return
	}
	edge.releasedSequence = position.Sequence
	edge.retainIndex = max(edge.retainIndex, o.FindPosition(id, position.Sequence, position).Index)
	edge.samples = edge.samples[max(0, edge.countSamples(position.Sequence)-1):]
	o.trimLog()
}

// ReleaseDeletedConsumers releases the edges of the tasks that no longer exist. They had consumed their end markers.
func (o *Outbox) ReleaseDeletedConsumers() {
	for _, edge := range platform.ListSortedValues(o.edges) {
		if !edge.id.IsClientEdge() && o.proxy.config.Control.State().IsTaskDeleted(edge.id.Consumer(o.task.Pipeline())) {
			o.Release(edge.id, edge.end)
		}
	}
}

// HasUnreleasedTaskEdge reports whether a consuming task may still need a committed message.
func (o *Outbox) HasUnreleasedTaskEdge() bool {
	for _, edge := range o.edges {
		if !edge.id.IsClientEdge() && edge.hasUnreleased() {
			return true
		}
	}
	return false
}

// EndClientEdges tells the subscribers to results and dead letters that the committed ones are the last.
func (o *Outbox) EndClientEdges() {
	for _, id := range []steplog.Edge{steplog.ResultEdge, steplog.DeadLetterEdge} {
		if edge := o.getEdge(id); !edge.isFinal {
			edge.isFinal = true
			for _, session := range edge.sessions {
				session.needsConfirmation = true
				o.scheduleSession(session)
			}
		}
	}
}

// SetCheckpointIndex records that the checkpoint which starts at index has committed.
func (o *Outbox) SetCheckpointIndex(index uint64) {
	o.checkpointIndex = index
	o.trimLog()
}

// SuspendTrim keeps all entries of the log while isSuspended.
func (o *Outbox) SuspendTrim(isSuspended bool) {
	o.isTrimSuspended = isSuspended
	o.trimLog()
}

// NeedsCheckpointToTrim reports whether the task's own checkpoint, and no consumer, limits the trim of its log.
func (o *Outbox) NeedsCheckpointToTrim() bool { return o.FindRetainIndex() > max(1, o.checkpointIndex) }

// IsTrimmedToCheckpoint reports whether no consumer retains an entry before the last committed checkpoint.
func (o *Outbox) IsTrimmedToCheckpoint() bool { return o.log.FirstIndex() >= o.checkpointIndex }

// RequestRelease tells the consuming tasks that prevent a trim how much they retain, so that they can weigh it against
// the cost of a checkpoint. Without it, a partition that rarely receives a message would retain the whole log.
// isBlocked means that the task has stopped for lack of disk space.
func (o *Outbox) RequestRelease(isBlocked bool) {
	now := o.proxy.env.Clock.Now()
	if !isBlocked && now < o.nextNoticeTime {
		return
	}
	o.nextNoticeTime = now + noticeInterval
	retention := &proxypb.Retention{RetainedBytes: o.log.RetainedBytes()}
	switch {
	case isBlocked:
		retention.Pressure = proxypb.Pressure_PRESSURE_BLOCKED
	case o.log.IsDiskPressured():
		retention.Pressure = proxypb.Pressure_PRESSURE_FILLING
	case retention.RetainedBytes < minNoticeBytes:
		return
	}

	middleIndex := (o.log.FirstIndex() + o.log.CommitIndex()) / 2
	for _, session := range o.sessions {
		// A standby is asked too: it may have become the owner, and its only message that said so may be lost.
		if !session.edge.id.IsClientEdge() && session.edge.hasUnreleased() && (isBlocked || session.edge.retainIndex <= middleIndex) {
			session.retention, session.needsProgress = retention, true
			o.scheduleSession(session)
		}
	}
}

// GetConsumerIntervalBytes returns the longest checkpoint interval that a consuming task has reported.
func (o *Outbox) GetConsumerIntervalBytes() int64 { return o.consumerIntervalBytes }

// FindSlowestEdge returns the edge that retains the oldest entry, if any edge has an unreleased message.
func (o *Outbox) FindSlowestEdge() (id steplog.Edge, found bool) {
	var slowest *outgoingEdge
	for _, edge := range o.edges {
		if !edge.hasUnreleased() {
			continue
		}
		if slowest == nil || cmp.Or(cmp.Compare(edge.retainIndex, slowest.retainIndex), cmp.Compare(edge.id, slowest.id)) < 0 {
			slowest = edge
		}
	}
	if slowest == nil {
		return 0, false
	}
	return slowest.id, true
}

// FindRetainIndex returns the first index that a consumer may still need.
func (o *Outbox) FindRetainIndex() uint64 {
	if id, found := o.FindSlowestEdge(); found {
		return o.edges[id].retainIndex
	}
	return math.MaxUint64
}

func (o *Outbox) trimLog() {
	if index := min(o.checkpointIndex, o.FindRetainIndex()); index > o.log.FirstIndex() && !o.isTrimSuspended {
		o.log.Trim(index)
	}
}
