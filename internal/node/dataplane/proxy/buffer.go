package proxy

import "furrow.example/furrow/internal/node/dataplane/steplog"

// messageBuffer is a queue of consecutive messages.
type messageBuffer struct{ messages []steplog.Message }

func (b *messageBuffer) length() uint64 { return uint64(len(b.messages)) }

func (b *messageBuffer) push(messages []steplog.Message) {
	b.messages = append(b.messages, messages...)
}

// pop removes count messages, and returns the last of them and their total size.
func (b *messageBuffer) pop(count uint64) (last steplog.Message, byteCount int) {
	for _, last = range b.messages[:count] {
		byteCount += last.Size()
	}
	clear(b.messages[:count])
	b.messages = b.messages[count:]
	return last, byteCount
}

// clear removes all messages, and returns their total size.
func (b *messageBuffer) clear() (byteCount int) {
	_, byteCount = b.pop(b.length())
	return byteCount
}
