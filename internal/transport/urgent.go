package transport

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/radioquic"
)

const (
	// maxUrgentQueueBytes bounds the unacknowledged datagrams to one peer, which no congestion window limits.
	// Further urgent messages use laneUrgent.
	maxUrgentQueueBytes = 32 << 10
	// secondCopyDelay keeps the two copies of a message out of the same burst of loss.
	secondCopyDelay = 5 * time.Millisecond
	// urgentLifetime is how long a message is retransmitted.
	urgentLifetime = 3 * time.Second

	// A silent peer gets about maxProbeBytes in each probe interval, and all silent peers together get
	// probeBytesPerSecond. So the loss of a whole zone does not saturate the links of the survivors.
	maxProbeBytes       = 2 << 10
	probeBytesPerSecond = 512 << 10
	probeBurstBytes     = 32 << 10
)

// urgentMessage is a message that is sent as datagrams until it is acknowledged.
type urgentMessage struct {
	service platform.Service
	payload []byte
	// sequence counts the messages to the peer. id counts those of session, which is nil before the first copy.
	sequence, id uint64
	session      *session
	copyCount    int

	queueTime, sendTime time.Time
}

func (m *urgentMessage) size() int { return len(m.payload) + messageOverheadBytes }

// urgentQueue holds the unacknowledged urgent messages to one peer, oldest first.
type urgentQueue struct {
	messages     []*urgentMessage
	queuedBytes  int
	nextSequence uint64
	timer        *time.Timer
	// timerDeadline is zero while the timer is stopped.
	timerDeadline time.Time
	// isProbing means that the peer has been silent for longer than an acknowledgement should take.
	isProbing bool
}

func (q *urgentQueue) hasCapacity(size int) bool {
	// The receiver takes a message that has left its replay window for a duplicate.
	isWindowFull := len(q.messages) > 0 && q.nextSequence-q.messages[0].sequence >= replayWindowSize/2
	return size <= maxFragmentCount*maxFragmentBytes && q.queuedBytes+size <= maxUrgentQueueBytes && !isWindowFull
}

func (q *urgentQueue) acknowledge(s *session, id uint64) {
	q.removeMessages(func(m *urgentMessage) bool { return m.session == s && m.id == id })
}

// removeMessages reports whether it has removed any.
func (q *urgentQueue) removeMessages(isSelected func(*urgentMessage) bool) bool {
	previousCount := len(q.messages)
	q.messages = slices.DeleteFunc(q.messages, func(m *urgentMessage) bool {
		if !isSelected(m) {
			return false
		}
		q.queuedBytes -= m.size()
		return true
	})
	if len(q.messages) == 0 && q.timer != nil {
		q.timer.Stop()
		q.timerDeadline, q.isProbing = time.Time{}, false
	}
	return len(q.messages) < previousCount
}

func (p *peer) sendUrgent(service platform.Service, payload []byte) {
	q, now := &p.urgent, time.Now()
	m := &urgentMessage{service: service, payload: payload, sequence: q.nextSequence, queueTime: now}
	q.nextSequence++
	q.messages = append(q.messages, m)
	q.queuedBytes += m.size()
	if p.sendingSession() != nil {
		p.transmitUrgent(m, now)
	}
	p.scheduleResend(now, secondCopyDelay)
}

// needsNewSession reports whether m must move to the sending session. A message otherwise stays with its session,
// because only that one can recognize its duplicates.
func (p *peer) needsNewSession(m *urgentMessage) bool {
	return m.session == nil || m.session.isSuspect && m.session != p.sendingSession()
}

func (p *peer) transmitUrgent(m *urgentMessage, now time.Time) {
	if p.needsNewSession(m) {
		m.session = p.sendingSession()
		m.id, m.copyCount = m.session.nextMessageID, 0
		m.session.nextMessageID++
	}
	if m.copyCount++; m.copyCount > 2 {
		p.transport.stats.ResentDatagramCount++
	}
	m.sendTime = now
	lastIndex := max(0, len(m.payload)-1) / maxFragmentBytes
	for index := range lastIndex + 1 {
		m.session.sendDatagram(datagram{
			kind:              kindFragment,
			service:           m.service,
			fragmentIndex:     uint8(index),
			lastFragmentIndex: uint8(lastIndex),
			timestamp:         p.transport.encodeTimestamp(now),
			messageID:         m.id,
			payload:           m.payload[index*maxFragmentBytes : min((index+1)*maxFragmentBytes, len(m.payload))],
		})
	}
}

