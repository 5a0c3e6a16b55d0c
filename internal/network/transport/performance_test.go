package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestHeartbeatsAndSmallMessagesPassSaturatedLinks(t *testing.T) {
	slowLink := fieldLink
	slowLink.BitsPerSecond = 2e6
	for name, test := range map[string]struct {
		link           radio.Conditions
		flowCount      int
		isInbound      bool
		minUtilization float64
	}{
		"one flow":             {fieldLink, 1, false, 0.85},
		"one flow, slow":       {slowLink, 1, false, 0.75},
		"one flow, degraded":   {degradedLink, 1, false, 0.7},
		"15 outbound":          {fieldLink, 15, false, 0.8},
		"15 inbound":           {fieldLink, 15, true, 0.8},
		"15 outbound degraded": {degradedLink, 15, false, 0.7},
		"15 inbound degraded":  {degradedLink, 15, true, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			result := measureSaturatedStar(t, test.link, test.flowCount, test.isInbound, 10*time.Second)
			require.Greater(t, result.megabitsPerSecond*1e6, test.minUtilization*float64(test.link.BitsPerSecond))
			require.Less(t, result.amplification, 1.1+3*test.link.Loss)
			require.Less(t, result.heartbeatLoss, 0.06+2*test.link.Loss)
			pathDelay := test.link.RoundTripTime/2 + test.link.Jitter
			require.Less(t, result.heartbeats.computeQuantile(0.5), pathDelay+radio.MaxQueueDelay*3/4)
			require.Less(t, result.small.computeQuantile(0.5), 2*pathDelay+radio.MaxQueueDelay)
		})
	}
}

// measureSaturatedStar returns the same result in every run. It measures for duration, after a warmup of 3 s.
func measureSaturatedStar(t *testing.T, link radio.Conditions, flowCount int, isInbound bool, duration time.Duration) (result saturationResult) {
	runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
		events := newSequencer(cluster)
		flows := cluster.startStar(flowCount, isInbound)
		for index, f := range flows { // Every second handshake has passed a full queue.
			events.connectFlow(f, link.RoundTripTime+link.Jitter+time.Duration(index%2)*radio.MaxQueueDelay)
		}
		t.Log("warmup:", runSaturation(flows, 3*time.Second, events.runFor))
		result = runSaturation(flows, duration, events.runFor)
		t.Log("result:", result)
	})
	return result
}

func TestSaturatedStarIsReproducible(t *testing.T) {
	require.Equal(t, measureSaturatedStar(t, degradedLink, 4, true, time.Second), measureSaturatedStar(t, degradedLink, 4, true, time.Second))
}

func TestThroughputRecoversWhenThePathGetsLonger(t *testing.T) {
	runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(1, false)
		saturateFlows(flows, 2*time.Second)
		flows[0].to.radio.SetConditions(degradedLink)
		t.Log("first 8 s:", saturateFlows(flows, 8*time.Second))
		result := saturateFlows(flows, 5*time.Second)
		t.Log("next 5 s:", result)
		require.Greater(t, result.megabitsPerSecond, 10.0)
	})
}

func TestThroughputRecoversWhenThePathGetsSlightlyLonger(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(1, false)
		saturateFlows(flows, time.Second)
		flows[0].to.radio.SetConditions(radio.Conditions{RoundTripTime: 85 * time.Millisecond})
		saturateFlows(flows, 16*time.Second)
		require.Greater(t, saturateFlows(flows, 2*time.Second).megabitsPerSecond, 15.0)
	})
}

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	runInVirtualTime(t, degradedLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		for range 300 { // Sparse packets find a round-trip time that no packet of a dense train reaches.
			a.deliverMessage(t, b, platform.ClassData, 1000)
		}
		result := saturateFlows([]flow{{a, b}}, 10*time.Second)
		t.Log("after sparse traffic:", result)
		require.Greater(t, result.megabitsPerSecond, 10.0)
	})
}

func TestFullDownlinkDoesNotSlowTheUplink(t *testing.T) {
	runInVirtualTime(t, degradedLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(8, false)
		outbound, inbound := flows[:4], flows[4:]
		for index, f := range inbound {
			inbound[index] = flow{f.to, f.from}
			f.to.learnAddress(f.from)
		}
		for _, f := range flows {
			for range 30 { // Each path learns its length without a queue.
				f.from.deliverMessage(t, f.to, platform.ClassData, 1000)
			}
		}
		saturateBothDirections := func(duration time.Duration) []saturationResult {
			inboundResult := make(chan saturationResult)
			go func() { inboundResult <- saturateFlows(inbound, duration) }()
			return []saturationResult{saturateFlows(outbound, duration), <-inboundResult}
		}
		t.Log("first 3 s:", saturateBothDirections(3*time.Second))
		for _, result := range saturateBothDirections(10 * time.Second) {
			require.Greater(t, result.megabitsPerSecond, 11.0)
		}
	})
}

