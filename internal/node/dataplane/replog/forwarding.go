package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// minForwardingExcessBytes is by how much the uncommitted bytes of an owner's node must exceed those of a follower's, before
// that follower forwards its writes. On the field radio, that queue takes longer than the additional hop.
const minForwardingExcessBytes = 96 << 10

// fieldRoundTripTime is that of the field radio under load. A longer path holds more uncommitted bytes without any queue.
const fieldRoundTripTime = 60 * time.Millisecond

// maxForwarderBytes is the most that a forwarder's node may have uncommitted. A node with more is saturated itself, and
// the bytes of two saturated nodes on a fast link differ at random by far more than minForwardingExcessBytes.
const maxForwarderBytes = 2 * flowcontrol.NodeWindowBytes

// chooseForwarder returns the follower that should pass new entries on to the other one, and that other one. It returns
// nil if the owner should send to both, which is one hop shorter and takes twice as much of its uplink.
//
// A forwarded write is equivalent to one that the network has delayed, so the choice never affects safety.
func (l *Log) chooseForwarder() (forwarder, target *follower) {
	link := l.service.measureLink()
	isLoaded := link.Outbound != platform.LinkLoad{}
	minExcessBytes := flowcontrol.ScaleToLink[int64](minForwardingExcessBytes, link.MaxBytesPerSecond)
	if l.countCompetingBytes() < minExcessBytes && !isLoaded || l.phase != phaseOpen {
		return nil, nil
	}
	if !link.Outbound.IsFull {
		minExcessBytes = max(minExcessBytes, minExcessBytes*int64(l.env.Network.RoundTripTime(""))/int64(fieldRoundTripTime))
	}
	forwarder, target = l.followers[0], l.followers[1]
	if l.rateForwarder(target, minExcessBytes) <= l.rateForwarder(forwarder, minExcessBytes) {
		forwarder, target = target, forwarder
	}
	l.lastForwarder = forwarder
	reported := l.peers.get(forwarder.member.Name)
	if isLoaded && !reported.isUplinkFull {
		minExcessBytes = 0
	}
	if l.service.uncommittedBytes-reported.uncommittedBytes < minExcessBytes ||
		reported.uncommittedBytes > flowcontrol.ScaleToLink[int64](maxForwarderBytes, link.MaxBytesPerSecond) ||
		!l.allowsForwarding(forwarder) || !l.allowsForwarding(target) {
		return nil, nil
	}
	return forwarder, target
}

// rateForwarder returns the load of the uplink of f, in uncommitted bytes. The last forwarder has an advantage of marginBytes,
// because a change leaves one path idle, and starts the congestion window of another.
func (l *Log) rateForwarder(f *follower, marginBytes int64) int64 {
	reported := l.peers.get(f.member.Name)
	byteCount := reported.uncommittedBytes
	if f == l.lastForwarder {
		byteCount -= marginBytes
	}
	if reported.isUplinkFull {
		byteCount += 2 * marginBytes
	}
	return byteCount
}

// ChooseDeliverer returns the follower that should send committed outputs to their readers, or "" if this node should. That is
// the end of the chain, whose uplink the log does not use, while this node's own is full.
func (l *Log) ChooseDeliverer() string {
	if l.service.measureLink().Outbound == (platform.LinkLoad{}) {
		return ""
	}
	if _, target := l.chooseForwarder(); target != nil && !l.peers.get(target.member.Name).isUplinkFull {
		return target.member.Name
	}
	return ""
}

// allowsForwarding is false while f is part of a recovery, and after writes to it were lost: the link between the
// followers may be the cause.
func (l *Log) allowsForwarding(f *follower) bool {
	return f.hasAnswered && f.urgentBytes == 0 && f.stall.attemptCount == 0 &&
		f.sentNotice.manifestCounter == l.layout.Version.Counter &&
		l.env.Clock.Now()-f.lossTime >= observationLifetime &&
		l.detector.Health(f.member.Name) == detector.Alive
}

