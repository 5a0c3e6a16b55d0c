package sim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform"
)

// A simulated handshake has the round trips, the packets and the timeouts of package quichandshake, but no cryptography. Only
// the dialer has timers: the acceptor answers each complete flight.
//
//	packet: flight (1) | session id (8) | packet index (1) | hello (16) | padding

// flight is the packets of one step. The values differ from the first byte of the transport's own packets.
type flight byte

const (
	flightInitial flight = 0x80 + iota
	flightCertificate
	flightDialerHello
	flightAcceptorHello
	flightRevoked
	flightReset
)

var flightSizes = map[flight]struct{ packetCount, packetBytes int }{
	flightInitial: {2, 1232}, flightCertificate: {3, 1000}, flightDialerHello: {2, 700},
	flightAcceptorHello: {1, 100}, flightRevoked: {1, 100}, flightReset: {1, 42},
}

const (
	handshakeHeaderBytes = 1 + 8 + 1 + 16
	// A received packet of a handshake takes the CPU time of handshakePacketCost messages.
	handshakePacketCost = 7
	initialRetryDelay   = 200 * time.Millisecond
	minHandshakeTimeout = 2500 * time.Millisecond
	helloTimeout        = 5 * time.Second
)

var errHandshakeFailed = errors.New("the handshake has timed out or was reset")

// handshaker implements handshake.Handshaker.
type handshaker struct {
	network     *network
	random      *rand.Rand
	connections map[handshake.SessionID]*connection
}

// connection is one end of a handshake.
type connection struct {
	handshaker *handshaker
	session    handshake.Session
	// awaited is the next flight, of which receivedMask has one bit for each packet. sent is the last own flight, or 0.
	awaited, sent flight
	receivedMask  uint8
	sendTime      time.Duration
	hasSession    bool
	// The retry timer belongs to a dialer, and so does done until its dial is canceled.
	retryTimer, expiryTimer *platform.Alarm
	retryDelay              time.Duration
	hedgeCount              int
	done                    func(peerName string, err error)
}

func newHandshaker(owner *network, random *rand.Rand) *handshaker {
	return &handshaker{network: owner, random: random, connections: map[handshake.SessionID]*connection{}}
}

func (h *handshaker) CountConnections() int { return len(h.connections) }

func (h *handshaker) addConnection(id handshake.SessionID, address netip.AddrPort, awaited flight) *connection {
	n := h.network
	c := &connection{handshaker: h, awaited: awaited, session: handshake.Session{
		ID: id, PeerName: n.world.addresses.names[address], Address: address, Sealer: nullCipher{}, Opener: nullCipher{},
	}}
	c.retryTimer, c.expiryTimer = platform.NewAlarm(n.process, c.repeatFlight), platform.NewAlarm(n.process, func() { c.finish(errHandshakeFailed) })
	c.expiryTimer.Reset(max(minHandshakeTimeout, 2*n.timeScale.FailureTimeout()))
	h.connections[id] = c
	return c
}

// StartDial takes each hedge for a further copy of the first flight.
func (h *handshaker) StartDial(dial handshake.Dial, done func(string, error)) (cancel func()) {
	var id handshake.SessionID
	binary.BigEndian.PutUint64(id[:], h.random.Uint64())
	c := h.addConnection(id, netip.MustParseAddrPort(dial.Addresses[0]), flightCertificate)
	c.done, c.hedgeCount, c.retryDelay = done, len(dial.Addresses)-1, initialRetryDelay
	if c.hedgeCount > 0 {
		c.retryDelay = dial.HedgeInterval
	}
	c.sendFlight(flightInitial)
	c.retryTimer.Reset(c.retryDelay)
	return func() {
		if c.done = nil; !c.hasSession {
			c.finish(nil)
		}
	}
}

func (c *connection) repeatFlight() {
	if c.hedgeCount--; c.hedgeCount <= 0 {
		c.retryDelay *= 2
	}
	c.sendFlight(c.sent)
	c.retryTimer.Reset(c.retryDelay)
}

func (c *connection) sendFlight(sent flight) {
	c.sent, c.sendTime = sent, c.handshaker.network.process.Now()
	c.handshaker.sendFlight(sent, c.session.ID, c.session.Address)
}

