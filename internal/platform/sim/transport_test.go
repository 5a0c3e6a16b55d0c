package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/congestion"
	"furrow.example/furrow/internal/network/inbox"
	"furrow.example/furrow/internal/platform"
)

const (
	testBytesPerSecond = 1 << 20
	testRoundTripTime  = 40 * time.Millisecond
	testMessageBytes   = 16 << 10
)

type testMessage struct{ sequence, size int }

func (m testMessage) SizeVT() int { return m.size }

func (m testMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.BigEndian.PutUint32(buffer, uint32(m.sequence))
	return m.size, nil
}

// testWorld has the hosts a, b, c and d.
type testWorld struct {
	*World
	sentCount int
	// received holds the sequence numbers that each host has handled.
	received map[string][]int
}

func newTestWorld() *testWorld {
	w := &testWorld{World: NewWorld(1), received: map[string][]int{}}
	w.Link = Link{Delay: testRoundTripTime / 2, BytesPerSecond: testBytesPerSecond, HasTransport: true}
	for _, name := range []string{"a", "b", "c", "d"} {
		w.AddHost(name, func(env platform.Env) {
			env.Network.Handle(platform.ServiceLog, func(_ ident.Member, payload []byte) {
				w.received[name] = append(w.received[name], int(binary.BigEndian.Uint32(payload)))
			})
		}).Start()
	}
	return w
}

func (w *testWorld) getNetwork(name string) platform.Network { return w.Host(name).Env().Network }

// sendBytes divides byteCount into messages of at most testMessageBytes.
func (w *testWorld) sendBytes(from, to string, class platform.Class, byteCount int) {
	for ; byteCount > 0; byteCount -= testMessageBytes {
		w.sentCount++
		w.getNetwork(from).Send(to, platform.ServiceLog, class, testMessage{w.sentCount, min(byteCount, testMessageBytes)})
	}
}

func (w *testWorld) measureLatency(from, to string, class platform.Class) time.Duration {
	startTime := w.Now()
	w.sendBytes(from, to, class, 100)
	w.RunUntil(time.Minute, func() bool { return slices.Contains(w.received[to], w.sentCount) })
	return w.Now() - startTime
}

// measureUtilization returns the fraction of one link's bandwidth that the named hosts receive in the next 4 s.
func (w *testWorld) measureUtilization(names ...string) (utilization float64) {
	clear(w.received)
	w.RunFor(4 * time.Second)
	for _, name := range names {
		utilization += float64(len(w.received[name])*testMessageBytes) / (4 * testBytesPerSecond)
	}
	return utilization
}

func TestPeersShareAnUplinkAndADownlink(t *testing.T) {
	outbound, inbound := newTestWorld(), newTestWorld()
	for _, name := range []string{"b", "c", "d"} {
		outbound.sendBytes("a", name, platform.ClassData, 8<<20)
		inbound.sendBytes(name, "a", platform.ClassData, 8<<20)
	}
	require.InDelta(t, 0.9, outbound.measureUtilization("b", "c", "d"), 0.1)
	require.InDelta(t, 0.9, inbound.measureUtilization("a"), 0.1)
}

func TestSeveralFlowsFillANarrowUplinkWithoutOverflow(t *testing.T) {
	const duration = 30 * time.Second
	for _, bytesPerSecond := range []int64{32 << 10, 64 << 10, 100_000} {
		w, names := newTestWorld(), []string{"b", "c", "d"}
		for _, name := range names {
			w.measureLatency("a", name, platform.ClassData)
		}
		w.Link.BytesPerSecond = bytesPerSecond
		for _, name := range names {
			w.sendBytes("a", name, platform.ClassData, 4<<20)
		}
		w.RunFor(3 * time.Second)
		initialBytes := w.Traffic().WireByteCount
		w.RunFor(duration)
		offeredLoad := float64(w.Traffic().WireByteCount-initialBytes) / duration.Seconds() / float64(bytesPerSecond)
		require.InDelta(t, 0.95, offeredLoad, 0.15, "bytesPerSecond=%d", bytesPerSecond)
	}
}

