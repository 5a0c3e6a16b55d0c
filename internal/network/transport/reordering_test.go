package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/radio"
)

// reorderingConn delays each packet that it has received by a random time of up to maxDelay.
type reorderingConn struct {
	net.PacketConn
	packets chan reorderedPacket
	done    chan struct{}
}

type reorderedPacket struct {
	data   []byte
	source net.Addr
}

func newReorderingConn(conn net.PacketConn, maxDelay time.Duration) *reorderingConn {
	c := &reorderingConn{PacketConn: conn, packets: make(chan reorderedPacket), done: make(chan struct{})}
	go func() {
		defer close(c.done)
		random, buffer := rand.New(rand.NewPCG(1, 1)), make([]byte, maxPacketBytes)
		for length, source, err := conn.ReadFrom(buffer); err == nil; length, source, err = conn.ReadFrom(buffer) {
			packet := reorderedPacket{bytes.Clone(buffer[:length]), source}
			time.AfterFunc(time.Duration(random.Int64N(int64(maxDelay))), func() {
				select {
				case c.packets <- packet:
				case <-c.done:
				}
			})
		}
	}()
	return c
}

func (c *reorderingConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-c.packets:
		return copy(buffer, packet.data), packet.source, nil
	case <-c.done:
		return 0, nil, net.ErrClosed
	}
}

func TestReorderingIsNotTakenForLoss(t *testing.T) {
	for name, loss := range map[string]float64{"without loss": 0, "with loss": 0.01} {
		t.Run(name, func(t *testing.T) {
			link := radio.Conditions{RoundTripTime: 20 * time.Millisecond, Loss: loss, BitsPerSecond: 20e6}
			runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
				listen := cluster.listen
				cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
					return newReorderingConn(listen(link, port), 50*time.Millisecond)
				}
				flows := cluster.startStar(1, false)
				t.Log("first second:", saturateFlows(flows, time.Second))
				result := saturateFlows(flows, 4*time.Second)
				t.Log(result, "acks:", flows[0].to.Stats().Overhead[PurposeAck].Packets)
				require.Greater(t, result.megabitsPerSecond, 12.0)
				require.Less(t, result.amplification, 1.15)
			})
		})
	}
}
