package proxy

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// readBytes is how much of the log a feed reads at a time.
const readBytes = 256 << 10

// feed yields the committed messages of one edge after a position. While it keeps up, it receives them from memory
// as they commit. Otherwise it reads the log, so a slow subscriber uses no more memory than a fast one.
type feed struct {
	outbox *Outbox
	edge   *outgoingEdge
	onRead func()

	// after is the subscriber's last message. Nothing is queued before it is verified to be a message of this log.
	after      steplog.Position
	isVerified bool
	// err means that the log contradicts after, or cannot be decoded.
	err error

	queue       []steplog.Message
	queuedBytes uint64
	// sequence is the last message that was queued.
	sequence uint64
	// lastSequence, if not 0, is the last message that the subscriber needs.
	lastSequence uint64
	// trimmedSequence, if not 0, is the end of a gap that precedes queue.
	trimmedSequence uint64

	nextIndex uint64
	decoder   steplog.Decoder
	// largeRecordIndex is the last record that was found to have a large payload.
	largeRecordIndex uint64
	// unconfirmed holds the decoded messages of a record that a failover may have cut short.
	unconfirmed []steplog.Message
	isReading   bool
	sampler     positionSampler
}

func newFeed(outbox *Outbox, edge *outgoingEdge, after steplog.Position, onRead func()) *feed {
	decoder := steplog.Decoder{MaxPayloadBytes: steplog.LargePayloadBytes}
	return &feed{outbox: outbox, edge: edge, onRead: onRead, after: after, sequence: after.Sequence, nextIndex: after.Index, decoder: decoder}
}

func (f *feed) hasMore() bool { return len(f.queue) > 0 || f.sequence < f.edge.end.Sequence }

// endsWith reports whether the subscriber needs no message after sequence.
func (f *feed) endsWith(sequence uint64) bool {
	return f.lastSequence != 0 && sequence >= f.lastSequence
}

// offerMessage queues a message that has just committed, if it is the next one and credit is left for it.
func (f *feed) offerMessage(message steplog.Message, credit uint64) {
	if !f.isVerified || f.isReading || message.Sequence != f.sequence+1 {
		return
	}
	f.nextIndex, f.unconfirmed = message.Index, nil
	f.decoder.Reset()
	if f.queuedBytes < credit {
		f.push(message)
	}
}

func (f *feed) push(message steplog.Message) {
	if message.Sequence > f.sequence+1 {
		f.trimmedSequence = message.Sequence - 1
	}
	f.queue = append(f.queue, message)
	f.queuedBytes += uint64(message.Size())
	f.sequence = message.Sequence
	if f.sampler.selectsMessage(message) {
		f.edge.addSample(message.Position)
	}
}

func (f *feed) pop() {
	f.queuedBytes -= uint64(f.queue[0].Size())
	f.queue[0] = steplog.Message{}
	f.queue = f.queue[1:]
}

// fillQueue starts a read of the log, if one is needed to verify the position or to use credit.
func (f *feed) fillQueue(credit uint64) {
	if f.isReading || f.err != nil || len(f.queue) > 0 {
		return
	}
	log := f.outbox.log
	needsRead := !f.isVerified && f.verifyWithoutRead()
	if f.isVerified && f.hasMore() {
		if f.edge.id == steplog.DeadLetterEdge && f.fillFromState() {
			return
		}
		if f.edge.end.Index < log.FirstIndex() {
			f.sequence, f.trimmedSequence = f.edge.end.Sequence, f.edge.end.Sequence
			return
		}
		needsRead = credit > 0
	}
	f.nextIndex = max(f.nextIndex, log.FirstIndex())
	if needsRead && f.nextIndex <= log.CommitIndex() {
		f.isReading = true
		log.Read(f.nextIndex, readBytes, func(entries []replog.Entry) {
			f.isReading = false
			f.err = f.addEntries(entries)
			f.onRead()
		})
	}
}

