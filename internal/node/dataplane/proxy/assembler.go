package proxy

import (
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/task"
)

// assembler turns the parts of deliveries into messages. It accepts a part only if it continues exactly where the
// last one ended, so exactly-once delivery depends on nothing else in the protocol.
type assembler struct {
	replica steplog.LocalReplica
	edge    steplog.Edge
	// position is the last complete message.
	position steplog.Position
	// These two are those of SubscriptionConfig.
	acceptsRanges bool
	maxWholeBytes int
	// partial holds the first payloadOffset bytes of the next message, unless they were yielded. That has payloadBytes, or
	// 0 if its size is unknown.
	partial                     steplog.Message
	payloadOffset, payloadBytes int
	// referenced holds the unused messages of the record that was read last, which later deliveries may name.
	referenced []steplog.Message
}

// yieldsRanges describes the incomplete message.
func (a *assembler) yieldsRanges() bool { return a.acceptsRanges && a.payloadBytes > a.maxWholeBytes }

func (a *assembler) discardPartial() {
	a.partial, a.payloadOffset, a.payloadBytes = steplog.Message{}, 0, 0
}

// addParts returns the messages that parts completes, and the credit that it uses. isIntact is false if it stopped
// at a part that is out of order, or that refers to a record which this node lacks.
func (a *assembler) addParts(parts []*proxypb.Part) (messages []steplog.Message, creditBytes int, isIntact bool) {
	for _, part := range parts {
		if part.Sequence != a.position.Sequence+1 {
			return messages, creditBytes, false
		}
		added, found := a.resolvePart(part)
		if !found {
			return messages, creditBytes, false
		}
		switch {
		case part.PayloadOffset == 0:
			a.discardPartial()
			creditBytes += added.Size()
		case part.PayloadOffset != uint64(a.payloadOffset) || a.partial.Sequence != 0 && a.partial.Position != added.Position:
			a.discardPartial()
			return messages, creditBytes, false
		default:
			creditBytes += len(added.Payload)
		}
		a.payloadOffset, a.payloadBytes = a.payloadOffset+len(added.Payload), int(part.PayloadBytes)
		switch {
		case a.yieldsRanges() && len(a.partial.Payload) == 0:
			added.PayloadBytes, added.PayloadOffset = part.PayloadBytes, uint32(part.PayloadOffset)
			if a.partial = (steplog.Message{Position: added.Position}); part.IsContinued {
				messages = append(messages, added)
			} else {
				a.partial = added
			}
		case part.PayloadOffset == 0:
			a.partial = added
		default:
			a.partial.Payload = append(a.partial.Payload, added.Payload...)
		}
		if !part.IsContinued {
			messages = append(messages, a.partial)
			a.position = a.partial.Position
			a.discardPartial()
		}
	}
	return messages, creditBytes, true
}

// reservePayload lets the rest of an incomplete message be appended without copying its start again.
func (a *assembler) reservePayload() {
	if payload := a.partial.Payload; len(payload) > 0 && cap(payload) < a.payloadBytes {
		a.partial.Payload = append(make([]byte, 0, a.payloadBytes), payload...)
	}
}

// resolvePart returns the message or range that part holds or refers to.
func (a *assembler) resolvePart(part *proxypb.Part) (message steplog.Message, found bool) {
	if part.IsReference {
		if !a.isNextReferenced(part) {
			a.referenced = a.readMessages(part)
		}
		if found = a.isNextReferenced(part); found {
			message, a.referenced[0] = a.referenced[0], steplog.Message{}
			a.referenced = a.referenced[1:]
		}
		return message, found
	}
	message, a.referenced = decodePart(part), nil
	if part.Range == nil {
		return message, part.PayloadBytes <= task.MaxStepBytes
	}
	entryData, _ := a.replica.Replicas.ReadLocal(a.replica.Task, part.Range.Index, part.Epoch)
	payload, err := steplog.FragmentRange{Index: part.Range.Index, Offset: int(part.Range.Offset), Size: int(part.Range.Size)}.Extract(entryData)
	message.Payload = payload
	return message, err == nil && part.PayloadBytes <= task.MaxStepBytes
}

func (a *assembler) isNextReferenced(reference *proxypb.Part) bool {
	return len(a.referenced) > 0 && a.referenced[0].Position == decodePart(reference).Position
}

// readMessages returns the message that reference names, and the edge's later messages in the same record.
func (a *assembler) readMessages(reference *proxypb.Part) []steplog.Message {
	record, found := a.replica.ReadRecord(reference.Index, reference.Epoch)
	if !found {
		return nil
	}
	var messages []steplog.Message
	for edge, message := range record.Messages {
		if edge == a.edge && message.Sequence >= reference.Sequence {
			messages = append(messages, message)
		}
	}
	return messages
}

func decodePart(part *proxypb.Part) steplog.Message {
	position := steplog.Position{Sequence: part.Sequence, Index: part.Index, Epoch: part.Epoch}
	return steplog.Message{Position: position, Key: string(part.Key), Payload: part.Payload, Metadata: part.Metadata, IsControl: part.IsControl}
}
