package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/handshake/quichandshake"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	cleanLink    = radio.Conditions{RoundTripTime: 40 * time.Millisecond, BitsPerSecond: 20e6}
	fieldLink    = radio.Conditions{RoundTripTime: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01, BitsPerSecond: 20e6}
	degradedLink = radio.Conditions{RoundTripTime: 150 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.05, BitsPerSecond: 20e6}

	reliableClasses = map[string]platform.Class{"urgent": platform.ClassUrgent, "data": platform.ClassData}
)

// testCluster runs real transports, each with an event loop and a radio.
type testCluster struct {
	t          testing.TB
	authority  *pki.Authority
	conditions radio.Conditions
	// listen opens the socket of a node. It may ignore port.
	listen     func(link *radio.Radio, port uint16) net.PacketConn
	startCount uint64
	isVirtual  bool
	// sequencer, if set, replaces the event loops and the handshakes.
	sequencer *sequencer
}

func newTestCluster(t testing.TB, conditions radio.Conditions) *testCluster {
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	var network radio.MemoryNetwork
	return &testCluster{t: t, authority: authority, conditions: conditions, listen: func(link *radio.Radio, port uint16) net.PacketConn {
		return link.Wrap(network.Listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)))
	}}
}

// useLoopback makes later nodes use plain UDP sockets.
func (c *testCluster) useLoopback() *testCluster {
	c.listen = func(*radio.Radio, uint16) net.PacketConn {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(c.t, err)
		return socket
	}
	return c
}

// runInVirtualTime runs test in a synctest bubble, where time.Sleep is exact and takes no real time.
func runInVirtualTime(t *testing.T, conditions radio.Conditions, test func(t *testing.T, cluster *testCluster)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, conditions)
		cluster.isVirtual = true
		test(t, cluster)
	})
}

// receipt describes one received message. Tests use the class as the service, so that the receiver learns it.
type receipt struct {
	from        ident.Member
	class       platform.Class
	index, size int
	latency     time.Duration
}

// testNode has the methods of its transport for the goroutine of a test. Code on the event loop uses transport itself.
type testNode struct {
	transport   *Transport
	self        ident.Member
	credentials *pki.Credentials
	socket      net.PacketConn
	radio       *radio.Radio
	loop        Loop
	// call runs event on the loop, and waits for it.
	call func(event func())
	stop func()

	mutex      sync.Mutex
	sentCount  int
	receipts   []receipt
	reconnects []string
	log        bytes.Buffer
}

func (c *testCluster) startNode(name string) *testNode {
	credentials, err := c.authority.IssueCredentials(name)
	require.NoError(c.t, err)
	return c.startProcess(credentials, uint16(1000+c.startCount))
}

// startPair starts two nodes, of which the first knows the address of the second.
func (c *testCluster) startPair() (a, b *testNode) {
	a, b = c.startNode("a"), c.startNode("b")
	a.learnAddress(b)
	return a, b
}

func (c *testCluster) startProcess(credentials *pki.Credentials, port uint16) *testNode {
	c.startCount++
	n := &testNode{
		self: ident.Member{Name: credentials.Name(), Disk: 7, Incarnation: c.startCount}, credentials: credentials, radio: radio.New(c.startCount, c.conditions),
	}
	n.socket = c.listen(n.radio, port)
	socket, err := udpbatch.Adapt(n.socket)
	require.NoError(c.t, err)
	stopLoop := func() {}
	if c.sequencer != nil {
		c.sequencer.attachNode(n, socket)
	} else {
		stopLoop = n.startLoop(c.t, socket, c.isVirtual)
	}
	n.stop = sync.OnceFunc(func() {
		stopLoop()
		require.NoError(c.t, socket.Close())
	})
	c.t.Cleanup(n.stop)
	return n
}