// sendChainedTail sends new entries to forwarder alone. A write can be passed on only if target needs it next, so the
// follower that is ahead waits for the other. The window of target bounds what the forwarder has to queue.
func (l *Log) sendChainedTail(forwarder, target *follower) {
	findNext := func(f *follower) uint64 { return l.layout.FindMissing(f.sent, l.commitIndex+1) }
	alignTarget := func() (isAligned bool) {
		lastIndex := min(l.lastIndex, findNext(forwarder)-1)
		target.isWaitingForDisk = l.sendEntries(target, nil, platform.ClassData, l.commitIndex+1, lastIndex, l.countTailBudget(target))
		return findNext(target) >= findNext(forwarder)
	}
	if !alignTarget() {
		return
	}
	budgetBytes := l.countTailBudget(forwarder)
	if findNext(target) == findNext(forwarder) {
		budgetBytes = min(budgetBytes, l.countTailBudget(target))
	}
	forwarder.isWaitingForDisk = l.sendEntries(forwarder, target, platform.ClassData, l.commitIndex+1, l.lastIndex, budgetBytes)
	alignTarget() // A write may have straddled the position of target, or its disk may be full.
}

// hasOversizedWrite reports whether f has yet to acknowledge an entry that exceeds maxWriteBytes, on a slow link. Passing that on
// delays the replies of f for seconds, so the other follower should not wait for the chain. f may be nil.
func (l *Log) hasOversizedWrite(f *follower) bool {
	maxBytes := max(2*maxWriteBytes, flowcontrol.ScaleToLink(2*MaxEntryBytes, l.service.measureLinkRate()))
	return f != nil && slices.ContainsFunc(f.tail.writes, func(write sentWrite) bool { return write.byteCount > maxBytes })
}

// canForward reports whether extent is what target must be sent next, and fits on its disk.
func (l *Log) canForward(target *follower, extent manifest.Extent, byteCount int) bool {
	return l.layout.FindMissing(target.sent, l.commitIndex+1) == extent.First &&
		l.disks.admitsWrite(target, platform.ClassData, target.tail.byteCount+byteCount)
}

func (l *Log) recordForwardedWrite(target *follower, write sentWrite) {
	target.recordNotice(l.buildNotice(), l.committedBytes)
	target.recordEntries(&target.tail, write, l.env.Clock.Now())
	target.lastForwardedIndex, target.isPollOvertaken = write.extent.Last, target.pollCounter != 0
}

// discardOvertakenPoll precedes a reply of f. A forwarded write or a repair has the counter of the last poll, but may arrive
// before that and before the direct writes that the network still holds. Its reply must not show them as lost.
func (l *Log) discardOvertakenPoll(f *follower, reply *replogpb.WriteReply) {
	mayBeEarly := f.isPollOvertaken || reply.RepairWindowBytes > 0
	if mayBeEarly && f.pollCounter != 0 && reply.Counter >= f.pollCounter && l.env.Network.MeasureDelivery(f.member.Name).IsHolding(platform.ClassData) {
		f.pollCounter = 0
	}
	f.isPollOvertaken = f.isPollOvertaken && reply.Counter < f.pollCounter
}

// rewindForwardedWrites treats the forwarded writes in flight as lost, because their forwarder may have left or lost them.
func (l *Log) rewindForwardedWrites() {
	for _, f := range l.followers {
		if f.lastForwardedIndex > l.findEnd(f.held) {
			f.rewindTail()
		}
	}
}

// forwardWrite passes write on to the other follower, which replies to the owner.
func (s *server) forwardWrite(origin request, write *replogpb.Write) {
	forwarded := &replogpb.Write{
		Owner:         origin.from,
		Ballot:        write.Ballot,
		Counter:       write.Counter,
		Incarnation:   write.ForwardTo.Incarnation,
		Class:         write.Class,
		Entries:       write.Entries,
		CommitIndex:   write.CommitIndex,
		FirstIndex:    write.FirstIndex,
		BacklogWeight: write.BacklogWeight,
	}
	message := &replogpb.Message{Task: uint64(origin.task), Epoch: origin.epoch, Body: &replogpb.Message_Write{Write: forwarded}}
	s.outbox.queueMessage(write.ForwardTo.Name, platform.ClassData, message)
}
