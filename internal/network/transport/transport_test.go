package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestPayloadsArriveIntactOverUDP(t *testing.T) {
	a, b := newTestCluster(t, radio.Conditions{}).useLoopback().startPair()
	received := make(chan []byte, 1)
	b.Handle(platform.ServiceLog, func(_ ident.Member, payload []byte) { received <- payload })
	random := rand.NewChaCha8([32]byte{})
	sizes := []int{
		0, 1, 1400, 1420, 1440, maxPacketBytes, maxExpressBytes, maxExpressBytes + 1,
		udpbatch.MaxSegmentCount * maxPacketBytes, maxOrderedBytes, maxOrderedBytes + 1, platform.MaxMessageBytes,
	}
	for class := platform.ClassUrgent; class < classCount; class++ {
		for _, size := range sizes {
			expected := make([]byte, size)
			_, _ = random.Read(expected)
			a.Send("b", platform.ServiceLog, class, encodedMessage{payload: expected})
			a.sendMessage("b", platform.ClassHeartbeat, 1000)
			require.True(t, bytes.Equal(expected, <-received), "class %d, size %d", class, size)
		}
	}
	require.Equal(t, a.self, b.listReceipts()[0].from)
	require.EqualValues(t, 3*len(sizes), new(a.Stats()).SumService(platform.ServiceLog).Messages)
}

func TestEachMessageArrivesOnceUnderHeavyLoss(t *testing.T) {
	link := fieldLink
	link.Loss, link.Fades = 0.15, radio.Fades{MeanInterval: 2 * time.Second, Min: 100 * time.Millisecond, Max: 300 * time.Millisecond}
	runForReliableClasses(t, cleanLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		a, b := cluster.startPair()
		expected := []int{a.deliverMessage(t, b, platform.ClassData, 16).index}
		a.radio.SetConditions(link)
		for index := range 1000 {
			expected = append(expected, a.sendMessage("b", class, 16+5*index))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		var actual []int
		for _, r := range b.listReceipts() {
			actual = append(actual, r.index)
		}
		if class == platform.ClassUrgent {
			slices.Sort(actual)
		}
		require.Equal(t, expected, actual)
	})
}

func TestLargeMessageDoesNotDelaySmallOnes(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		large := a.sendMessage("b", platform.ClassData, 8<<20)
		time.Sleep(time.Second)
		for class := range classCount {
			require.Less(t, a.deliverMessage(t, b, class, 1000).latency, 100*time.Millisecond)
		}
		require.Positive(t, a.QueuedBytes("b"))
		require.True(t, b.MeasureProgress("a", platform.ClassData).IsReceivingUnordered)
		b.waitForMessage(t, a, large)
		require.Zero(t, a.QueuedBytes("b"))
	})
}

func TestAuthenticatedPeersNeedNoConnection(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.ScheduleHandshake("b")
		time.Sleep(200 * time.Millisecond)
		require.Zero(t, a.Stats().ConnectionCount+b.Stats().ConnectionCount)
		time.Sleep(time.Hour)
		for _, class := range []platform.Class{platform.ClassHeartbeat, platform.ClassUrgent} {
			require.Less(t, a.deliverMessage(t, b, class, 1000).latency, 25*time.Millisecond)
			require.Less(t, b.deliverMessage(t, a, class, 1000).latency, 25*time.Millisecond)
		}
		require.EqualValues(t, 1, a.Stats().HandshakeCount)
	})
}

func TestWholeClusterAuthenticatesToOneNode(t *testing.T) {
	runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(200, true)
		hub := flows[0].to
		for _, f := range flows {
			f.from.ScheduleHandshake("hub") // A leaf knows only one peer, so it does not delay its handshake.
		}
		start, peakConnectionCount := time.Now(), 0
		waitUntil(t, func() bool {
			peakConnectionCount = max(peakConnectionCount, hub.Stats().ConnectionCount)
			return hub.Stats().SessionCount >= len(flows)
		})
		t.Log("duration:", time.Since(start), "peak connections:", peakConnectionCount)
		waitUntil(t, func() bool { return hub.Stats().ConnectionCount == 0 })
		require.Less(t, time.Since(start), 15*time.Second)
	})
}

func TestFirstMessageWaitsOneRoundTrip(t *testing.T) {
	runForReliableClasses(t, cleanLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		a, b := cluster.startPair()
		require.Less(t, a.deliverMessage(t, b, class, 1000).latency, 75*time.Millisecond)
		time.Sleep(time.Second)
		t.Logf("dialer: %+v, acceptor: %+v", a.radio.Stats(), b.radio.Stats())
	})
}

func TestDialIsHedged(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		b.radio.SetConnected(false)
		time.AfterFunc(280*time.Millisecond, func() { b.radio.SetConnected(true) })
		// A single attempt would send at 0, 200 and 600 ms.
		require.Less(t, a.deliverMessage(t, b, platform.ClassData, 1000).latency, 400*time.Millisecond)
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, b.Stats().SessionCount)
		require.Zero(t, b.Stats().ConnectionCount)
	})
}

