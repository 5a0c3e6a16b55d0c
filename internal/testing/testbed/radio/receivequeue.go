package radio

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

// maxUnreadPackets corresponds to the receive buffer of a socket.
const maxUnreadPackets = 2048

// receiveQueue implements the reading half of net.PacketConn, and its deadlines.
type receiveQueue struct {
	mutex         sync.Mutex
	changed       sync.Cond
	packets       []*packet
	deadline      time.Time
	deadlineTimer *time.Timer
	err           error
	// lastSource saves an allocation for each further packet of a burst.
	lastSource *net.UDPAddr
	// notify, if set, runs when the queue stops being empty.
	notify func()
	// These are reused for each batch of the event loop.
	borrowed []*packet
	batch    []udpbatch.Packet
}

func newReceiveQueue() *receiveQueue {
	q := &receiveQueue{}
	q.changed.L = &q.mutex
	return q
}

// offer takes ownership of p, unless the queue is full or has failed.
func (q *receiveQueue) offer(p *packet) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil || len(q.packets) >= maxUnreadPackets {
		return false
	}
	if q.packets = append(q.packets, p); len(q.packets) == 1 && q.notify != nil {
		q.notify()
	}
	q.changed.Signal()
	return true
}

// fail makes all reads return err.
func (q *receiveQueue) fail(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.err = err
	q.changed.Broadcast()
}

// waitForPacket needs the mutex.
func (q *receiveQueue) waitForPacket() error {
	for ; q.err == nil; q.changed.Wait() {
		if !q.deadline.IsZero() && !time.Now().Before(q.deadline) {
			return os.ErrDeadlineExceeded
		}
		if len(q.packets) > 0 {
			return nil
		}
	}
	return q.err
}

func (q *receiveQueue) ReadFrom(buffer []byte) (int, net.Addr, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.waitForPacket(); err != nil {
		return 0, nil, err
	}
	next := q.packets[0]
	defer next.release()
	q.packets = slices.Delete(q.packets, 0, 1)
	if q.lastSource.AddrPort() != next.source {
		q.lastSource = net.UDPAddrFromAddrPort(next.source)
	}
	return copy(buffer, next.payload()), q.lastSource, nil
}

// StartReading implements udpbatch.Socket.
func (q *receiveQueue) StartReading(loop udpbatch.Loop, handle func([]udpbatch.Packet)) error {
	handleQueued := func() { q.handleBatch(handle) }
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.notify = func() { loop.Post(handleQueued) }
	q.notify()
	return nil
}

func (q *receiveQueue) handleBatch(handle func([]udpbatch.Packet)) {
	q.mutex.Lock()
	q.borrowed, q.packets, q.batch = q.packets, q.borrowed[:0], q.batch[:0]
	q.mutex.Unlock()
	for _, p := range q.borrowed {
		q.batch = append(q.batch, udpbatch.Packet{Data: p.payload(), Source: p.source})
	}
	handle(q.batch)
	for _, p := range q.borrowed {
		p.release()
	}
	clear(q.borrowed)
	clear(q.batch)
}

func (q *receiveQueue) SetReadDeadline(deadline time.Time) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deadline = deadline
	if q.deadlineTimer != nil {
		q.deadlineTimer.Stop()
	}
	if !deadline.IsZero() {
		q.deadlineTimer = time.AfterFunc(time.Until(deadline), func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.changed.Broadcast()
		})
	}
	return nil
}

func (q *receiveQueue) SetDeadline(deadline time.Time) error { return q.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, because writes do not block.
func (q *receiveQueue) SetWriteDeadline(time.Time) error { return nil }