// fillFromState queues the committed dead letters of which the task's state has copies, and reports whether it has any
// after sequence. Their entries may be trimmed.
func (f *feed) fillFromState() (hasCopies bool) {
	for _, message := range f.outbox.state.ListDeadLetters() {
		if message.Sequence > f.sequence {
			hasCopies = true
			if f.outbox.isCommitted && message.Sequence <= f.edge.end.Sequence {
				f.push(message)
			}
		}
	}
	return hasCopies
}

// verifyWithoutRead compares after with the end of the edge, and reports whether only its entry can decide.
func (f *feed) verifyWithoutRead() (needsRead bool) {
	after, end := f.after, f.edge.end
	isExact := after.Epoch != 0
	switch {
	case after.Epoch >= f.outbox.log.Epoch():
		// A position beyond the end came from a later owner. The subscriber will find that owner.
		f.isVerified = after.Epoch == f.outbox.log.Epoch() && after.Sequence <= end.Sequence
	case after.Sequence > end.Sequence,
		isExact && after.Index > end.Index,
		isExact && after.Sequence == end.Sequence && after != end:
		// Before its failover completes, an owner may have adopted less than a later owner committed.
		if f.outbox.isCommitted {
			f.err = f.newDataLossError()
		}
	case !isExact || after == end || after.Index < f.outbox.log.FirstIndex():
		f.isVerified = true
	default:
		return true
	}
	return false
}

func (f *feed) addEntries(entries []replog.Entry) error {
	if !f.isVerified && entries[0].Index == f.after.Index && entries[0].Epoch != f.after.Epoch {
		return f.newDataLossError()
	}
	f.isVerified = true
	for _, entry := range entries {
		if entry.Index > f.outbox.log.CommitIndex() || entry.Index < f.nextIndex || f.endsWith(f.sequence) {
			break
		}
		f.nextIndex = entry.Index + 1
		record, isComplete, err := f.decoder.Decode(entry)
		if err != nil {
			return err
		}
		if !isComplete {
			record = f.decoder.TakeOutputs()
		}
		if f.contradictsPosition(record) {
			return f.newDataLossError()
		}
		// Only the last record of an epoch can be cut short, so a large record is usually delivered while it is read.
		end := f.edge.end
		isCommitted := isComplete || f.outbox.isCommitted && record.Epoch == end.Epoch && record.Index <= end.Index
		if f.addMessages(record, isCommitted); record.HasLargePayload() {
			if f.largeRecordIndex = record.Index; isCommitted && !isComplete {
				f.nextIndex = f.decoder.SkipFragments()
			}
		}
	}
	return nil
}

// contradictsPosition reports whether record has a sequence number that the subscriber has received from an earlier entry.
// That is the only evidence against a position whose entry is trimmed.
func (f *feed) contradictsPosition(record steplog.Record) bool {
	if f.after.Epoch == 0 || record.Index <= f.after.Index || f.sequence > f.after.Sequence {
		return false
	}
	for edge, message := range record.Messages {
		if edge == f.edge.id {
			return message.Sequence <= f.after.Sequence
		}
	}
	return false
}

// addMessages takes the messages of a record, or of a part of one. They are queued once the whole record is known to
// be committed.
func (f *feed) addMessages(record steplog.Record, isCommitted bool) {
	if len(f.unconfirmed) > 0 && f.unconfirmed[0].Index != record.Index {
		f.unconfirmed = nil
	}
	for edge, message := range record.Messages {
		if edge == f.edge.id && message.Sequence > f.sequence {
			f.unconfirmed = append(f.unconfirmed, message)
		}
	}
	if isCommitted {
		for _, message := range f.unconfirmed {
			f.push(message)
		}
		clear(f.unconfirmed)
		f.unconfirmed = f.unconfirmed[:0]
	}
}

func (f *feed) newDataLossError() error {
	return errcode.New(errcode.DataUnavailable,
		"task %s delivered sequence %d on edge %s from log index %d of epoch %d, but its recovered log lacks that entry",
		f.outbox.task, f.after.Sequence, f.edge.id, f.after.Index, f.after.Epoch)
}