func TestHigherClassesPassABacklog(t *testing.T) {
	w := newTestWorld()
	w.sendBytes("a", "b", platform.ClassBulk, 8<<20)
	w.RunFor(time.Second)
	require.Less(t, w.measureLatency("a", "b", platform.ClassUrgent), 2*testRoundTripTime)
	require.Less(t, w.measureLatency("a", "b", platform.ClassData), 2*testRoundTripTime)
	require.Greater(t, w.measureLatency("a", "b", platform.ClassBulk), 5*time.Second)
}

func TestSignalsFollowTheBacklog(t *testing.T) {
	w := newTestWorld()
	sender := w.getNetwork("a")
	w.sendBytes("a", "b", platform.ClassData, 3<<20)
	w.RunFor(time.Second)
	require.True(t, sender.IsCongested("b", ident.Flow{}))
	require.False(t, sender.IsCongested("c", ident.Flow{}))
	require.InEpsilon(t, 2<<20, sender.QueuedBytes("b"), 0.15)
	require.Greater(t, sender.RoundTripTime("b"), testRoundTripTime*5/4)

	w.RunFor(3 * time.Second)
	require.False(t, sender.IsCongested("b", ident.Flow{}))
	require.Zero(t, sender.QueuedBytes("b"))
}

func TestDroppedMessagesCauseAReconnect(t *testing.T) {
	for expectedCount, dropMessages := range map[int]func(*testWorld){
		16<<20/(testMessageBytes+inbox.MessageOverheadBytes) + 1: func(w *testWorld) { w.sendBytes("a", "b", platform.ClassData, 20<<20) },
		0: func(w *testWorld) {
			w.Host("b").Fade(congestion.ComputeQueueTimeout(timescale.Scale{}) + time.Second)
			w.sendBytes("a", "b", platform.ClassData, 1<<20)
		},
	} {
		w, reconnectCount := newTestWorld(), 0
		w.getNetwork("a").OnReconnect(func(string) { reconnectCount++ })
		w.measureLatency("b", "a", platform.ClassData)
		dropMessages(w)
		w.RunFor(time.Minute)
		w.measureLatency("b", "a", platform.ClassData)
		require.Len(t, w.received["b"], expectedCount)
		require.Equal(t, 1, reconnectCount)
	}
}

func TestDegradedLinkDeliversInOrderAndSlowsNoOtherPath(t *testing.T) {
	w := newTestWorld()
	w.Host("b").Link = HostLink{Delay: 100 * time.Millisecond, Jitter: 30 * time.Millisecond, Loss: 0.3, BytesPerSecond: 64 << 10}
	w.sendBytes("a", "b", platform.ClassData, 20*testMessageBytes)
	w.sendBytes("c", "d", platform.ClassData, 8<<20)
	require.Greater(t, w.measureUtilization("d"), 0.8)
	require.Less(t, len(w.received["b"]), 16)
	require.Greater(t, w.getNetwork("a").RoundTripTime("b"), 200*time.Millisecond)
	w.Host("b").Fade(time.Second)
	w.RunFor(time.Minute)
	require.Len(t, w.received["b"], 20)
	require.IsIncreasing(t, w.received["b"])
}

func TestThrottleSlowsBulkUntilItExpires(t *testing.T) {
	w := newTestWorld()
	w.getNetwork("b").ThrottleInboundBulk(4 * time.Second)
	w.sendBytes("a", "b", platform.ClassBulk, 8<<20)
	require.Less(t, w.measureUtilization("b"), 0.1)
	require.Greater(t, w.measureUtilization("b"), 0.8)
}

func TestSlowReceiverPausesItsSender(t *testing.T) {
	w := newTestWorld()
	w.Host("b").MessageTime, w.Host("b").CPULimit = time.Millisecond, 0.01
	w.sendBytes("a", "b", platform.ClassData, 12<<20)
	w.RunFor(20 * time.Second)
	require.Greater(t, w.getNetwork("a").QueuedBytes("b"), 4<<20)
	w.Host("b").CPULimit = 0
	w.RunFor(20 * time.Second)
	require.Len(t, w.received["b"], w.sentCount)
}

