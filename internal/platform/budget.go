package platform

import "time"

// Work is a kind of work that no message needs at once. Its value is its cost in units of about 4 KiB sent.
type Work int

// The kinds of work that draw on a Budget.
const (
	// WorkDial is a handshake that no queued message waits for.
	WorkDial Work = 1
	// WorkWitnessChange replaces witnesses of one log.
	WorkWitnessChange Work = 1
	// WorkRelaySearch looks for a relay to one peer.
	WorkRelaySearch Work = 2
	// WorkFollowerChange replaces a follower of one log, and copies the log to it.
	WorkFollowerChange Work = 4
	// WorkDegradation reports a node as degraded, or as recovered.
	WorkDegradation Work = 4
	// WorkScan measures the round trips to a few nodes of several cells.
	WorkScan Work = 4
	// WorkMove moves one task away from an owner that is alive.
	WorkMove Work = 4
)

const (
	// budgetPerTimeout is the cost that a Budget admits per failure timeout, and budgetBurst what it saves up.
	budgetPerTimeout = 16
	budgetBurst      = 64
)

// RouteRepairTimeout is how long a mesh may need to route around a failed link.
const RouteRepairTimeout = 3 * time.Second

// minUnroutedPeerCount is more peers than fades and single failures silence at once.
const minUnroutedPeerCount = 3

// BudgetNetwork is what a Budget measures.
type BudgetNetwork interface {
	Network
	// CountSilentPeers returns the number of peers whose Delivery.Silence is at least minSilence, and below maxSilence.
	CountSilentPeers(minSilence, maxSilence time.Duration) int
}

// Budget paces all optional work of one node, so that delay cannot start the work that causes more delay.
//
// It is a token bucket that refills in proportion to the time scale. It admits no optional work while the node is behind,
// nor for one failure timeout afterwards: delays that were measured meanwhile are no evidence against another node.
type Budget struct {
	clock   Clock
	network BudgetNetwork
	// refillTime is when the bucket will be full, and recoveryTime when the node stops counting as behind.
	refillTime, recoveryTime time.Duration
	// routeRepairTime is when the node stops waiting for routes.
	routeRepairTime time.Duration
}

// NewBudget returns a full Budget.
func NewBudget(clock Clock, network BudgetNetwork) *Budget {
	return &Budget{clock: clock, network: network, refillTime: clock.Now(), recoveryTime: clock.Now(), routeRepairTime: clock.Now()}
}

// IsBehind reports whether this node's own CPU or link has a standing queue, or had one at a call within the last
// failure timeout. The detector calls it with every heartbeat.
func (b *Budget) IsBehind() bool {
	now := b.clock.Now()
	if GetExcessQueueDelay(b.network) > 0 || b.network.MeasureUplink().IsBehind() {
		b.recoveryTime = now + b.network.TimeScale().FailureTimeout()
	}
	return now < b.recoveryTime
}

// AwaitsRoutes reports whether several peers have recently fallen silent together, or had at a call within the last failure
// timeout. The likely cause is a failed link of the mesh or a fade of this node. Both end before a relay would help, so such a
// silence starts no optional work until RouteRepairTimeout.
func (b *Budget) AwaitsRoutes() bool {
	now, timeout := b.clock.Now(), b.network.TimeScale().FailureTimeout()
	if b.network.CountSilentPeers(timeout/2, RouteRepairTimeout) >= minUnroutedPeerCount {
		b.routeRepairTime = now + timeout
	}
	return now < b.routeRepairTime
}

// AdmitOptional charges work and returns true, unless the node is behind, awaits routes or has spent its budget. A caller that
// is refused checks after RetryDelay whether the work is still useful.
func (b *Budget) AdmitOptional(work Work) bool {
	return !b.IsBehind() && !b.AwaitsRoutes() && b.charge(work, budgetBurst)
}

// AdmitRepair is AdmitOptional for a repair that restores redundancy, which is paced but never deferred. It is admitted
// while the node is behind, and may overdraw the budget by a second burst, which optional work then has to wait for.
func (b *Budget) AdmitRepair(work Work) bool { return b.charge(work, 2*budgetBurst) }

// RetryDelay returns the time in which the budget regains the cost of the most expensive kind of work.
func (b *Budget) RetryDelay() time.Duration { return b.computeRefillDuration(WorkMove) }

func (b *Budget) charge(work, limit Work) bool {
	now := b.clock.Now()
	refillTime := max(b.refillTime, now) + b.computeRefillDuration(work)
	if refillTime-now > b.computeRefillDuration(limit) {
		return false
	}
	b.refillTime = refillTime
	return true
}

func (b *Budget) computeRefillDuration(cost Work) time.Duration {
	return time.Duration(cost) * b.network.TimeScale().FailureTimeout() / budgetPerTimeout
}
