package transport

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

// The workloads in this file run in virtual time as tests, and on real sockets as benchmarks.

type latencies []time.Duration

func (l *latencies) addReceipts(receipts []receipt, class platform.Class) {
	for _, r := range receipts {
		if r.class == class {
			*l = append(*l, r.latency)
		}
	}
}

func (l latencies) computeQuantile(quantile float64) time.Duration {
	slices.Sort(l)
	return l[int(quantile*float64(len(l)-1))]
}

func (l latencies) String() string {
	return fmt.Sprintf("p50/p99/max %d/%d/%d ms of %d", l.computeQuantile(0.5).Milliseconds(),
		l.computeQuantile(0.99).Milliseconds(), l.computeQuantile(1).Milliseconds(), len(l))
}

// measureLatency sends count messages of 4 KiB, with Poisson arrivals of 35 a second, and returns their one-way times.
func measureLatency(cluster *testCluster, class platform.Class, count int) (result latencies) {
	a, b := cluster.startPair()
	a.deliverMessage(cluster.t, b, class, 100)
	b.takeReceipts()
	random := rand.New(rand.NewPCG(1, 1))
	for range count {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / 35))
		a.sendMessage("b", class, 4096)
	}
	waitUntil(cluster.t, func() bool { return len(b.listReceipts()) >= count })
	result.addReceipts(b.takeReceipts(), class)
	return result
}

// measureResume sends a message at the start of each of count fades of 100 to 600 ms, alternately at the sender and
// the receiver. It returns the times from the end of the fade to the delivery.
func measureResume(cluster *testCluster, class platform.Class, count int) (result latencies) {
	a, b := cluster.startPair()
	a.deliverMessage(cluster.t, b, class, 100)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range count {
		time.Sleep(300 * time.Millisecond)
		faded, duration := []*testNode{a, b}[index%2].radio, time.Duration(100+random.IntN(500))*time.Millisecond
		faded.SetConnected(false)
		sent := a.sendMessage("b", class, 4096)
		time.Sleep(duration)
		faded.SetConnected(true)
		result = append(result, b.waitForMessage(cluster.t, a, sent).latency-duration)
	}
	return result
}

type flow struct{ from, to *testNode }

// startStar returns flows between one hub and each of leafCount leaves.
func (c *testCluster) startStar(leafCount int, isInbound bool) (flows []flow) {
	hub := c.startNode("hub")
	for index := range leafCount {
		added := flow{hub, c.startNode(fmt.Sprintf("leaf-%d", index))}
		if isInbound {
			added = flow{added.to, hub}
		}
		added.from.learnAddress(added.to)
		flows = append(flows, added)
	}
	return flows
}

type saturationResult struct {
	megabitsPerSecond float64
	// amplification is the bytes that the senders transmitted, divided by the payload delivered.
	amplification     float64
	heartbeatLoss     float64
	heartbeats, small latencies
}

// saturateFlows keeps a bulk backlog on each flow for duration, beside ten heartbeats and two small messages a second.
func saturateFlows(flows []flow, duration time.Duration) saturationResult {
	return runSaturation(flows, duration, time.Sleep)
}

func runSaturation(flows []flow, duration time.Duration, sleep func(time.Duration)) (result saturationResult) {
	const step = 10 * time.Millisecond
	initialBytes := map[*testNode]uint64{}
	for _, f := range flows {
		initialBytes[f.from] = f.from.radio.Stats().SentBytes
		f.to.takeReceipts()
	}
	start, heartbeatCount := time.Now(), 0
	for stepIndex := range int(duration / step) {
		for flowIndex, f := range flows {
			to := f.to.self.Name
			if f.from.QueuedBytes(to) < 512<<10 {
				f.from.sendMessage(to, platform.ClassBulk, 64<<10)
			}
			if (stepIndex+flowIndex)%10 == 0 {
				f.from.sendMessage(to, platform.ClassHeartbeat, 32)
				heartbeatCount++
			}
			if (stepIndex+3*flowIndex)%50 == 0 {
				f.from.sendMessage(to, platform.ClassData, 4096)
			}
		}
		sleep(step)
	}

	var payloadBytes, sentBytes float64
	for _, f := range flows {
		receipts := f.to.takeReceipts()
		result.heartbeats.addReceipts(receipts, platform.ClassHeartbeat)
		result.small.addReceipts(receipts, platform.ClassData)
		for _, r := range receipts {
			payloadBytes += float64(r.size)
		}
	}
	for sender, initial := range initialBytes {
		sentBytes += float64(sender.radio.Stats().SentBytes - initial)
	}
	result.megabitsPerSecond = payloadBytes * 8 / 1e6 / time.Since(start).Seconds()
	result.amplification = sentBytes / payloadBytes
	result.heartbeatLoss = 1 - float64(len(result.heartbeats))/float64(heartbeatCount)
	return result
}

func (r saturationResult) String() string {
	return fmt.Sprintf("%.1f Mbit/s, amplification %.2f, heartbeat loss %.3f, heartbeats %v, small messages %v",
		r.megabitsPerSecond, r.amplification, r.heartbeatLoss, r.heartbeats, r.small)
}

type fadeResult struct {
	// during holds the times from the end of a fade to the delivery of an urgent message that was sent during it.
	// after holds the latencies of those that were sent just after it.
	during, after, data latencies
}

// measureFadesUnderLoad fades a hub that exchanges 6 Mbit/s of data with its leaves. Urgent messages of urgentBytes
// travel between the hub and one leaf, in alternating directions.
func measureFadesUnderLoad(cluster *testCluster, fadeCount, urgentBytes int) (result fadeResult) {
	const step, leafCount, fadeStart, fadeEnd, stepCount = 5 * time.Millisecond, 22, 40, 96, 200
	flows := cluster.startStar(leafCount, false)
	hub, leaf := flows[0].from, flows[0].to
	for _, f := range flows {
		f.to.learnAddress(hub)
		hub.deliverMessage(cluster.t, f.to, platform.ClassData, 100)
	}
	for fadeIndex := range fadeCount {
		urgent := []flow{{hub, leaf}, {leaf, hub}}[fadeIndex%2]
		var indexes []int
		for stepIndex := range stepCount {
			hub.radio.SetConnected(stepIndex < fadeStart || stepIndex >= fadeEnd)
			next := flows[stepIndex%leafCount].to
			hub.sendMessage(next.self.Name, platform.ClassData, 4096)
			next.sendMessage(hub.self.Name, platform.ClassData, 4096)
			if stepIndex == fadeStart || stepIndex == fadeEnd+16 {
				indexes = append(indexes, urgent.from.sendMessage(urgent.to.self.Name, platform.ClassUrgent, urgentBytes))
			}
			time.Sleep(step)
		}
		result.during = append(result.during, urgent.to.waitForMessage(cluster.t, urgent.from, indexes[0]).latency-(fadeEnd-fadeStart)*step)
		result.after = append(result.after, urgent.to.waitForMessage(cluster.t, urgent.from, indexes[1]).latency)
		result.data.addReceipts(hub.takeReceipts(), platform.ClassData)
		for _, f := range flows {
			result.data.addReceipts(f.to.takeReceipts(), platform.ClassData)
		}
	}
	return result
}