func TestSessionNeedsAHandshakeAndEndsWithARestart(t *testing.T) {
	w := newTestWorld()
	require.False(t, w.getNetwork("a").HasSession("b"))
	require.Greater(t, w.measureLatency("a", "b", platform.ClassUrgent), testRoundTripTime*3/2)
	require.Less(t, w.measureLatency("b", "a", platform.ClassUrgent), testRoundTripTime)

	w.Host("b").Crash()
	w.Host("b").Start()
	require.InDelta(t, testRoundTripTime*5/2, w.measureLatency("a", "b", platform.ClassUrgent), float64(testRoundTripTime/2))

	w.getNetwork("a").EnsureSession("c")
	w.RunFor(time.Second)
	require.True(t, w.getNetwork("a").HasSession("c"))
	require.Less(t, w.measureLatency("a", "c", platform.ClassUrgent), testRoundTripTime)
}

func TestRaisedCPULimitAppliesToPendingWork(t *testing.T) {
	w := newTestWorld()
	w.measureLatency("a", "b", platform.ClassUrgent)
	w.Host("b").MessageTime, w.Host("b").CPULimit = time.Millisecond, 0.0001
	w.sendBytes("a", "b", platform.ClassUrgent, 100)
	w.RunFor(time.Second)
	w.Host("b").CPULimit = 0
	require.Less(t, w.measureLatency("a", "b", platform.ClassUrgent), 2*testRoundTripTime)
}

func TestTimersOfABusyHostAreLate(t *testing.T) {
	for _, hasTransport := range []bool{false, true} {
		w := newTestWorld()
		w.Link.HasTransport = hasTransport
		w.measureLatency("a", "b", platform.ClassData)
		w.Host("b").MessageTime = 30 * time.Millisecond
		for range 100 {
			w.sendBytes("a", "b", platform.ClassData, 100)
		}
		w.RunFor(time.Second)
		clock, lateness := w.Host("b").Env().Clock, time.Duration(0)
		deadline := clock.Now() + time.Millisecond
		clock.AfterFunc(time.Millisecond, func() { lateness = clock.Now() - deadline })
		w.RunFor(time.Second)
		require.Positive(t, lateness)
		require.LessOrEqual(t, lateness, 2*w.Host("b").MessageTime, "a timer does not wait for the whole backlog")
	}
}

func TestSeedReproducesTheTransport(t *testing.T) {
	runWorld := func() Traffic {
		w := newTestWorld()
		w.Link.Loss, w.Link.Jitter = 0.1, 10*time.Millisecond
		for round := range 40 {
			for _, from := range w.Hosts() {
				for _, to := range w.Hosts() {
					w.sendBytes(from.Name, to.Name, platform.Class(1+round%3), 20_000)
				}
			}
			if w.Host("c").Fade(w.DrawDuration(time.Second)); round%10 == 0 {
				w.Host("b").Crash()
				w.Host("b").Start()
			}
			w.RunFor(w.DrawDuration(time.Second))
		}
		return w.Traffic()
	}
	require.Equal(t, runWorld(), runWorld())
}

func TestDeliveryAndUplinkDescribeTheQueues(t *testing.T) {
	w := newTestWorld()
	sender := w.getNetwork("a")
	w.measureLatency("a", "b", platform.ClassData)
	w.RunFor(time.Second)
	require.Zero(t, sender.MeasureDelivery("b"))

	w.Host("b").Fade(2 * time.Second)
	w.sendBytes("a", "b", platform.ClassData, 3<<20)
	w.RunFor(time.Second)
	require.Equal(t, time.Second, sender.MeasureDelivery("b").Silence)
	require.True(t, sender.MeasureDelivery("b").IsHolding(platform.ClassData))
	require.False(t, sender.MeasureUplink().IsBehind(), "a silent peer says nothing about the uplink")

	w.RunFor(2 * time.Second)
	require.True(t, sender.MeasureUplink().IsBehind())
	w.RunFor(time.Second)
	require.InEpsilon(t, testBytesPerSecond, sender.MeasureUplink().BytesPerSecond, 0.5)
	w.RunFor(5 * time.Second)
	require.Zero(t, sender.MeasureDelivery("b"))
}
