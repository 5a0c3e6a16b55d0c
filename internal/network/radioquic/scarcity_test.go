package radioquic_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
)

// reorderingSocket delays each packet that it sends by up to maxDelay.
type reorderingSocket struct {
	net.PacketConn
	maxDelay time.Duration
	mutex    sync.Mutex
	random   *rand.Rand
}

func (s *reorderingSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packet = bytes.Clone(packet)
	time.AfterFunc(time.Duration(s.random.Int64N(int64(s.maxDelay))), func() { _, _ = s.PacketConn.WriteTo(packet, address) })
	return len(packet), nil
}

func (f *fixture) connectEcho(t *testing.T, clientSocket, serverSocket net.PacketConn) {
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials("server")
	require.NoError(t, err)
	server, err := radioquic.ServeHTTP3(serverSocket, credentials.APIServerTLS(), connect.NewBidiStreamHandler(procedure, echoMessages), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	transport := radioquic.NewHTTP3Transport(clientSocket, authority.Trust().APIClientTLS(), nil)
	t.Cleanup(func() { require.NoError(t, transport.Close()) })
	f.client = connect.NewClient[message, message](&http.Client{Transport: transport}, "https://"+serverSocket.LocalAddr().String()+procedure)
}

func TestReorderedPacketsAreNotSentAgain(t *testing.T) {
	const messageBytes, maxDelay = 2 << 20, 50 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		t.Cleanup(func() { time.Sleep(maxDelay) })
		listen := func(address string, seed uint64) net.PacketConn {
			_, socket := f.listen(t, address)
			return &reorderingSocket{PacketConn: socket, maxDelay: maxDelay, random: rand.New(rand.NewPCG(seed, 0))}
		}
		f.connectEcho(t, listen("127.0.0.1:2001", 1), listen("127.0.0.1:1001", 2))
		stream, start := f.openStream(t), time.Now()
		require.NoError(t, exchangeMessage(stream, messageBytes))
		sentCount := f.path.TakeCounts().SentCount
		t.Log(time.Since(start), sentCount)
		require.Less(t, time.Since(start), 4*time.Second)
		require.Less(t, sentCount, 3*messageBytes/2/1200, "the request and its acknowledgements; the echo is compressed")
	})
}

func TestSequenceNumbersSurviveSegmentedWrites(t *testing.T) {
	listen := func() net.PacketConn {
		socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		return socket
	}
	for _, clientSocket := range []net.PacketConn{listen(), &reorderingSocket{PacketConn: listen(), maxDelay: 2 * time.Millisecond, random: rand.New(rand.NewPCG(1, 0))}} {
		f := &fixture{}
		f.connectEcho(t, clientSocket, listen())
		require.NoError(t, exchangeMessage(f.openStream(t), 1<<20))
	}
}

func TestSmallMessageTakesOnePacket(t *testing.T) {
	const messageCount = 100
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(t)
		require.NoError(t, exchangeMessage(stream, 1<<20)) // The search for the path's MTU ends.
		f.path.TakeCounts()
		for range messageCount {
			require.NoError(t, exchangeMessage(stream, 200))
		}
		sentCount := f.path.TakeCounts().SentCount
		t.Log(sentCount)
		require.Less(t, sentCount, 2*messageCount*5/4, "each packet carries the previous one's acknowledgement")
	})
}

func TestProbesFollowTheTimeScale(t *testing.T) {
	const fade = 2 * time.Second
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.timeScale = timescale.New(2400 * time.Millisecond)
		stream := f.openStream(t)
		time.Sleep(time.Second) // The server then has nothing to repeat.
		f.path.TakeCounts()
		start := time.Now()
		f.serverRadio.SetConnected(false)
		time.AfterFunc(fade, func() { f.serverRadio.SetConnected(true) })
		require.NoError(t, exchangeMessage(stream, 200))
		require.Less(t, time.Since(start), fade+500*time.Millisecond)
		sentCount := f.path.TakeCounts().SentCount
		t.Log(sentCount)
		require.Less(t, sentCount, 40)
	})
}

func TestFrameHeadersOfALargeMessageNeedNoPacket(t *testing.T) {
	const messageCount = 100
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(t)
		require.NoError(t, exchangeMessage(stream, 1<<20))
		f.path.TakeCounts()
		for range messageCount {
			require.NoError(t, exchangeMessage(stream, 4096))
		}
		require.Less(t, f.path.TakeCounts().SentCount, 580, "with a packet for the frame headers the count is about 630")
	})
}
