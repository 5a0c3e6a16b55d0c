package transport

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/platform"
)

// laneID selects a peer's queue and its stream. The values are part of the wire format.
type laneID uint8

const (
	laneUrgent laneID = iota
	laneData
	laneBulk
	// laneLarge carries the messages of all classes that exceed maxOrderedBytes, so that they delay no smaller one.
	laneLarge
	laneCount
)

const (
	maxOrderedBytes = 512 << 10
	// Above maxTotalQueuedBytes over all peers, a lane holds only reservedLaneBytes. So the backlog of unreachable
	// peers is bounded, and does not stop the traffic to the others.
	maxTotalQueuedBytes = 64 << 20
	reservedLaneBytes   = 64 << 10
	// queueTimeout is how long frames wait for a connection.
	queueTimeout = 5 * time.Second
	// batchBytes is the capacity of the pooled buffers in which small frames share one write.
	batchBytes = 16 << 10
)

var laneSettings = [laneCount]struct {
	class          platform.Class
	maxQueuedBytes int
}{
	laneUrgent: {platform.ClassUrgent, 4 << 20},
	laneData:   {platform.ClassData, 16 << 20},
	laneBulk:   {platform.ClassBulk, 16 << 20},
	laneLarge:  {platform.ClassBulk, 2 * platform.MaxMessageBytes},
}

var batchPool = sync.Pool{New: func() any { return new([batchBytes]byte) }}

func selectLane(class platform.Class, size int) laneID {
	switch {
	case size > maxOrderedBytes:
		return laneLarge
	case class == platform.ClassUrgent:
		return laneUrgent
	case class == platform.ClassData:
		return laneData
	default:
		return laneBulk
	}
}

// lane is a queue of encoded frames. It has a writer goroutine only while it has frames and a connection.
type lane struct {
	// batches each hold whole frames, so that any batch can be the first on a new connection.
	batches [][]byte
	// queuedBytes includes the batch that is being written.
	queuedBytes int
	// progressTime is when the lane last became non-empty or completed a write.
	progressTime time.Time
	hasWriter    bool
}

func (l *lane) appendFrame(service platform.Service, message platform.Message, size int) {
	frameSize, last := frameHeaderBytes+size, len(l.batches)-1
	if last < 0 || cap(l.batches[last])-len(l.batches[last]) < frameSize {
		l.batches = append(l.batches, allocateBatch(frameSize))
		last++
	}
	l.batches[last] = appendFrame(l.batches[last], service, message, size)
}

func allocateBatch(minCapacity int) []byte {
	if minCapacity > batchBytes {
		return make([]byte, 0, minCapacity)
	}
	return batchPool.Get().(*[batchBytes]byte)[:0]
}

// enqueueFrame reports whether the lane had room for message.
func (p *peer) enqueueFrame(id laneID, service platform.Service, message platform.Message, size int) bool {
	l, limit := &p.lanes[id], laneSettings[id].maxQueuedBytes
	if p.transport.stats.QueuedBytes >= maxTotalQueuedBytes {
		limit = reservedLaneBytes - size
	}
	if l.queuedBytes >= limit {
		return false
	}
	if l.queuedBytes == 0 {
		l.progressTime = time.Now()
	}
	l.appendFrame(service, message, size)
	p.addQueuedBytes(l, frameHeaderBytes+size)
	p.startWriter(id)
	return true
}

func (p *peer) hasCongestedLane() bool {
	for id := range laneCount {
		if p.lanes[id].queuedBytes > laneSettings[id].maxQueuedBytes*3/4 {
			return true
		}
	}
	return false
}

func (p *peer) addQueuedBytes(l *lane, delta int) {
	l.queuedBytes += delta
	p.queuedBytes += delta
	p.transport.stats.QueuedBytes += delta
}

func (p *peer) releaseBatch(l *lane, batch []byte) {
	p.addQueuedBytes(l, -len(batch))
	if cap(batch) == batchBytes {
		batchPool.Put((*[batchBytes]byte)(batch[:batchBytes]))
	}
}

// discardLanes drops the waiting frames of the lanes that have made no progress since cutoff.
func (p *peer) discardLanes(cutoff time.Time) {
	for id := range laneCount {
		l := &p.lanes[id]
		if len(l.batches) == 0 || l.progressTime.After(cutoff) {
			continue
		}
		for _, batch := range l.batches {
			p.releaseBatch(l, batch)
		}
		l.batches = nil
		p.recordDrop()
	}
}

func (p *peer) startWriter(id laneID) {
	if l := &p.lanes[id]; !l.hasWriter && len(l.batches) > 0 && p.current != nil {
		l.hasWriter = true
		p.transport.startGoroutine(func() { p.runWriter(id) })
	}
}

// runWriter takes the mutex, and releases it during each write.
func (p *peer) runWriter(id laneID) {
	mutex, l := &p.transport.mutex, &p.lanes[id]
	mutex.Lock()
	defer mutex.Unlock()
	for len(l.batches) > 0 && p.current != nil {
		c, batch := p.current, l.batches[0]
		l.batches = slices.Delete(l.batches, 0, 1)
		c.transferCount++
		c.hasSentFrames = true
		p.updatePriority()
		mutex.Unlock()
		err := c.writeBatch(id, batch)
		mutex.Lock()
		c.transferCount--
		c.activityTime = time.Now()
		p.releaseBatch(l, batch)
		if err != nil {
			c.close(closeProtocolError) // The connection has ended already, unless the peer has reset the stream.
			continue
		}
		l.progressTime = c.activityTime
	}
	l.hasWriter = false
	if p.queuedBytes > 0 && p.current != nil {
		p.updatePriority()
	}
}

// updatePriority lets the connection give way to other connections while it carries only bulk traffic.
func (p *peer) updatePriority() {
	p.current.conn.SetBackground(p.lanes[laneUrgent].queuedBytes+p.lanes[laneData].queuedBytes == 0)
}

// writeBatch returns when all but the last packet of batch has been transmitted. It runs without the mutex.
func (c *connection) writeBatch(id laneID, batch []byte) error {
	if c.streams[id] == nil {
		stream, err := c.conn.OpenUniStreamSync(context.Background())
		if err != nil {
			return err
		}
		stream.SetPriority(int8(laneSettings[id].class), true)
		if _, err := stream.Write([]byte{byte(id)}); err != nil {
			return err
		}
		c.streams[id] = stream
	}
	_, err := c.streams[id].Write(batch)
	return err
}

// readLane delivers the frames of stream until it fails. It takes the mutex.
func (c *connection) readLane(stream io.Reader) error {
	reader := &frameReader{stream: stream}
	id, err := reader.readLaneID()
	for err == nil {
		err = c.readFrame(reader, laneSettings[id].class)
	}
	return err
}

func (c *connection) readFrame(reader *frameReader, class platform.Class) error {
	service, size, err := reader.readHeader()
	if err != nil {
		return err
	}
	t := c.peer.transport
	t.mutex.Lock()
	c.transferCount++
	t.mutex.Unlock()

	t.inbox.waitForCapacity(class) // Meanwhile QUIC flow control stops the sender.
	payload, err := reader.readPayload(size)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.transferCount--
	if err == nil && !c.peer.isRevoked {
		c.activityTime = time.Now()
		c.peer.recordHeard(c.activityTime)
		t.inbox.offer(delivery{from: c.session.member, service: service, payload: payload}, class, math.MaxInt)
	}
	return err
}