func (p *peer) computeAckTimeout() time.Duration { return p.estimateRTT()*3/2 + 10*time.Millisecond }

// resendUrgent sends the copies that are due, and schedules itself for the next ones.
func (p *peer) resendUrgent() {
	q, now := &p.urgent, time.Now()
	if q.removeMessages(func(m *urgentMessage) bool { return now.Sub(m.queueTime) >= urgentLifetime }) {
		p.recordDrop()
	}
	if len(q.messages) == 0 {
		return
	}
	nextDelay := urgentLifetime - now.Sub(q.messages[0].queueTime)
	if p.sendingSession() != nil {
		nextDelay = min(nextDelay, p.transmitDueCopies(now))
	}
	p.scheduleResend(now, nextDelay)
}

// transmitDueCopies returns the time until the next copy is due.
func (p *peer) transmitDueCopies(now time.Time) time.Duration {
	q, interval := &p.urgent, p.computeAckTimeout()
	silence := min(now.Sub(p.lastHeardTime), now.Sub(q.messages[0].queueTime))
	if q.isProbing = silence >= interval; q.isProbing {
		interval = radioquic.ComputeProbeInterval(silence)
	}
	nextDelay, probeBytes := interval, 0
	for _, m := range q.messages {
		if q.isProbing && m.copyCount >= 2 && !p.needsNewSession(m) {
			if probeBytes >= maxProbeBytes {
				continue
			}
			probeBytes += m.size()
			if now.Sub(m.sendTime) >= interval && !p.transport.probeBudget.take(now, m.size()) {
				continue
			}
		}
		if p.needsNewSession(m) || m.computeDelay(now, interval) <= 0 {
			p.transmitUrgent(m, now)
		}
		nextDelay = min(nextDelay, m.computeDelay(now, interval))
	}
	return max(nextDelay, time.Millisecond)
}

// computeDelay returns the time until the next copy of m, if retransmissions are interval apart.
func (m *urgentMessage) computeDelay(now time.Time, interval time.Duration) time.Duration {
	if m.copyCount == 1 {
		interval = secondCopyDelay
	}
	return interval - now.Sub(m.sendTime)
}

// resumeUrgent retransmits what a silent peer has missed, as soon as it is heard again.
func (p *peer) resumeUrgent() {
	if p.urgent.isProbing {
		p.resendUrgent()
	}
}

// scheduleResend runs resendUrgent after delay, or sooner if it is already scheduled.
func (p *peer) scheduleResend(now time.Time, delay time.Duration) {
	q, deadline := &p.urgent, now.Add(delay)
	if !q.timerDeadline.IsZero() && !deadline.Before(q.timerDeadline) || p.transport.ctx.Err() != nil {
		return
	}
	q.timerDeadline = deadline
	if q.timer != nil {
		q.timer.Reset(delay)
		return
	}
	q.timer = time.AfterFunc(delay, func() {
		p.transport.mutex.Lock()
		defer p.transport.mutex.Unlock()
		q.timerDeadline = time.Time{}
		p.resendUrgent()
	})
}

// tokenBucket admits probeBytesPerSecond, in bursts of about probeBurstBytes.
type tokenBucket struct {
	// fullTime is when the bucket will be full again.
	fullTime time.Time
}

func (b *tokenBucket) take(now time.Time, size int) bool {
	debt := max(0, b.fullTime.Sub(now))
	if debt > probeBurstBytes*time.Second/probeBytesPerSecond {
		return false
	}
	b.fullTime = now.Add(debt + time.Duration(size)*time.Second/probeBytesPerSecond)
	return true
}
