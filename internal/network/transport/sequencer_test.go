package transport

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform"
)

// sequencer makes a run in virtual time reproducible. The runtime orders the timers and goroutines of one instant at
// random, so the sequencer queues the events of all transports, and runs them in a fixed order on the test's goroutine.
type sequencer struct {
	cluster *testCluster
	origin  time.Time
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
	eventIdle
)

type sequencedEvent struct {
	kind eventKind
	port uint16
	run  func()
}

// newSequencer must precede the start of the cluster's nodes.
func newSequencer(cluster *testCluster) *sequencer {
	cluster.sequencer = &sequencer{cluster: cluster, origin: time.Now(), wakeup: make(chan struct{}, 1)}
	return cluster.sequencer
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
	var id handshake.SessionID
	binary.BigEndian.PutUint16(id[:], f.from.port())
	binary.BigEndian.PutUint16(id[2:], f.to.port())
	for _, end := range []flow{f, {f.to, f.from}} {
		local, remote := end.from.transport, end.to.self
		require.NoError(s.cluster.t, local.AddSession(handshake.Session{
			ID: id, PeerName: remote.Name, Address: netip.MustParseAddrPort(end.to.address()), RoundTripTime: handshakeRoundTripTime,
			Sealer: newTestCipher(end.from.port()), Opener: newTestCipher(end.to.port()),
		}))
		require.NoError(s.cluster.t, local.ConfirmSession(id, handshake.Hello{Disk: remote.Disk, Incarnation: remote.Incarnation}))
	}
}

func newTestCipher(key uint16) cipher.AEAD {
	// Both fail only for a wrong size.
	block, _ := aes.NewCipher(binary.BigEndian.AppendUint16(make([]byte, 14), key))
	aead, _ := cipher.NewGCM(block)
	return aead
}

// attachNode gives n no handshaker, because a handshake would make the run irreproducible.
func (s *sequencer) attachNode(n *testNode, socket udpbatch.Socket) {
	n.loop, n.call = sequencedLoop{s, n.port(), eventPosted}, func(event func()) { event() }
	n.createTransport(socket, absentHandshaker{})
	require.NoError(s.cluster.t, socket.StartReading(sequencedLoop{s, n.port(), eventPackets}, n.transport.HandlePackets))
}

// absentHandshaker panics at a dial, and at a packet of a handshake.
type absentHandshaker struct{ handshake.Handshaker }

func (absentHandshaker) CountConnections() int { return 0 }

// sequencedLoop is the Loop of one node, and the udpbatch.Loop of its socket.
type sequencedLoop struct {
	*sequencer
	port       uint16
	postedKind eventKind
}

func (l sequencedLoop) Now() time.Duration              { return time.Since(l.origin) }
func (sequencedLoop) WallTime() time.Time               { return time.Now() }
func (sequencedLoop) SetRoundTripTime(time.Duration)    {}
func (sequencedLoop) SuspendTick()                      {}
func (sequencedLoop) ShouldYield() bool                 { return false }
func (sequencedLoop) WatchDescriptor(int, func()) error { return errors.ErrUnsupported }
func (l sequencedLoop) Post(event func()) {
	l.enqueueEvent(sequencedEvent{l.postedKind, l.port, event})
}
func (l sequencedLoop) RunBeforeIdle(callback func()) {
	l.enqueueEvent(sequencedEvent{eventIdle, l.port, callback})
}

func (l sequencedLoop) AfterFunc(delay time.Duration, callback func()) platform.Timer {
	timer := &sequencedTimer{}
	time.AfterFunc(delay, func() {
		l.enqueueEvent(sequencedEvent{eventTimer, l.port, func() {
			if !timer.isStopped {
				callback()
			}
		}})
	})
	return timer
}

type sequencedTimer struct{ isStopped bool }

func (t *sequencedTimer) Stop() { t.isStopped = true }