func (n *testNode) startLoop(t testing.TB, socket udpbatch.Socket, isVirtual bool) (stop func()) {
	loop := eventloop.New(time.Now)
	if !isVirtual {
		var err error
		loop, err = eventloop.Open(time.Now)
		require.NoError(t, err)
	}
	n.loop, n.call = loop, func(event func()) { _ = loop.Call(context.Background(), event) } // A stopped node does nothing.
	handshaker := quichandshake.New(quichandshake.Config{
		Self: n.self, Credentials: n.credentials, LocalAddress: n.socket.LocalAddr(), Loop: loop, Logger: n.newLogger(),
	})
	n.createTransport(socket, handshaker)
	require.NoError(t, handshaker.Listen(n.transport))
	require.NoError(t, socket.StartReading(loop, n.transport.HandlePackets))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { loop.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
		require.NoError(t, handshaker.Close())
		require.NoError(t, loop.Close())
	}
}

func (n *testNode) newLogger() *slog.Logger { return slog.New(slog.NewTextHandler(n, nil)) }

func (n *testNode) createTransport(socket udpbatch.Writer, handshaker handshake.Handshaker) {
	n.transport = New(Config{
		Self: n.self, Loop: n.loop, Socket: socket, Handshaker: handshaker, Random: rand.New(rand.NewPCG(n.self.Incarnation, 0)), Logger: n.newLogger(),
	})
	for class := range classCount {
		n.transport.Handle(platform.Service(class), func(from ident.Member, payload []byte) { n.recordReceipt(from, class, payload) })
	}
	n.transport.OnReconnect(func(name string) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.reconnects = append(n.reconnects, name)
	})
}

// crash stops the node without a word to its peers.
func (n *testNode) crash() {
	n.radio.SetConnected(false)
	n.stop()
}

func (n *testNode) address() string { return n.socket.LocalAddr().String() }
func (n *testNode) port() uint16    { return netip.MustParseAddrPort(n.address()).Port() }

func (n *testNode) learnAddress(other *testNode) { n.SetAddress(other.self.Name, other.address()) }

// testMessage starts with its index and its send time. The rest is arbitrary.
type testMessage struct{ index, size int }

func (m testMessage) SizeVT() int { return m.size }

func (m testMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.BigEndian.PutUint64(buffer, uint64(m.index))
	binary.BigEndian.PutUint64(buffer[8:], uint64(time.Now().UnixNano()))
	return m.size, nil
}

func (n *testNode) sendMessage(to string, class platform.Class, size int) (index int) {
	index = n.sentCount
	n.sentCount++
	n.Send(to, platform.Service(class), class, testMessage{index, size})
	return index
}

// deliverMessage sends a message and waits for its receipt.
func (n *testNode) deliverMessage(t testing.TB, to *testNode, class platform.Class, size int) receipt {
	t.Helper()
	return to.waitForMessage(t, n, n.sendMessage(to.self.Name, class, size))
}

func (n *testNode) waitForMessage(t testing.TB, from *testNode, index int) (found receipt) {
	t.Helper()
	waitUntil(t, func() bool {
		return slices.ContainsFunc(n.listReceipts(), func(r receipt) bool {
			found = r
			return r.from == from.self && r.index == index
		})
	})
	return found
}

func (n *testNode) recordReceipt(from ident.Member, class platform.Class, payload []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sendTime := time.Unix(0, int64(binary.BigEndian.Uint64(payload[8:])))
	n.receipts = append(n.receipts, receipt{from, class, int(binary.BigEndian.Uint64(payload)), len(payload), time.Since(sendTime)})
}

func (n *testNode) listReceipts() []receipt {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clip(n.receipts)
}

func (n *testNode) takeReceipts() []receipt {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	receipts := n.receipts
	n.receipts = nil
	return receipts
}

func (n *testNode) listReconnects() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clip(n.reconnects)
}

// Write receives the node's log.
func (n *testNode) Write(line []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.Write(line)
}

func (n *testNode) readLog() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.String()
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition is still false after one minute")
	}
}