func TestEveryNewSessionFillsALongPath(t *testing.T) {
	runInVirtualTime(t, degradedLink, func(t *testing.T, cluster *testCluster) {
		for _, f := range cluster.startStar(3, true) {
			require.Greater(t, saturateFlows([]flow{f}, 4*time.Second).megabitsPerSecond, 2.0)
			time.Sleep(2 * time.Second)
		}
	})
}

func TestFreshAndIdleConnectionsNeedNoSlowStart(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		// 256 KiB occupy the link for 110 ms. The handshake takes 40 ms, and the path 20 ms.
		fresh := a.deliverMessage(t, b, platform.ClassData, 256<<10).latency
		time.Sleep(10 * time.Second)
		idle := a.deliverMessage(t, b, platform.ClassData, 256<<10).latency
		t.Log("fresh:", fresh, "idle:", idle)
		require.Less(t, fresh, 190*time.Millisecond)
		require.Less(t, idle, 145*time.Millisecond)
	})
}

func TestLatencyTailUnderLoss(t *testing.T) {
	limits := map[platform.Class]time.Duration{platform.ClassUrgent: 45 * time.Millisecond, platform.ClassData: 160 * time.Millisecond}
	runForReliableClasses(t, fieldLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		result := measureLatency(cluster, class, 3000)
		t.Log(result)
		require.Len(t, result, 3000)
		require.Less(t, result.computeQuantile(0.99), limits[class])
	})
}

func TestDeliveryResumesRightAfterAFade(t *testing.T) {
	// One probe interval and the path; for a stream also the round trip of the probe.
	limits := map[platform.Class]time.Duration{platform.ClassUrgent: 65 * time.Millisecond, platform.ClassData: 110 * time.Millisecond}
	runForReliableClasses(t, cleanLink, func(t *testing.T, cluster *testCluster, class platform.Class) {
		result := measureResume(cluster, class, 100)
		t.Log(result)
		require.Less(t, result.computeQuantile(1), limits[class])
	})
}

func TestBacklogOfAFadeDoesNotDelayUrgentMessages(t *testing.T) {
	runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
		result := measureFadesUnderLoad(cluster, 16, 12<<10)
		t.Log("sent during the fade:", result.during, "after it:", result.after, "p98 of data:", result.data.computeQuantile(0.98))
		require.Less(t, result.during.computeQuantile(0.5), 90*time.Millisecond)
		require.Less(t, result.after.computeQuantile(0.5), 90*time.Millisecond)
		require.Less(t, result.data.computeQuantile(0.98), 405*time.Millisecond)
	})
}

func TestBacklogOfOneMessageIsNotPaced(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		const fadeDuration = 290 * time.Millisecond
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		time.Sleep(time.Second)
		b.radio.SetConnected(false)
		index := a.sendMessage("b", platform.ClassData, backlogBurstBytes+1000)
		time.Sleep(fadeDuration)
		b.radio.SetConnected(true)
		require.Less(t, b.waitForMessage(t, a, index).latency-fadeDuration, 110*time.Millisecond)
	})
}

func TestOnlyAShortUrgentLanePassesAFullWindow(t *testing.T) {
	link := radio.Conditions{RoundTripTime: 400 * time.Millisecond, BitsPerSecond: 20e6}
	for _, urgentBytes := range []int{shortLaneBytes / 2, shortLaneBytes + 1} {
		runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
			a, b := cluster.startPair()
			a.deliverMessage(t, b, platform.ClassData, 100)
			time.Sleep(time.Second)
			// The lost data fills the window until the first ack, one round trip after the fade.
			a.radio.SetConnected(false)
			a.sendMessage("b", platform.ClassData, maxOrderedBytes)
			time.Sleep(9 * link.RoundTripTime)
			a.radio.SetConnected(true)
			latency := b.waitForMessage(t, a, a.sendMessage("b", platform.ClassUrgent, urgentBytes)).latency
			require.Equal(t, urgentBytes < shortLaneBytes, latency < link.RoundTripTime, "%d urgent bytes took %v", urgentBytes, latency)
		})
	}
}

func TestSilentPeersDoNotSlowTheOthers(t *testing.T) {
	runInVirtualTime(t, fieldLink, func(t *testing.T, cluster *testCluster) {
		flows := cluster.startStar(8, false)
		saturateFlows(flows, 2*time.Second)
		for _, f := range flows[1:] {
			f.to.radio.SetConnected(false)
		}
		result := saturateFlows(flows, 3*time.Second)
		t.Log(result)
		require.Greater(t, result.megabitsPerSecond, 14.0)
	})
}

func runForReliableClasses(t *testing.T, link radio.Conditions, test func(*testing.T, *testCluster, platform.Class)) {
	for name, class := range reliableClasses {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) { test(t, cluster, class) })
		})
	}
}