func (h *handshaker) sendFlight(sent flight, id handshake.SessionID, address netip.AddrPort) {
	self, size := h.network.process.env.Self, flightSizes[sent]
	for index := range size.packetCount {
		packet := append(append(append(make([]byte, 0, size.packetBytes), byte(sent)), id[:]...), byte(index))
		packet = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(packet, self.Disk), self.Incarnation)
		h.network.transport.SendHandshakePacket(packet[:size.packetBytes], address)
	}
}

func (h *handshaker) HandlePacket(packet udpbatch.Packet) {
	process, header := h.network.process, packet.Data[:handshakeHeaderBytes]
	received, id, index := flight(header[0]), handshake.SessionID(header[1:]), header[9]
	c := h.connections[id]
	if c == nil && received == flightInitial {
		c = h.addConnection(id, packet.Source, flightInitial)
	}
	switch {
	case c == nil && received == flightDialerHello:
		h.sendFlight(flightReset, id, packet.Source)
	case c == nil:
	case received == flightReset:
		c.finish(errHandshakeFailed)
	case received == flightRevoked:
		c.finish(&handshake.RefusalError{Cause: handshake.ErrRevoked, IsSelfRevoked: true})
	case received == c.awaited && c.receivedMask&(1<<index) == 0:
		process.processor.charge(handshakePacketCost * process.host.MessageTime)
		if c.receivedMask |= 1 << index; c.receivedMask == 1<<flightSizes[received].packetCount-1 {
			c.handleFlight(handshake.Hello{Disk: binary.BigEndian.Uint64(header[10:]), Incarnation: binary.BigEndian.Uint64(header[18:])})
		}
	case received+1 == c.sent && index == 0 && !c.retryTimer.IsPending(): // The dialer lacks the answer.
		c.sendFlight(c.sent)
	}
}

// handleFlight continues after the last packet of the awaited flight.
func (c *connection) handleFlight(hello handshake.Hello) {
	t, received := c.handshaker.network.transport, c.awaited
	c.awaited, c.receivedMask = received+2, 0
	switch received {
	case flightInitial:
		c.sendFlight(flightCertificate)
	case flightCertificate:
		if c.addSession() {
			c.sendFlight(flightDialerHello)
			c.hedgeCount, c.retryDelay = 0, 3*max(c.session.RoundTripTime, initialRetryDelay/4)
			c.retryTimer.Reset(c.retryDelay)
		}
	case flightDialerHello:
		if c.addSession() {
			_ = t.ConfirmSession(c.session.ID, hello) // It fails only for a session that has been replaced since AddSession.
			c.hasSession = false                      // The expiry of the connection must keep it.
			c.sendFlight(flightAcceptorHello)
		}
	default:
		c.finish(t.ConfirmSession(c.session.ID, hello))
	}
}

// addSession reports false if it has refused the peer.
func (c *connection) addSession() bool {
	n := c.handshaker.network
	// The answer may be to an earlier copy of the flight.
	c.session.RoundTripTime = max(n.process.Now()-c.sendTime, n.getPeer(c.session.PeerName).path.getIdleRoundTripTime())
	if err := n.transport.AddSession(c.session); err != nil {
		c.sendFlight(flightRevoked)
		c.finish(err)
		return false
	}
	c.hasSession = true
	c.expiryTimer.Reset(helloTimeout)
	return true
}

func (c *connection) finish(err error) {
	c.retryTimer.Stop()
	c.expiryTimer.Stop()
	delete(c.handshaker.connections, c.session.ID)
	if err != nil && c.hasSession {
		c.handshaker.network.transport.RemoveSession(c.session.ID)
	}
	if c.done != nil {
		c.done(c.session.PeerName, err)
	}
}

// nullCipher is a cipher.AEAD that leaves the plaintext where it is, and adds a tag of the usual size.
type nullCipher struct{}

func (nullCipher) NonceSize() int { return handshake.NonceBytes }
func (nullCipher) Overhead() int  { return handshake.TagBytes }

func (nullCipher) Seal(destination, _, plaintext, _ []byte) []byte {
	return append(append(destination, plaintext...), make([]byte, handshake.TagBytes)...)
}

func (nullCipher) Open(destination, _, ciphertext, _ []byte) ([]byte, error) {
	return append(destination, ciphertext[:len(ciphertext)-handshake.TagBytes]...), nil
}
