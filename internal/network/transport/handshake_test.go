package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// handshakeDroppingSocket loses the QUIC packets that are written while isDropping is set.
type handshakeDroppingSocket struct {
	net.PacketConn
	isDropping atomic.Bool
}

func (s *handshakeDroppingSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	if s.isDropping.Load() && packet[0] != packetSealed {
		return len(packet), nil
	}
	return s.PacketConn.WriteTo(packet, address)
}

func TestLostHelloIsNotTakenForCongestion(t *testing.T) {
	link := radio.Conditions{RoundTripTime: 150 * time.Millisecond, BitsPerSecond: 20e6}
	// The dialer a sends its hello after one round trip, and the acceptor b half a round trip later.
	for name, dropTime := range map[string]time.Duration{"a": 140 * time.Millisecond, "b": 215 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
				listen := cluster.listen
				cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
					return &handshakeDroppingSocket{PacketConn: listen(link, port)}
				}
				a, b := cluster.startPair()
				socket := map[string]*testNode{"a": a, "b": b}[name].socket.(*handshakeDroppingSocket)
				time.AfterFunc(dropTime, func() { socket.isDropping.Store(true) })
				time.AfterFunc(dropTime+200*time.Millisecond, func() { socket.isDropping.Store(false) })

				const messageBytes, overheadBytes = 120 << 10, 20 << 10
				latency := a.deliverMessage(t, b, platform.ClassBulk, messageBytes).latency
				time.Sleep(time.Second)
				t.Log("latency:", latency, "sent bytes:", a.radio.Stats().SentBytes, "round-trip time:", a.RoundTripTime("b"))
				require.Less(t, a.radio.Stats().SentBytes, uint64(messageBytes+overheadBytes))
				require.InEpsilon(t, link.RoundTripTime, a.RoundTripTime("b"), 0.1)
			})
		})
	}
}

func TestDialForAnUrgentMessagePassesThoseForData(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(4, false)
		a := flows[0].from
		for index := range 500 {
			name := fmt.Sprint("absent-", index)
			a.SetAddress(name, fmt.Sprint("127.0.0.1:", 3000+index))
			a.sendMessage(name, platform.ClassData, 100)
		}
		time.Sleep(100 * time.Millisecond)
		for _, f := range flows {
			require.Less(t, a.deliverMessage(t, f.to, platform.ClassUrgent, 100).latency, 600*time.Millisecond)
		}
	})
}
