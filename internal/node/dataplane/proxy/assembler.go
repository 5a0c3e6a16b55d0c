package proxy

import (
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// assembler turns the parts of deliveries into messages. It accepts a part only if it continues exactly where the
// last one ended, so exactly-once delivery depends on nothing else in the protocol.
type assembler struct {
	replica steplog.LocalReplica
	edge    steplog.Edge
	// position is the last complete message.
	position steplog.Position
	// partial holds the received ranges of the next message.
	partial steplog.Message
	// referenced holds the unused messages of the record that was read last, which later deliveries may name.
	referenced []steplog.Message
}

func (a *assembler) discardPartial() { a.partial = steplog.Message{} }

// addParts returns the messages that parts completes, and the credit that it uses. isIntact is false if it stopped
// at a part that is out of order, or that refers to a record which this node lacks.
func (a *assembler) addParts(parts []*proxypb.Part) (messages []steplog.Message, creditBytes int, isIntact bool) {
	for _, part := range parts {
		if part.Sequence != a.position.Sequence+1 || part.PayloadOffset != uint64(len(a.partial.Payload)) {
			return messages, creditBytes, false
		}
		switch {
		case part.IsReference:
			if !a.isNextReferenced(part) {
				a.referenced = a.readMessages(part)
			}
			if !a.isNextReferenced(part) {
				return messages, creditBytes, false
			}
			a.partial, a.referenced[0] = a.referenced[0], steplog.Message{}
			a.referenced = a.referenced[1:]
			creditBytes += a.partial.Size()
		case part.PayloadOffset == 0:
			a.partial, a.referenced = decodePart(part), nil
			creditBytes += a.partial.Size()
		default:
			a.partial.Payload = append(a.partial.Payload, part.Payload...)
			creditBytes += len(part.Payload)
		}
		if !part.IsContinued {
			messages = append(messages, a.partial)
			a.position = a.partial.Position
			a.discardPartial()
		}
	}
	return messages, creditBytes, true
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
	return steplog.Message{Position: position, Key: string(part.Key), Payload: part.Payload, IsControl: part.IsControl}
}
