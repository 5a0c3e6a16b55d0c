package transport

import "furrow.example/furrow/internal/platform"

const (
	// serviceCount bounds the values of platform.Service. It leaves room for the services of later releases.
	serviceCount = 32
	classCount   = platform.ClassBulk + 1
)

// Counter counts messages and their encoded size, without framing, packet headers or retransmissions.
type Counter struct {
	Messages, Bytes uint64
}

// Stats are the totals since a transport started, and its current state.
type Stats struct {
	// Sent counts the messages to other nodes. It is indexed by platform.Service, then by platform.Class.
	Sent [serviceCount][classCount]Counter
	// DropCount counts the events that may have lost messages: full or expired queues, and restarts of peers.
	DropCount uint64
	// PacketCount counts the sealed packets sent, and AckOnlyPacketCount those of them that carried nothing else.
	PacketCount, AckOnlyPacketCount uint64
	HandshakeCount                  uint64

	// ConnectionCount is the number of QUIC connections, which exist only during a handshake.
	ConnectionCount, SessionCount int
	// QueuedBytes is the size of the messages that wait for transmission or for an ack.
	QueuedBytes int
}

// SumService returns the total of all classes of service.
func (s *Stats) SumService(service platform.Service) (total Counter) {
	for _, counter := range s.Sent[service] {
		total.Messages += counter.Messages
		total.Bytes += counter.Bytes
	}
	return total
}

func (s *Stats) recordSent(service platform.Service, class platform.Class, size int) {
	counter := &s.Sent[service][class]
	counter.Messages++
	counter.Bytes += uint64(size)
}

// Stats returns a copy of the transport's statistics.
func (t *Transport) Stats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stats.SessionCount, t.stats.ConnectionCount = len(t.sessions), int(t.connectionCount.Load())
	return t.stats
}
