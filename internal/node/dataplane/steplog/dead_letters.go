package steplog

// maxDeadLetterCopyBytes bounds the dead letters that a State holds, and that every checkpoint therefore repeats.
const maxDeadLetterCopyBytes = 1 << 20

// deadLetterCopies holds the oldest unacknowledged dead letters, without a gap. Dead letters often have no consumer,
// and without a copy the first of them would retain the whole log after it.
type deadLetterCopies struct {
	messages []Message
	bytes    int
}

// add keeps message if it fits.
func (c *deadLetterCopies) add(message Message) {
	if c.bytes+message.Size() <= maxDeadLetterCopyBytes {
		c.messages = append(c.messages, message)
		c.bytes += message.Size()
	}
}

func (c *deadLetterCopies) removeUpTo(sequence uint64) {
	for len(c.messages) > 0 && c.messages[0].Sequence <= sequence {
		c.bytes -= c.messages[0].Size()
		c.messages[0] = Message{}
		c.messages = c.messages[1:]
	}
}

// ListDeadLetters returns the dead letters of which the state has copies, in order.
func (s *State) ListDeadLetters() []Message { return s.deadLetters.messages }

// FindReleased returns the position up to which the consumers of a client edge need no entry of the log.
func (s *State) FindReleased(edge Edge) Position {
	if copies := s.deadLetters.messages; edge == DeadLetterEdge && len(copies) > 0 {
		return copies[len(copies)-1].Position
	}
	return s.acknowledged[edge]
}
