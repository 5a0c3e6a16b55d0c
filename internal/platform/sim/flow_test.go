package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// flowWorld is a testWorld that knows the flow of each message.
type flowWorld struct {
	*testWorld
	flows map[int]ident.Flow
}

func newFlowWorld() *flowWorld { return &flowWorld{newTestWorld(), map[int]ident.Flow{}} }

func (w *flowWorld) sendMessage(from, to string, flow ident.Flow, size int) {
	w.sentCount++
	w.flows[w.sentCount] = flow
	w.getNetwork(from).SendOnFlow(to, platform.ServiceLog, platform.ClassData, flow, testMessage{w.sentCount, size})
}

// saturateFlow sends whenever IsCongested allows it, as a log does.
func (w *flowWorld) saturateFlow(from, to string, flow ident.Flow) {
	for !w.getNetwork(from).IsCongested(to, flow) {
		w.sendMessage(from, to, flow, testMessageBytes)
	}
	w.After(platform.CongestionPollInterval, func() { w.saturateFlow(from, to, flow) })
}

// measureShares returns the fraction of one link's bandwidth that each flow delivers in the next 10 s.
func (w *flowWorld) measureShares() map[ident.Flow]float64 {
	clear(w.received)
	w.RunFor(10 * time.Second)
	shares := map[ident.Flow]float64{}
	for _, sequences := range w.received {
		for _, sequence := range sequences {
			shares[w.flows[sequence]] += float64(testMessageBytes) / (10 * testBytesPerSecond)
		}
	}
	return shares
}

// measureMedianLatency sends small messages, one at a time.
func (w *flowWorld) measureMedianLatency(from, to string, flow ident.Flow) time.Duration {
	var latencies []time.Duration
	for range 41 {
		w.RunFor(w.DrawDuration(100 * time.Millisecond))
		w.sendMessage(from, to, flow, 100)
		startTime, sequence := w.Now(), w.sentCount
		w.RunUntil(time.Minute, func() bool { return slices.Contains(w.received[to], sequence) })
		latencies = append(latencies, w.Now()-startTime)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

var (
	realtimeFlow = ident.Flow{Task: 1, Priority: ident.PriorityRealtime}
	normalFlow   = ident.Flow{Task: 2}
	bulkFlow     = ident.Flow{Task: 3, Priority: ident.PriorityBulk}
)

func TestFlowsOfOnePriorityTakeTurns(t *testing.T) {
	w, other := newFlowWorld(), ident.Flow{Task: 4}
	for range 512 {
		w.sendMessage("a", "b", normalFlow, testMessageBytes)
	}
	w.saturateFlow("a", "b", other)
	shares := w.measureShares()
	require.InDelta(t, 0.46, shares[normalFlow], 0.04)
	require.InDelta(t, 0.46, shares[other], 0.04)
	require.Less(t, w.measureMedianLatency("a", "b", ident.Flow{Task: 5}), 2*testRoundTripTime)
}

func TestEachPriorityKeepsAShareOfAnUplink(t *testing.T) {
	for _, receivers := range [][3]string{{"b", "b", "b"}, {"b", "c", "d"}} {
		w := newFlowWorld()
		for index, flow := range []ident.Flow{realtimeFlow, normalFlow, bulkFlow} {
			w.saturateFlow("a", receivers[index], flow)
		}
		w.RunFor(2 * time.Second)
		shares := w.measureShares()
		t.Log(receivers, shares)
		require.Greater(t, shares[realtimeFlow], 0.7)
		require.Greater(t, shares[normalFlow], 0.04)
		require.Greater(t, shares[bulkFlow], 0.01)
	}
}

func TestBulkYieldsADownlinkToAnotherSenderAndRegainsIt(t *testing.T) {
	w := newFlowWorld()
	w.saturateFlow("a", "d", bulkFlow)
	w.saturateFlow("b", "d", bulkFlow)
	w.RunFor(5 * time.Second)
	require.Greater(t, w.measureShares()[bulkFlow], 0.7)
	require.Less(t, w.measureMedianLatency("c", "d", realtimeFlow), testRoundTripTime/2+20*time.Millisecond)

	for range 12 * testBytesPerSecond / testMessageBytes {
		w.sendMessage("c", "d", normalFlow, testMessageBytes)
	}
	shares := w.measureShares()
	require.Greater(t, shares[normalFlow], 0.75)
	require.Greater(t, shares[bulkFlow], 0.02)
	w.RunFor(10 * time.Second)
	require.Greater(t, w.measureShares()[bulkFlow], 0.7)
}

func TestBulkFillsAnIdleLinkWhateverItsJitter(t *testing.T) {
	for _, link := range []Link{
		{Delay: 100 * time.Microsecond},
		{Delay: 2 * time.Millisecond, Jitter: 20 * time.Millisecond},
		{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01},
		{Delay: 20 * time.Millisecond, Jitter: 30 * time.Millisecond, Loss: 0.01},
		{Delay: 75 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.05},
		{Delay: 300 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(link.Delay, " ", link.Jitter), func(t *testing.T) {
			link.BytesPerSecond, link.HasTransport = testBytesPerSecond, true
			measureShare := func(flow ident.Flow) float64 {
				w := newFlowWorld()
				w.Link = link
				w.saturateFlow("a", "b", flow)
				w.RunFor(10*time.Second + 100*link.Delay)
				return w.measureShares()[flow]
			}
			bulkShare, normalShare := measureShare(bulkFlow), measureShare(normalFlow)
			t.Log(bulkShare, normalShare)
			require.Greater(t, bulkShare, 0.7*normalShare)
		})
	}
}

// There are more flows than lanes, and they keep changing theirs.
func TestEachFlowStaysInOrderUnderLoss(t *testing.T) {
	w := newFlowWorld()
	w.Link.Loss, w.Link.Jitter = 0.05, 10*time.Millisecond
	for range 300 {
		for range w.Random.IntN(30) {
			task := 1 + w.Random.IntN(90)
			w.sendMessage("a", "b", ident.Flow{Task: ident.TaskID(task), Priority: ident.Priority(task % 3)}, 4+w.Random.IntN(4000))
		}
		w.RunFor(w.DrawDuration(100 * time.Millisecond))
	}
	require.True(t, w.RunUntil(time.Minute, func() bool { return len(w.received["b"]) == w.sentCount }))
	require.False(t, slices.IsSorted(w.received["b"]))
	lastSequences := map[ident.Flow]int{}
	for _, sequence := range w.received["b"] {
		require.Greater(t, sequence, lastSequences[w.flows[sequence]])
		lastSequences[w.flows[sequence]] = sequence
	}
}