func TestSimultaneousDialsLoseAndReorderNothing(t *testing.T) {
	for offset := time.Duration(0); offset < 80*time.Millisecond; offset += 7 * time.Millisecond {
		runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
			a, b := cluster.startPair()
			b.learnAddress(a)
			for range 20 {
				a.sendMessage("b", platform.ClassData, 10_000)
				time.Sleep(offset)
				b.sendMessage("a", platform.ClassData, 10_000)
			}
			time.Sleep(10 * time.Second)
			for _, node := range []*testNode{a, b} {
				require.Len(t, node.listReceipts(), 20, "offset %v", offset)
				require.True(t, slices.IsSortedFunc(node.listReceipts(), func(a, b receipt) int { return a.index - b.index }), "offset %v", offset)
				require.Zero(t, node.Stats().ConnectionCount, "offset %v", offset)
				require.Zero(t, node.Stats().DropCount, "offset %v", offset)
			}
		})
	}
}

func TestIdleSessionSendsNothingAndStaysUsable(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.EnsureSession("b")
		a.deliverMessage(t, b, platform.ClassData, 100)
		time.Sleep(time.Second)
		packetCount := a.radio.Stats().SentPackets + b.radio.Stats().SentPackets
		time.Sleep(time.Hour)
		require.Equal(t, packetCount, a.radio.Stats().SentPackets+b.radio.Stats().SentPackets)
		require.True(t, a.HasSession("b") && b.HasSession("a"))
		require.Less(t, b.deliverMessage(t, a, platform.ClassData, 100).latency, 25*time.Millisecond)
		require.EqualValues(t, 1, a.Stats().HandshakeCount)
		require.Empty(t, a.listReconnects())
	})
}

func TestRestartedPeerIsReachedPromptly(t *testing.T) {
	for class := range classCount {
		runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
			a, b := cluster.startPair()
			a.deliverMessage(t, b, platform.ClassData, 100)
			time.Sleep(time.Second)
			b.crash()
			b = cluster.startProcess(b.credentials, b.port())

			// The first message meets a reset, and may be lost with the old connection.
			a.sendMessage("b", class, 100)
			time.Sleep(130 * time.Millisecond)
			require.Less(t, a.deliverMessage(t, b, class, 100).latency, 70*time.Millisecond, "class %d", class)
			require.Equal(t, b.self, b.deliverMessage(t, a, platform.ClassUrgent, 100).from)
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, []string{"b"}, a.listReconnects(), "class %d", class)
		})
	}
}

func TestRestartedPeerReceivesTheUnacknowledgedMessagesIntact(t *testing.T) {
	runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		expected := make([]byte, maxOrderedBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		a.Send("b", platform.ServiceLog, platform.ClassData, encodedMessage{payload: expected})
		last := a.sendMessage("b", platform.ClassData, 100)
		time.Sleep(150 * time.Millisecond) // b has acknowledged about half of expected.
		b.crash()
		b = cluster.startProcess(b.credentials, b.port())
		received := make(chan []byte, 1)
		b.Handle(platform.ServiceLog, func(_ ident.Member, payload []byte) { received <- payload })
		b.waitForMessage(t, a, last)
		require.Len(t, received, 1)
		require.True(t, bytes.Equal(expected, <-received))
	})
}

func TestSwappedAddressesDeliverNothingToTheWrongNode(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		c := cluster.startNode("c")
		a.learnAddress(c)
		a.deliverMessage(t, b, platform.ClassData, 100)
		a.deliverMessage(t, c, platform.ClassData, 100)
		time.Sleep(time.Second)
		b.crash()
		c.crash()
		b, c = cluster.startProcess(b.credentials, c.port()), cluster.startProcess(c.credentials, b.port())

		sendAllClasses(a, "b")
		sendAllClasses(a, "c")
		require.Empty(t, b.listReceipts())
		require.Empty(t, c.listReceipts())
		require.Contains(t, a.readLog(), `expected node \"b\", reached node \"c\"`)

		// a learns one address from the control state, and the other from an inbound connection.
		a.learnAddress(b)
		c.learnAddress(a)
		c.deliverMessage(t, a, platform.ClassUrgent, 100)
		for _, class := range reliableClasses {
			require.Less(t, a.deliverMessage(t, b, class, 100).latency, 200*time.Millisecond)
			require.Less(t, a.deliverMessage(t, c, class, 100).latency, 200*time.Millisecond)
		}
	})
}

func TestNewAddressReplacesASilentConnection(t *testing.T) {
	runForReliableClasses(t, cleanLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		time.Sleep(time.Second)
		b.crash()
		b = cluster.startProcess(b.credentials, 2000)
		a.learnAddress(b)
		require.Less(t, a.deliverMessage(t, b, class, 100).latency, 75*time.Millisecond)
	})
}

