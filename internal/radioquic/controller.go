package radioquic

import (
	"sync"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

const (
	// A connection may always have this many bytes in flight, whatever the others do. So light traffic never waits
	// for heavy traffic, and a connection that waits is sure to be woken by an acknowledgement of its own.
	guaranteedBytes           = 6 * MaxPacketBytes
	guaranteedBackgroundBytes = 2 * MaxPacketBytes

	// pathDelayMargin keeps path windows from reacting to a queue that the uplink window controls.
	pathDelayMargin = 15 * time.Millisecond
	// minRoundDuration gives a round enough samples on a loopback or wired path.
	minRoundDuration = 10 * time.Millisecond

	pacingGain       = 1.25
	pacingBurstBytes = 64 << 10
)

// uplink is the congestion state that all connections of an endpoint share. Its window sees the best delay ratio of
// all paths, which isolates the one queue that they have in common.
type uplink struct {
	// mutex also guards all controllers.
	mutex         sync.Mutex
	window        window
	bytesInFlight byteCount
	// queueDelay is the least queueing delay of the last round if the window was full, and otherwise zero.
	queueDelay, roundQueueDelay time.Duration
}

// foregroundLimit is above the window, at which background traffic stops. So that traffic yields to all other.
func (u *uplink) foregroundLimit() byteCount { return u.window.size * 5 / 4 }

func (u *uplink) recordAck(now monotime.Time, roundDuration, queueDelay time.Duration, delayRatio float64, ackedBytes byteCount) {
	wasLimited := u.window.isLimited
	u.roundQueueDelay = min(u.roundQueueDelay, queueDelay)
	if u.window.recordAck(now, roundDuration, delayRatio, ackedBytes) {
		u.queueDelay = 0
		if wasLimited {
			u.queueDelay = u.roundQueueDelay
		}
		u.roundQueueDelay = queueDelay
	}
}

// controller is the congestion controller of one connection. A packet must fit in two windows: the uplink's, which
// protects this node's queue, and the path's, which protects the peer's.
//
// A connection is stalled when its packets have gone unacknowledged for a probe timeout. It then sends only probes,
// its bytes no longer count against the uplink, and their loss does not shrink a window.
type controller struct {
	uplink *uplink
	// onStall runs with the mutex held when a stall begins.
	onStall func()

	// stats may be used only within calls from the connection.
	stats    congestion.RTTStatsProvider
	window   window
	baseline baseline

	bytesInFlight byteCount
	// chargedBytes is this connection's share of uplink.bytesInFlight.
	chargedBytes byteCount
	// progressTime is the time of the last acknowledgement, or of the first packet after an idle period.
	progressTime monotime.Time
	// pacedUntil is when the packets sent so far would have left at the pacing rate.
	pacedUntil monotime.Time

	isBackground, isStalled, isProbeAllowed, isClosed bool
}

var _ congestion.CongestionControl = (*controller)(nil)

func (c *controller) SetRTTStatsProvider(stats congestion.RTTStatsProvider) { c.stats = stats }

func (c *controller) CanSend(bytesInFlight byteCount) bool {
	c.uplink.mutex.Lock()
	defer c.uplink.mutex.Unlock()
	c.setBytesInFlight(bytesInFlight)
	if bytesInFlight == 0 { // QUIC discards the last handshake packets without an acknowledgement.
		c.progressTime, c.isStalled = 0, false
	}
	if c.isStalled {
		c.window.isLimited = true
		return c.isProbeAllowed
	}
	guaranteed, limit := byteCount(guaranteedBytes), c.uplink.foregroundLimit()
	if c.isBackground {
		guaranteed, limit = guaranteedBackgroundBytes, c.uplink.window.size
	}
	isUplinkFull := bytesInFlight >= guaranteed && c.uplink.bytesInFlight >= limit
	if isUplinkFull || bytesInFlight >= c.window.size {
		c.window.isLimited = true
		// Half full is enough, so that the uplink window grows together with a path's.
		c.uplink.window.isLimited = c.uplink.window.isLimited || c.uplink.bytesInFlight >= limit/2
		return false
	}
	return true
}

func (c *controller) setBytesInFlight(bytesInFlight byteCount) {
	c.bytesInFlight = max(0, bytesInFlight)
	charge := c.bytesInFlight
	if c.isStalled || c.isClosed {
		charge = 0
	}
	c.uplink.bytesInFlight += charge - c.chargedBytes
	c.chargedBytes = charge
}

func (c *controller) OnPacketSent(now monotime.Time, bytesInFlight byteCount, _ congestion.PacketNumber, size byteCount, isAckEliciting bool) {
	if !isAckEliciting {
		return
	}
	c.uplink.mutex.Lock()
	defer c.uplink.mutex.Unlock()
	switch {
	case c.progressTime.IsZero():
		c.progressTime = now
		c.window.resetIfIdle(now)
		if c.uplink.bytesInFlight == 0 {
			c.uplink.window.resetIfIdle(now)
		}
	case !c.isStalled && now.Sub(c.progressTime) >= c.stats.PTO(true):
		c.isStalled = true
		c.onStall()
	}
	c.isProbeAllowed = false
	c.setBytesInFlight(bytesInFlight)
	c.pacedUntil = max(c.pacedUntil, now).Add(c.computePacingDelay(size))
}

func (c *controller) OnPacketAcked(_ congestion.PacketNumber, size, _ byteCount, now monotime.Time) {
	c.uplink.mutex.Lock()
	defer c.uplink.mutex.Unlock()
	c.isStalled = false
	c.setBytesInFlight(c.bytesInFlight - size)
	c.progressTime = now

	sample := max(c.stats.LatestRTT(), time.Microsecond)
	if c.baseline.minRTT == 0 {
		// A connection that starts behind a full uplink must not take that queue for a part of its path.
		c.baseline.minRTT = max(c.stats.MinRTT()-c.uplink.queueDelay, c.stats.MinRTT()/2)
	}
	c.baseline.recordSample(sample)
	target, roundLoad := c.baseline.computeTargetRTT(), c.classifyLoad(now)
	roundDuration := max(c.stats.SmoothedRTT(), minRoundDuration)

	c.uplink.recordAck(now, roundDuration, sample-c.baseline.minRTT, float64(target)/float64(sample), size)
	hasRoundEnded := c.window.recordAck(now, roundDuration, float64(target+pathDelayMargin)/float64(sample), size)
	// While the uplink window limits the connection, the path shows no queue, and its window would grow without bound.
	c.window.size = min(c.window.size, max(initialWindow, c.uplink.foregroundLimit()))
	if hasRoundEnded && c.baseline.finishRound(now, sample, roundLoad) {
		// The windows have shrunk for a queue that did not exist.
		c.window.size, c.uplink.window.size = initialWindow, max(c.uplink.window.size, initialWindow)
	}
}

func (c *controller) classifyLoad(now monotime.Time) load {
	switch {
	case c.window.hasOverflowedRecently(now):
		return loadFull
	case c.window.size == minWindow:
		return loadMinimum
	case min(c.window.size, c.uplink.window.size) <= 2*minWindow:
		return loadNearMinimum
	case c.window.isLimited, c.uplink.queueDelay > 0:
		return loadFull
	default:
		return loadLight
	}
}

func (c *controller) OnCongestionEvent(_ congestion.PacketNumber, lostBytes, _ byteCount) {
	c.uplink.mutex.Lock()
	defer c.uplink.mutex.Unlock()
	c.setBytesInFlight(c.bytesInFlight - lostBytes)
	if !c.isStalled {
		c.window.lostBytes += lostBytes
		c.uplink.window.lostBytes += lostBytes
	}
}

// The pacer uses only state that the connection's goroutine writes, so it needs no lock.

func (c *controller) computePacingDelay(size byteCount) time.Duration {
	return time.Duration(float64(c.baseline.minRTT) * float64(size) / (pacingGain * float64(c.window.size)))
}

func (c *controller) HasPacingBudget(now monotime.Time) bool {
	return c.pacedUntil.Sub(now) <= max(c.computePacingDelay(pacingBurstBytes), 2*congestion.MinPacingDelay)
}

// TimeUntilSend waits until a quarter of the burst is available, so that one wakeup sends several packets.
func (c *controller) TimeUntilSend(byteCount) monotime.Time {
	return c.pacedUntil.Add(-c.computePacingDelay(pacingBurstBytes * 3 / 4))
}

func (c *controller) GetCongestionWindow() byteCount { return c.window.size }

func (*controller) MaybeExitSlowStart()          {}
func (*controller) OnRetransmissionTimeout(bool) {}
func (*controller) SetMaxDatagramSize(byteCount) {}
func (*controller) InSlowStart() bool            { return false }
func (*controller) InRecovery() bool             { return false }
