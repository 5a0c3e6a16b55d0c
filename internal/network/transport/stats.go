package transport

import "furrow.example/furrow/internal/platform"

const (
	// ServiceCount bounds the values of platform.Service. It leaves room for the services of later releases.
	ServiceCount = 32
	classCount   = platform.ClassBulk + 1
)

// Counter counts messages and their encoded size, without framing, packet headers or retransmissions.
type Counter struct {
	Messages, Bytes uint64
}

// Purpose classifies the bytes that a transport sends besides the first transmission of each message.
type Purpose uint8

const (
	// PurposeHeader is the IP, UDP and transport headers of the packets that carry a first transmission.
	PurposeHeader Purpose = iota
	// PurposeAck is packets with only an ack, and the acks in the packets of PurposeHeader.
	PurposeAck
	// PurposeProbe is the probes of silent peers and of the MTU, with any payload that they repeat.
	PurposeProbe
	// PurposeRetransmission is retransmissions and redundant copies.
	PurposeRetransmission
	// PurposeHandshake is QUIC packets, and the answers to packets of unknown sessions.
	PurposeHandshake
	// PurposeCount is the number of purposes.
	PurposeCount
)

// PurposeNames has the name of each purpose in metrics and reports.
var PurposeNames = [PurposeCount]string{"headers", "acknowledgements", "probes", "retransmissions", "handshakes"}

// PacketCounter counts IP packets and bytes. Each packet has one purpose, but its bytes may have several.
type PacketCounter struct {
	Packets, Bytes uint64
}

func (c *PacketCounter) addPacket(size int) {
	c.Packets++
	c.Bytes += uint64(size)
}

// Stats are the totals since a transport started, and its current state.
type Stats struct {
	// Sent counts the messages to other nodes. It is indexed by platform.Service, then by platform.Class.
	Sent [ServiceCount][classCount]Counter
	// DropCount counts the events that may have lost messages: full or expired queues, and restarts of peers.
	DropCount uint64
	// Overhead is indexed by Purpose. Its packets are all that were sent, and its bytes all but the first transmissions.
	Overhead       [PurposeCount]PacketCounter
	HandshakeCount uint64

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

// packetBytes is the composition of one sealed packet.
type packetBytes struct{ firstPayload, repeatedPayload, ack int }

func (s *Stats) recordSealedPacket(ipPacketBytes int, parts packetBytes, isProbe bool) {
	switch {
	case isProbe:
		s.Overhead[PurposeProbe].addPacket(ipPacketBytes)
	case parts.firstPayload > 0:
		s.Overhead[PurposeHeader].addPacket(ipPacketBytes - parts.firstPayload - parts.repeatedPayload - parts.ack)
		s.Overhead[PurposeRetransmission].Bytes += uint64(parts.repeatedPayload)
		s.Overhead[PurposeAck].Bytes += uint64(parts.ack)
	case parts.repeatedPayload > 0:
		s.Overhead[PurposeRetransmission].addPacket(ipPacketBytes)
	default:
		s.Overhead[PurposeAck].addPacket(ipPacketBytes)
	}
}

// Stats returns a copy of the transport's statistics.
func (t *Transport) Stats() Stats {
	t.stats.SessionCount, t.stats.ConnectionCount = len(t.sessions), t.handshaker.CountConnections()
	return t.stats
}