func TestLongPartitionDropsQueuesAndReportsTheReconnect(t *testing.T) {
	runForReliableClasses(t, cleanLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		a, b := cluster.startPair()
		for round := range 2 { // without a session, then with one
			b.radio.SetConnected(false)
			for range 5000 {
				a.sendMessage("b", class, 4096)
			}
			require.Less(t, a.QueuedBytes("b"), 17<<20)
			time.Sleep(2 * time.Minute)
			require.Zero(t, a.Stats().QueuedBytes)
			require.Len(t, a.listReconnects(), round)

			b.radio.SetConnected(true)
			time.Sleep(contactInterval + time.Second)
			require.Len(t, a.listReconnects(), round+1)
			a.deliverMessage(t, b, class, 100)
			time.Sleep(time.Second)
		}
	})
}

func TestSlowHandlerStopsTheSender(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		// The handler takes a tenth of the link's rate.
		b.Handle(platform.Service(platform.ClassData), func(from ident.Member, payload []byte) {
			b.recordReceipt(from, platform.ClassData, payload)
			time.Sleep(15 * time.Millisecond)
		})
		const messageCount = 3500
		for range messageCount {
			a.sendMessage("b", platform.ClassData, 4096)
		}
		time.Sleep(9 * time.Second)
		require.Greater(t, a.QueuedBytes("b"), 3<<20)
		require.Greater(t, queryNode(b, b.transport.InboxDelay), 5*time.Second)
		require.Less(t, a.deliverMessage(t, b, platform.ClassHeartbeat, 100).latency, 100*time.Millisecond)
		waitUntil(t, func() bool { return len(b.listReceipts()) == messageCount+1 })
		require.Zero(t, a.Stats().DropCount)
	})
}

func TestBlockedEventLoopIsASilentPeer(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		b.takeReceipts()
		b.loop.Post(func() { time.Sleep(4 * time.Second) })
		for range 48 {
			a.sendMessage("b", platform.ClassData, 256<<10)
		}
		time.Sleep(3 * time.Second)
		require.Greater(t, a.QueuedBytes("b"), 11<<20)
		require.Greater(t, a.MeasureDelivery("b").Silence, 2*time.Second)
		a.sendMessage("b", platform.ClassHeartbeat, 100)
		waitUntil(t, func() bool { return len(b.listReceipts()) == 49 })
		require.Equal(t, platform.ClassHeartbeat, b.listReceipts()[0].class)
	})
}

func TestLongBlockOfTheEventLoopDropsNoMessageWithoutAReport(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		b.loop.Post(func() { time.Sleep(10 * time.Second) })
		for range 48 {
			a.sendMessage("b", platform.ClassData, 256<<10)
		}
		time.Sleep(9 * time.Second)
		require.Positive(t, a.Stats().DropCount)
		require.Empty(t, a.listReconnects())
		waitUntil(t, func() bool { return len(a.listReconnects()) == 1 })
		a.deliverMessage(t, b, platform.ClassData, 100)
	})
}

func TestSendToAddressReachesAnyNodeIncludingTheSender(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startNode("a"), cluster.startNode("b")
		for index, target := range []*testNode{b, b, a} {
			a.SendToAddress(target.address(), platform.Service(platform.ClassUrgent), testMessage{index: 100 + index, size: 100})
			target.waitForMessage(t, a, 100+index)
			target.deliverMessage(t, a, platform.ClassBulk, 100)
		}
	})
}

func TestHeartbeatsMeasureTheRoundTripTime(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, _ := cluster.startPair()
		for _, expected := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} {
			cluster.conditions.RoundTripTime = expected
			a.radio.SetConditions(cluster.conditions)
			for range 150 {
				a.sendMessage("b", platform.ClassHeartbeat, 32)
				time.Sleep(100 * time.Millisecond)
			}
			for _, name := range []string{"b", "", "unknown"} {
				require.InEpsilon(t, expected, a.RoundTripTime(name), 0.1)
			}
		}
	})
}

// sendAllClasses sends messages of every class for longer than any timeout of the transport.
func sendAllClasses(from *testNode, to string) {
	for range 15 {
		for class := range classCount {
			from.sendMessage(to, class, 100)
		}
		time.Sleep(time.Second)
	}
}

func TestReconnectWaitsForRoomUnderTheTotalQueueLimit(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		sender, names := cluster.startNode("sender"), []string{"a", "b", "c", "d", "e", "f", "g", "h"}
		for _, name := range names {
			receiver := cluster.startNode(name)
			sender.learnAddress(receiver)
			sender.deliverMessage(t, receiver, platform.ClassData, 100)
		}
		for index := 0; sender.Stats().DropCount == 0; index++ {
			sender.sendMessage(names[index%len(names)], platform.ClassData, 64<<10)
		}
		for sender.Stats().QueuedBytes > maxTotalQueuedBytes*7/8 {
			require.Empty(t, sender.listReconnects())
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.Len(t, sender.listReconnects(), 1)
	})
}
