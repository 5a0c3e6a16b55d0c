package history

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/testing/testbed/sharedmemory"
)

// ringDataBytes is small because the ring counts toward the node's RSS. It holds about 2,000 steps.
const ringDataBytes = 256 << 10

const fullRingWait = time.Millisecond

// Ring is a queue of records in shared memory, from a node process to its worker.
//
// Writing a record needs no system call, and once written it survives SIGKILL and can be read during SIGSTOP. So the
// history holds the cause of every effect that left a node. A full ring blocks the writer; nothing is dropped.
type Ring struct {
	// mutex serializes the writers in the node, and the reader with Close in the worker.
	mutex   sync.Mutex
	mapping []byte
	shared  *ringMemory
	// partial is the record that is being written, or the part of one that has been read.
	partial []byte
	// waitCount is the number of sleeps of Record since the last call of TakeWaitTime.
	waitCount atomic.Int64
}

// ringMemory is the layout of the shared file. Its counters are byte positions that never wrap.
type ringMemory struct {
	written, read atomic.Uint64
	// completed is the end of the last whole record. It lags behind written while a record exceeds the free space.
	completed atomic.Uint64
	data      [ringDataBytes]byte
}

// CreateRingFile returns an anonymous file, which both processes pass to MapRing.
func CreateRingFile() (*os.File, error) {
	return sharedmemory.CreateFile(int(unsafe.Sizeof(ringMemory{})))
}

// MapRing maps a file from CreateRingFile. The file may be closed afterwards.
func MapRing(file *os.File) (*Ring, error) {
	mapping, err := sharedmemory.Map(file, int(unsafe.Sizeof(ringMemory{})))
	if err != nil {
		return nil, err
	}
	return &Ring{mapping: mapping, shared: (*ringMemory)(unsafe.Pointer(&mapping[0]))}, nil
}

// Record adds event with the present time. Only one of the two processes may call it.
func (r *Ring) Record(event any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partial = appendRecord(r.partial[:0], event)
	written := r.shared.written.Load()
	for rest := r.partial; len(rest) > 0; {
		freeBytes := int(ringDataBytes - (written - r.shared.read.Load()))
		if freeBytes == 0 {
			r.waitCount.Add(1)
			time.Sleep(fullRingWait)
		}
		count := copy(r.shared.data[written%ringDataBytes:], rest[:min(len(rest), freeBytes)])
		rest, written = rest[count:], written+uint64(count)
		r.shared.written.Store(written)
	}
	r.shared.completed.Store(written)
}

// TakeWaitTime returns a lower bound of the time for which a full ring has blocked Record since the previous call.
func (r *Ring) TakeWaitTime() time.Duration { return time.Duration(r.waitCount.Swap(0)) * fullRingWait }

// appendUnread appends the whole records that have not been read yet to buffer.
func (r *Ring) appendUnread(buffer []byte) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.shared == nil {
		return buffer
	}
	completed, written := r.shared.completed.Load(), r.shared.written.Load()
	for read := r.shared.read.Load(); read < written; {
		unread := r.shared.data[read%ringDataBytes:]
		unread = unread[:min(uint64(len(unread)), written-read)]
		r.partial, read = append(r.partial, unread...), read+uint64(len(unread))
	}
	r.shared.read.Store(written)
	wholeBytes := len(r.partial) - int(written-completed)
	buffer = append(buffer, r.partial[:wholeBytes]...)
	r.partial = append(r.partial[:0], r.partial[wholeBytes:]...)
	return buffer
}

// Close unmaps the reader's end. Afterwards the ring is empty.
func (r *Ring) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shared = nil
	return unix.Munmap(r.mapping)
}
