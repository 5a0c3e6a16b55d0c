package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxTrainLength packets of one write arrive together with the last of them, as on the testbed's radio.
	maxTrainLength = 6
	// maxUnreadPacketCount corresponds to the receive buffer of a socket.
	maxUnreadPacketCount = 2048
)

// getTransport starts the node's own transport on the simulated radio, unless it is running.
func (n *network) getTransport() *transport.Transport {
	if n.transport != nil {
		return n.transport
	}
	random := rand.New(rand.NewPCG(n.world.Random.Uint64(), 0))
	handshakes := newHandshaker(n, random)
	n.socket = &socket{network: n, address: n.world.addresses.getEntry(n.process.host.Name).address}
	n.transport = transport.New(transport.Config{
		Self: n.process.env.Self, Loop: n.process, Socket: n.socket, Handshaker: handshakes, Random: random, Logger: n.process.env.Logger,
	})
	n.transport.SetTimeScale(n.timeScale)
	n.transport.OnReconnect(n.reportReconnect)
	for service := range platform.Service(transport.ServiceCount) {
		n.transport.Handle(service, func(from ident.Member, payload []byte) {
			n.process.processor.chargeMessage(len(payload))
			n.handleMessage(from, service, payload)
		})
	}
	for _, p := range platform.ListSortedValues(n.peers) {
		if p.isRevoked {
			n.transport.Revoke(p.path.to.Name)
		}
	}
	return n.transport
}

// addressBook assigns an IP address to each name, also to that of a host which does not exist.
type addressBook struct {
	entries map[string]addressEntry
	names   map[netip.AddrPort]string
}

type addressEntry struct {
	address netip.AddrPort
	text    string
}

func (b *addressBook) getEntry(name string) addressEntry {
	entry, found := b.entries[name]
	if !found {
		index := len(b.entries)
		entry.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}), 7400)
		entry.text = entry.address.String()
		b.entries[name], b.names[entry.address] = entry, name
	}
	return entry
}

// socket connects a transport to the radio of its host.
type socket struct {
	network *network
	address netip.AddrPort
	// An event that reads the socket is waiting while unread has packets.
	unread []udpbatch.Packet
}

func (s *socket) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	world := s.network.world
	p := s.network.getPeer(world.addresses.names[destination])
	for train := range slices.Chunk(slices.Clone(data), maxTrainLength*segmentBytes) {
		var arriving []udpbatch.Packet
		for payload := range slices.Chunk(train, segmentBytes) {
			if queueDelay, isLost := p.path.transmitPacket(len(payload)); !isLost {
				arriving = append(arriving, udpbatch.Packet{Data: payload, Source: s.address})
				p.lastArrivalTime = max(p.lastArrivalTime, world.now+queueDelay+p.path.drawDelay())
			}
		}
		if len(arriving) > 0 {
			world.After(p.lastArrivalTime-world.now, func() { p.path.to.receivePackets(arriving) })
		}
	}
	return nil
}

func (h *Host) receivePackets(packets []udpbatch.Packet) {
	if !h.IsRunning() {
		return
	}
	h.process.network.getTransport()
	switch s := h.process.network.socket; {
	case len(s.unread) == 0:
		s.unread = packets
		h.process.dispatchEvent(s.readPackets)
	case len(s.unread) < maxUnreadPacketCount:
		s.unread = append(s.unread, packets...)
	}
}

func (s *socket) readPackets() {
	packets := s.unread
	s.unread = nil
	s.network.transport.HandlePackets(packets)
}
