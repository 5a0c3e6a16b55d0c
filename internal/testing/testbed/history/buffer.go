package history

import "sync"

// Buffer collects the records of the process that owns it. The zero value is ready. It is safe for concurrent use.
type Buffer struct {
	mutex sync.Mutex
	data  []byte
}

// Record adds event with the present time.
func (b *Buffer) Record(event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = appendRecord(b.data, event)
}

// DrainRing moves the records that ring holds to the end of the buffer.
func (b *Buffer) DrainRing(ring *Ring) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = ring.appendUnread(b.data)
}

// TakeData empties the buffer, and returns its content as the Data of a Chunk.
func (b *Buffer) TakeData() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data := b.data
	b.data = nil
	return data
}
