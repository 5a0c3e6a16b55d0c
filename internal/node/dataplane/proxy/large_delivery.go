package proxy

import (
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// A feed queues a large message without its payload. Its session holds at most one fragment of that, and none if the
// subscriber's node is a replica, so the sender's memory depends neither on the payload's size nor on its readers.

// hasRanges reports whether subscribers accept references to ranges, and use the size of a payload.
func (s *session) hasRanges() bool { return s.outbox.proxy.config.Control.State().HasProtocol4() }

// applyResumeOffset runs before each part. It continues the message of which the subscriber has a prefix.
func (s *session) applyResumeOffset(message steplog.Message) {
	isAhead := uint64(s.payloadOffset) < s.resumeOffset && s.resumeOffset < uint64(message.CountPayloadBytes())
	if isAhead && message.Sequence == s.feed.after.Sequence+1 && s.hasRanges() {
		s.payloadOffset, s.loadedRange = int(s.resumeOffset), nil
	}
}

// canSendRangeReference reports whether the subscriber's node stores the next range of message.
func (s *session) canSendRangeReference(message steplog.Message) bool {
	return message.Stored != nil && s.hasRanges() && message.Index > s.payloadIndex &&
		s.outbox.log.HasReplica(s.subscriber.Name, message.Stored.Locate(s.payloadOffset).Index)
}

// loadRange reports whether the next bytes of message are in memory. If not, the session is scheduled when they are.
func (s *session) loadRange(message steplog.Message) (isLoaded bool) {
	if message.Stored == nil || len(s.loadedRange) > 0 {
		return true
	}
	if f := s.feed; !f.isReading && f.err == nil {
		offset, located := s.payloadOffset, message.Stored.Locate(s.payloadOffset)
		f.isReading = true
		s.outbox.log.Read(located.Index, 1, func(entries []replog.Entry) {
			switch f.isReading = false; {
			case len(f.queue) == 0 || f.queue[0].Position != message.Position || s.payloadOffset != offset:
				// The read had to fetch the entry, and the session has sent references meanwhile.
			case len(entries) > 0 && entries[0].Index == located.Index:
				s.loadedRange, f.err = located.Extract(entries[0].Data)
			default:
				s.payloadOffset, s.resumeOffset = 0, 0
				f.discardTrimmedQueue()
			}
			f.onRead()
		})
	}
	return len(s.loadedRange) > 0
}

// fillRange adds the next bytes of message, or a reference to them, to part. It returns their size.
func (s *session) fillRange(part *proxypb.Part, message steplog.Message) (byteCount int) {
	switch {
	case message.Stored == nil:
		part.Payload = message.Payload[s.payloadOffset:min(len(message.Payload), s.payloadOffset+deliveryBytes)]
	case len(s.loadedRange) > 0:
		part.Payload = s.loadedRange[:min(len(s.loadedRange), int(s.computeDeliveryBytes()))]
		if s.loadedRange = s.loadedRange[len(part.Payload):]; len(s.loadedRange) == 0 {
			s.loadedRange = nil
		}
	default:
		located := message.Stored.Locate(s.payloadOffset)
		part.Range = &proxypb.FragmentRange{Index: located.Index, Offset: uint32(located.Offset), Size: uint32(located.Size)}
		return located.Size
	}
	return len(part.Payload)
}

// discardTrimmedQueue follows the trim of the first queued message. The next read of the log reports the gap.
func (f *feed) discardTrimmedQueue() {
	f.sequence, f.nextIndex = f.queue[0].Sequence-1, f.queue[0].Index
	f.queue, f.queuedBytes, f.unconfirmed = nil, 0, nil
	f.decoder.Reset()
}
