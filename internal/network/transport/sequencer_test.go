package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// sequencer makes a run in virtual time reproducible. The runtime orders the timers and goroutines of one instant at
// random, so the sequencer queues the events of all transports, and runs them in a fixed order on the test's goroutine.
type sequencer struct {
	cluster *testCluster
	sockets map[*radio.Radio]*sequencedSocket
	wakeup  chan struct{}

	mutex  sync.Mutex
	events []sequencedEvent
}

// eventKind orders the events of one instant.
type eventKind int

const (
	eventPackets eventKind = iota
	eventPosted
	eventTimer
)

type sequencedEvent struct {
	kind eventKind
	port uint16
	run  func()
}

// newSequencer must precede the start of the cluster's nodes.
func newSequencer(cluster *testCluster) *sequencer {
	s := &sequencer{cluster: cluster, sockets: map[*radio.Radio]*sequencedSocket{}, wakeup: make(chan struct{}, 1)}
	listen := cluster.listen
	cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
		conn := listen(link, port)
		s.sockets[link] = &sequencedSocket{PacketConn: conn, Socket: udpbatch.Adapt(conn), sequencer: s, port: port}
		return s.sockets[link]
	}
	return s
}

func (s *sequencer) enqueueEvent(event sequencedEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events = append(s.events, event)
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// takeEvent waits until all goroutines are blocked, and returns nil if they have queued nothing.
func (s *sequencer) takeEvent() (run func()) {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.events) == 0 {
		return nil
	}
	slices.SortStableFunc(s.events, func(a, b sequencedEvent) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.port, b.port))
	})
	run, s.events = s.events[0].run, s.events[1:]
	return run
}

// runFor replaces time.Sleep.
func (s *sequencer) runFor(duration time.Duration) {
	deadline, timeout := time.Now().Add(duration), time.After(duration)
	for {
		for run := s.takeEvent(); run != nil; run = s.takeEvent() {
			run()
		}
		if !time.Now().Before(deadline) {
			return
		}
		select {
		case <-s.wakeup:
		case <-timeout:
		}
	}
}

// connectFlow installs a session at both ends, because a QUIC handshake has goroutines and random numbers of its own.
func (s *sequencer) connectFlow(f flow, handshakeRoundTripTime time.Duration) {
	secret := make([]byte, aesSuite.computeSecretBytes())
	binary.BigEndian.PutUint16(secret, f.from.port())
	binary.BigEndian.PutUint16(secret[2:], f.to.port())
	for _, end := range []flow{f, {f.to, f.from}} {
		local, remote := end.from, end.to
		s.attachNode(local)
		var added *session
		local.updatePeer(remote.self.Name, func(p *peer) {
			added = newSession(p, netip.MustParseAddrPort(remote.address()), aesSuite, secret, end == f)
		})
		require.NoError(s.cluster.t, local.addSession(added, handshakeRoundTripTime))
		require.NoError(s.cluster.t, local.confirmSession(added, hello{remote.self.Disk, remote.self.Incarnation}))
	}
}

func (s *sequencer) attachNode(n *testNode) {
	socket := s.sockets[n.radio]
	if socket.transport != nil {
		return
	}
	socket.transport = n.Transport
	n.Transport.mutex.Lock()
	defer n.Transport.mutex.Unlock()
	n.post = func(run func()) { s.enqueueEvent(sequencedEvent{eventPosted, socket.port, run}) }
	n.scheduler.timer.Stop()
	n.scheduler.timer = time.AfterFunc(time.Hour, func() { s.enqueueEvent(sequencedEvent{eventTimer, socket.port, n.handleTimer}) })
}

// sequencedSocket passes the packets of one instant to its transport as one event.
type sequencedSocket struct {
	net.PacketConn
	udpbatch.Socket
	sequencer *sequencer
	port      uint16
	transport *Transport
	// unread is guarded by the mutex of the sequencer.
	unread []udpbatch.Packet
}

// ReadPackets returns only when the socket fails.
func (s *sequencedSocket) ReadPackets() ([]udpbatch.Packet, error) {
	for {
		packets, err := s.Socket.ReadPackets()
		if err != nil {
			return nil, err
		}
		s.sequencer.mutex.Lock()
		isQueued := len(s.unread) > 0
		for _, packet := range packets {
			s.unread = append(s.unread, udpbatch.Packet{Data: bytes.Clone(packet.Data), Source: packet.Source})
		}
		s.sequencer.mutex.Unlock()
		if !isQueued {
			s.sequencer.enqueueEvent(sequencedEvent{eventPackets, s.port, s.deliverPackets})
		}
	}
}

func (s *sequencedSocket) deliverPackets() {
	s.sequencer.mutex.Lock()
	packets := s.unread
	s.unread = nil
	s.sequencer.mutex.Unlock()
	require.Empty(s.sequencer.cluster.t, s.transport.handlePackets(packets), "a handshake makes the run irreproducible")
}
