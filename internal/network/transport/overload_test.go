package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

var narrowLink = radio.Conditions{RoundTripTime: 100 * time.Millisecond, Jitter: 30 * time.Millisecond, Loss: 0.02, BitsPerSecond: 800e3}

// runOnStar runs test reproducibly on leafCount flows that have sessions. sleep replaces time.Sleep.
func runOnStar(t *testing.T, link radio.Conditions, leafCount int, isInbound bool, test func(t *testing.T, flows []flow, sleep func(time.Duration))) {
	runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
		events := newSequencer(cluster)
		flows := cluster.startStar(leafCount, isInbound)
		for _, f := range flows {
			events.connectFlow(f, link.RoundTripTime+link.Jitter)
		}
		test(t, flows, events.runFor)
	})
}

// countTraffic returns the bytes that the senders of flows have offered to their radios, and the payload that has arrived.
func countTraffic(flows []flow) (sentBytes, deliveredBytes float64) {
	isCounted := map[*testNode]bool{}
	for _, f := range flows {
		if !isCounted[f.from] {
			sentBytes += float64(f.from.radio.Stats().SentBytes)
		}
		if !isCounted[f.to] {
			for _, r := range f.to.listReceipts() {
				deliveredBytes += float64(r.size)
			}
		}
		isCounted[f.from], isCounted[f.to] = true, true
	}
	return sentBytes, deliveredBytes
}

func TestStandingOverloadStaysWithinTheLinkAndDrains(t *testing.T) {
	const step, overloadDuration, messageBytes = 10 * time.Millisecond, 10 * time.Second, 1000
	for name, class := range reliableClasses {
		for direction, isInbound := range map[string]bool{"uplink": false, "downlink": true} {
			t.Run(name+" "+direction, func(t *testing.T) {
				runOnStar(t, narrowLink, 10, isInbound, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
					random := rand.New(rand.NewPCG(1, 1))
					offerLoad := func(duration time.Duration) (sentBytes float64) {
						for range duration / step { // twice the capacity
							for range 2 {
								f := flows[random.IntN(len(flows))]
								f.from.sendMessage(f.to.self.Name, class, messageBytes)
							}
							sleep(step)
						}
						sentBytes, _ = countTraffic(flows)
						return sentBytes
					}
					initialBytes := offerLoad(overloadDuration / 2)
					offeredShare := (offerLoad(overloadDuration/2) - initialBytes) * 8 / (overloadDuration / 2).Seconds() / float64(narrowLink.BitsPerSecond)
					sleep(overloadDuration * 3 / 2)
					sentBytes, deliveredBytes := countTraffic(flows)
					t.Logf("offered %.2f of the link, amplification %.2f, delivered %.0f", offeredShare, sentBytes/deliveredBytes, deliveredBytes)
					require.Less(t, offeredShare, 1.5)
					require.EqualValues(t, 2*overloadDuration/step*messageBytes, deliveredBytes)
				})
			})
		}
	}
}

func TestBurstsStartAtTheMeasuredRate(t *testing.T) {
	runOnStar(t, narrowLink, 10, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		const burstBytes = 64 << 10
		for range 2 {
			for _, f := range flows {
				f.from.sendMessage(f.to.self.Name, platform.ClassData, burstBytes)
				sleep(3 * time.Second)
			}
		}
		sentBytes, deliveredBytes := countTraffic(flows)
		var result latencies
		for _, f := range flows {
			result.addReceipts(f.to.listReceipts(), platform.ClassData)
		}
		t.Logf("amplification %.2f, latency %v, estimate %+v", sentBytes/deliveredBytes, result, flows[0].from.MeasureUplink())
		require.Less(t, sentBytes/deliveredBytes, 1.4)
		require.Less(t, result.computeQuantile(0.5), 1500*time.Millisecond)
		require.InEpsilon(t, narrowLink.BitsPerSecond/8, flows[0].from.MeasureUplink().BytesPerSecond, 0.7)
	})
}

func TestRandomLossAndFadesDoNotLimitTheRate(t *testing.T) {
	link := degradedLink
	link.Fades = radio.Fades{MeanInterval: 5 * time.Second, Min: 100 * time.Millisecond, Max: 600 * time.Millisecond}
	runOnStar(t, link, 20, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		hub, random := flows[0].from, rand.New(rand.NewPCG(1, 1))
		busyCount := 0
		for range 3000 { // two fifths of the capacity
			name := flows[random.IntN(len(flows))].to.self.Name
			hub.sendMessage(name, platform.ClassData, 1000+random.IntN(8000))
			if random.IntN(40) == 0 {
				hub.sendMessage(name, platform.ClassData, 200<<10)
			}
			sleep(10 * time.Millisecond)
			hub.updatePeer(name, func(p *peer) {
				if p.path.IsBusy(p.transport.now()) {
					busyCount++
				}
			})
		}
		t.Log("messages that met a limit:", busyCount)
		require.Less(t, busyCount, 150)
	})
}
