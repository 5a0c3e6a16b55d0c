package transport

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a := cluster.startNode("a")
		cluster.authority = newTestCluster(t, cleanLink).authority
		foreign := cluster.startNode("b")
		for _, f := range []flow{{a, foreign}, {foreign, a}} {
			f.from.learnAddress(f.to)
			sendAllClasses(f.from, f.to.self.Name)
			require.Empty(t, f.to.listReceipts())
			require.Contains(t, f.from.readLog(), "does not belong to cluster")
		}
	})
}

func TestRevokedNodeIsCutOffInBothDirections(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		b.takeReceipts()
		b.Revoke("a")
		sendAllClasses(a, "b")
		sendAllClasses(b, "a")
		require.Empty(t, a.listReceipts())
		require.Empty(t, b.listReceipts())
		require.Zero(t, b.Stats().SessionCount)
		require.Contains(t, a.readLog(), "revoked")
		require.Less(t, a.radio.Stats().SentBytes, uint64(200<<10), "a refused node must back off")
	})
}

func TestUnknownProtocolVersionIsReported(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		b.stop()
		socket := cluster.listen(b.radio, b.port())
		defer socket.Close()
		endpoint := radioquic.NewEndpoint(socket, radioquic.Options{})
		defer endpoint.Close()
		tlsConfig := b.credentials.PeerTLS("")
		tlsConfig.NextProtos = []string{"furrow/999"}
		require.NoError(t, endpoint.Listen(tlsConfig))

		sendAllClasses(a, "b")
		require.Contains(t, a.readLog(), `supports none of the protocols [\"furrow/2\"]`)
	})
}

// recordingSocket keeps a copy of each packet that it sends.
type recordingSocket struct {
	net.PacketConn
	mutex   sync.Mutex
	packets [][]byte
}

func (s *recordingSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.packets = append(s.packets, bytes.Clone(packet))
	return s.PacketConn.WriteTo(packet, address)
}

func (s *recordingSocket) listPackets() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.packets)
}

func TestRecordedPacketsRevealNothingAndCannotBeReplayed(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		listen := cluster.listen
		cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
			return &recordingSocket{PacketConn: listen(link, port)}
		}
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		secret := []byte("a payload that must stay private")
		for class := range classCount {
			a.Send("b", platform.Service(class), class, encodedMessage{payload: secret})
		}
		time.Sleep(time.Second)
		require.Len(t, b.takeReceipts(), 1+int(classCount))

		replayer := cluster.startNode("replayer").socket
		for _, packet := range a.socket.(*recordingSocket).listPackets() {
			require.NotContains(t, string(packet), string(secret))
			notice := append([]byte{packetUnknownSession}, packet[1:]...)
			for _, target := range []*testNode{a, b} {
				for _, replayed := range [][]byte{packet, packet[:len(packet)/2], notice} {
					_, err := replayer.WriteTo(replayed, target.socket.LocalAddr())
					require.NoError(t, err)
				}
			}
		}
		time.Sleep(50 * time.Millisecond)
		require.Empty(t, a.listReceipts())
		require.Empty(t, b.listReceipts())
		for _, class := range reliableClasses {
			require.Less(t, a.deliverMessage(t, b, class, 100).latency, 35*time.Millisecond)
		}
	})
}

func TestLatePacketFromAnotherAddressDoesNotRedirectTheSession(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		listen := cluster.listen
		cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
			return &recordingSocket{PacketConn: listen(link, port)}
		}
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		time.Sleep(time.Second)
		a.radio.SetConnected(false)
		a.sendMessage("b", platform.ClassHeartbeat, 100)
		packets := a.socket.(*recordingSocket).listPackets()
		time.Sleep(time.Second)
		a.radio.SetConnected(true)
		a.deliverMessage(t, b, platform.ClassData, 100)

		silent := listen(radio.New(0, cleanLink), 2000)
		defer silent.Close()
		_, err := silent.WriteTo(packets[len(packets)-1], b.socket.LocalAddr())
		require.NoError(t, err)
		time.Sleep(time.Second)
		b.sendMessage("a", platform.ClassData, 100)
		time.Sleep(35 * time.Millisecond)
		require.Len(t, a.listReceipts(), 1)
	})
}
