package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	replyDelay      = 10 * time.Millisecond
	requestInterval = 300 * time.Millisecond
	requestBytes    = 4096
	replyBytes      = 50
	answerBytes     = 40
)

// answerMessages makes n send a message of sentBytes replyDelay after each ClassData message of receivedBytes.
func (n *testNode) answerMessages(receivedBytes, sentBytes int) {
	const class = platform.ClassData
	n.Handle(platform.Service(class), func(from ident.Member, payload []byte) {
		n.recordReceipt(from, class, payload)
		if len(payload) == receivedBytes {
			n.loop.AfterFunc(replyDelay, func() { n.transport.Send(from.Name, platform.Service(class), class, testMessage{size: sentBytes}) })
		}
	})
}

// startExchange returns a pair in which b replies to the requests of a, after the handshake and the MTU search.
func (c *testCluster) startExchange() (a, b *testNode) {
	a, b = c.startPair()
	b.answerMessages(requestBytes, replyBytes)
	a.sendRequests(20)
	a.takeReceipts()
	return a, b
}

func (n *testNode) sendRequests(count int) {
	for range count {
		n.sendMessage("b", platform.ClassData, requestBytes)
		time.Sleep(requestInterval)
	}
}

func TestExchangesNeedNoPacketsForAcks(t *testing.T) {
	for name, hasAnswer := range map[string]bool{"request and reply": false, "request, reply and answer": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
				a, b := cluster.startExchange()
				if hasAnswer {
					a.answerMessages(replyBytes, answerBytes)
					a.sendRequests(2)
				}
				countAcks := func() uint64 {
					return a.Stats().Overhead[PurposeAck].Packets + b.Stats().Overhead[PurposeAck].Packets
				}
				initialCount := countAcks()
				a.sendRequests(100)
				require.Equal(t, initialCount, countAcks())

				time.Sleep(deferredAckDelay)
				require.Equal(t, initialCount+1, countAcks())
				require.Zero(t, a.Stats().QueuedBytes+b.Stats().QueuedBytes)
			})
		})
	}
}

func TestLostReplyIsRepeatedAtTheProbeOfItsRequest(t *testing.T) {
	// A probe of b would deliver it one ack timeout of at least 65 ms later than usual.
	require.InDelta(t, 70*time.Millisecond, measureLostReply(t, true), float64(15*time.Millisecond), "after an urgent message")
	require.InDelta(t, 70*time.Millisecond+ackDelays[2]-ackDelays[1], measureLostReply(t, false), float64(15*time.Millisecond))
}

func measureLostReply(t *testing.T, followsUrgentMessage bool) (latency time.Duration) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startExchange()
		if followsUrgentMessage {
			a.sendMessage("b", platform.ClassUrgent, answerBytes)
			time.Sleep(requestInterval)
		}
		a.sendMessage("b", platform.ClassData, requestBytes)
		time.Sleep(27 * time.Millisecond)
		b.radio.SetConnected(false)
		time.Sleep(replyDelay)
		b.radio.SetConnected(true)
		time.Sleep(time.Minute)
		receipts := a.takeReceipts()
		require.Len(t, receipts, 1)
		latency = receipts[0].latency
	})
	return latency
}

func TestRepliesArriveOnceAndPromptlyUnderLoss(t *testing.T) {
	runInVirtualTime(t, degradedLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startExchange()
		time.Sleep(queueTimeout)
		a.takeReceipts()
		a.sendRequests(1000)
		time.Sleep(queueTimeout)
		var result latencies
		result.addReceipts(a.takeReceipts(), platform.ClassData)
		t.Log(result)
		require.Len(t, result, 1000)
		require.Less(t, result.computeQuantile(0.99), 4*degradedLink.RoundTripTime)
		require.Zero(t, a.Stats().DropCount+b.Stats().DropCount)
	})
}

func TestRepliesExpireWhenOnlyRequestsArrive(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startExchange()
		a.radio.SetBlocked([]netip.AddrPort{netip.MustParseAddrPort(b.address())}, nil)
		a.sendRequests(int(2 * queueTimeout / requestInterval))
		require.NotZero(t, b.Stats().DropCount)
	})
}

func TestDeferredAcksWaitLongerOnALongTimeScale(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startExchange()
		a.SetTimeScale(longFadeScale)
		b.SetTimeScale(longFadeScale)
		countOverhead := func() (packetCount uint64) {
			for _, stats := range []Stats{a.Stats(), b.Stats()} {
				packetCount += stats.Overhead[PurposeAck].Packets + stats.Overhead[PurposeProbe].Packets
			}
			return packetCount
		}
		initialCount := countOverhead()
		for range 10 {
			a.sendMessage("b", platform.ClassData, requestBytes)
			time.Sleep(2 * deferredAckDelay)
		}
		require.Equal(t, initialCount, countOverhead())
		time.Sleep(2 * deferredAckDelay)
		require.Zero(t, b.Stats().QueuedBytes)
	})
}
