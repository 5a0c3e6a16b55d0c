package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/platform"
)

var longFadeScale = timescale.New(2400 * time.Millisecond)

func TestSilentPeersShareOneBudget(t *testing.T) {
	const silence, step = 4 * time.Second, 100 * time.Millisecond
	for name, test := range map[string]struct {
		scale                timescale.Scale
		maxPackets, maxBytes uint64
	}{
		"short fades": {timescale.Scale{}, 700, 120 << 10},
		"long fades":  {longFadeScale, 300, 120 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			runOnStar(t, cleanLink, 30, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
				hub := flows[0].from
				hub.SetTimeScale(test.scale)
				for _, f := range flows {
					f.to.radio.SetConnected(false)
				}
				for stepIndex := range int(silence / step) {
					for _, f := range flows {
						hub.sendMessage(f.to.self.Name, []platform.Class{platform.ClassUrgent, platform.ClassData}[stepIndex%2], 500)
					}
					sleep(step)
				}
				sent := hub.radio.Stats()
				t.Log("packets:", sent.SentPackets, "bytes:", sent.SentBytes)
				require.Less(t, sent.SentPackets, test.maxPackets)
				require.Less(t, sent.SentBytes, test.maxBytes)

				for _, f := range flows {
					f.to.radio.SetConnected(true)
				}
				sleep(test.scale.FailureTimeout() + 500*time.Millisecond)
				for _, f := range flows {
					require.Len(t, f.to.listReceipts(), int(silence/step))
				}
			})
		})
	}
}

func TestEndOfOwnFadeResumesAllPeersAtOnce(t *testing.T) {
	runOnStar(t, cleanLink, 30, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		hub := flows[0].from
		hub.SetTimeScale(longFadeScale)
		flows[0].to.sendMessage("hub", platform.ClassHeartbeat, 100)
		sleep(cleanLink.RoundTripTime)
		hub.radio.SetConnected(false)
		for _, f := range flows {
			hub.sendMessage(f.to.self.Name, platform.ClassData, 1000)
		}
		sleep(2 * time.Second)
		hub.radio.SetConnected(true)
		flows[0].to.sendMessage("hub", platform.ClassHeartbeat, 100)
		sleep(3 * cleanLink.RoundTripTime)
		for _, f := range flows {
			require.Len(t, f.to.listReceipts(), 1)
		}
	})
}

func TestUrgentMessagesAreCopiedOnlyIfARoundTripMatters(t *testing.T) {
	for scale, expectedCopyCount := range map[timescale.Scale]uint64{{}: 20, longFadeScale: 0} {
		runOnStar(t, cleanLink, 1, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
			a := flows[0].from
			a.SetTimeScale(scale)
			for range 20 {
				a.sendMessage(flows[0].to.self.Name, platform.ClassUrgent, 100)
				sleep(time.Second)
			}
			require.Equal(t, expectedCopyCount, a.Stats().Overhead[PurposeRetransmission].Packets)
		})
	}
}

func TestOnlyDuplicatesOfWaitingMessagesAreDropped(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassUrgent, 100)
		countDeliveries := func(isConnected bool) int {
			time.Sleep(time.Second)
			b.takeReceipts()
			b.radio.SetConnected(isConnected)
			for range 10 {
				a.Send("b", platform.Service(platform.ClassUrgent), platform.ClassUrgent, encodedMessage{payload: make([]byte, 100)})
				time.Sleep(200 * time.Millisecond)
			}
			b.radio.SetConnected(true)
			time.Sleep(time.Second)
			return len(b.takeReceipts())
		}
		require.Equal(t, 1, countDeliveries(false))
		require.Equal(t, 10, countDeliveries(true))
	})
}

func TestAcksWaitLongerOnALongTimeScale(t *testing.T) {
	const messageCount = 100
	for scale, expectedAckCount := range map[timescale.Scale]int{{}: messageCount / 2, longFadeScale: messageCount / 6} {
		runOnStar(t, cleanLink, 1, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
			a, b := flows[0].from, flows[0].to
			a.SetTimeScale(scale) // The receiver follows the sender.
			for range messageCount {
				a.sendMessage(b.self.Name, platform.ClassData, 100)
				sleep(40 * time.Millisecond)
			}
			sleep(time.Second)
			require.InDelta(t, expectedAckCount, b.Stats().Overhead[PurposeAck].Packets, 2)
			require.Zero(t, a.Stats().Overhead[PurposeProbe].Packets)
		})
	}
}

func TestMessagesToAnAddressReuseItsSessionUntilARestart(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startNode("a"), cluster.startNode("b")
		sendToAddress := func() {
			for index := range 5 {
				a.SendToAddress(b.address(), platform.Service(platform.ClassUrgent), testMessage{index: index, size: 100})
				time.Sleep(2 * addressLookupLifetime)
			}
		}
		sendToAddress()
		require.Len(t, b.listReceipts(), 5)
		require.EqualValues(t, 1, a.Stats().HandshakeCount)

		b.crash()
		credentials, err := cluster.authority.IssueCredentials("c")
		require.NoError(t, err)
		b = cluster.startProcess(credentials, b.port())
		sendToAddress()
		require.Len(t, b.listReceipts(), 4, "the first message finds that the session has ended")
	})
}

func TestRestartedNodeSpacesItsHandshakes(t *testing.T) {
	const peerCount = 30
	link := narrowLink
	link.Loss = 0
	runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(peerCount, false)
		hub := flows[0].from
		hub.SetTimeScale(longFadeScale)
		startTime := time.Now()
		for _, f := range flows {
			hub.sendMessage(f.to.self.Name, platform.ClassUrgent, 100)
		}
		waitUntil(t, func() bool { return hub.Stats().HandshakeCount >= peerCount })
		sentBytes := hub.Stats().Overhead[PurposeHandshake].Bytes
		t.Log("duration:", time.Since(startTime), "bytes:", sentBytes)
		require.Less(t, sentBytes, uint64(peerCount*handshakeBytes*3/2))
		require.Less(t, time.Since(startTime), 5*time.Second)
	})
}

func TestLostDatagramsCauseNoAcks(t *testing.T) {
	const datagramCount, duration = 400, 4 * time.Second
	link := cleanLink
	link.Loss = 0.3
	runOnStar(t, link, 1, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		a, b := flows[0].from, flows[0].to
		for range datagramCount {
			a.sendMessage(b.self.Name, platform.ClassHeartbeat, 100)
			sleep(duration / datagramCount)
		}
		require.LessOrEqual(t, b.radio.Stats().SentPackets, uint64(duration/pingInterval))
	})
}

func TestLostSmallMessageCostsOnePacketDespiteASpentBudget(t *testing.T) {
	link := narrowLink
	link.RoundTripTime, link.Jitter, link.Loss = 145*time.Millisecond, 0, 0
	runOnStar(t, link, 20, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		hub, live := flows[0].from, flows[0].to
		hub.SetTimeScale(longFadeScale)
		for _, f := range flows[1:] {
			f.to.radio.SetConnected(false)
			hub.sendMessage(f.to.self.Name, platform.ClassData, 100)
		}
		sleep(time.Second)
		live.radio.SetConnected(false)
		hub.sendMessage(live.self.Name, platform.ClassData, 500)
		sleep(link.RoundTripTime)
		live.radio.SetConnected(true)
		sleep(2 * time.Second)
		require.Len(t, live.listReceipts(), 1)
		require.EqualValues(t, 1, live.radio.Stats().ReceivedPackets)
	})
}
