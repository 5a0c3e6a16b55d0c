package scheduler

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// Each rejoin adds rejoinPenalty to a node's penalty, which runs down in real time. The node is flapping while
	// the penalty exceeds that of a single rejoin.
	rejoinPenalty    = 2 * time.Minute
	maxRejoinPenalty = 5 * rejoinPenalty
)

// membershipHistory holds when this node saw the membership change. The control state has no timestamps, because
// clocks differ. A node that starts sees every member as new, which only postpones removals and rebalancing.
type membershipHistory struct {
	clock  platform.Clock
	state  *controlstate.State
	nodes  map[string]nodeHistory
	leaves *leaveRates

	changedAt time.Duration
	// failedAt is when a node last went down or restarted, if hasFailure is set.
	failedAt   time.Duration
	hasFailure bool
}

type nodeHistory struct {
	joinCount uint64
	isDown    bool
	// since is when joinCount or isDown last changed.
	since        time.Duration
	penaltyUntil time.Duration
	// predatesStart is set if this join was already in the view that this node loaded from its disk.
	predatesStart bool
}

func newMembershipHistory(clock platform.Clock, state *controlstate.State) *membershipHistory {
	history := &membershipHistory{clock: clock, state: state, nodes: map[string]nodeHistory{}, leaves: newLeaveRates(), changedAt: clock.Now()}
	for _, node := range state.Nodes() {
		history.nodes[node.Member.Name] = nodeHistory{
			joinCount: node.JoinCount, isDown: node.Status == controlstate.NodeDown, since: clock.Now(), predatesStart: true,
		}
		if node.Status != controlstate.NodeDown {
			history.leaves.recordJoin(node)
		}
	}
	return history
}

func (h *membershipHistory) recordChange(name string) {
	node, found := h.state.Node(name)
	if !found {
		delete(h.nodes, name)
		h.leaves.recordLeave(name)
		return
	}
	now, isDown := h.clock.Now(), node.Status == controlstate.NodeDown
	entry, isKnown := h.nodes[name]
	hasRejoined := isKnown && entry.joinCount != node.JoinCount
	if isKnown && !hasRejoined && entry.isDown == isDown {
		return
	}
	if isKnown && !entry.isDown {
		h.failedAt, h.hasFailure = now, true
	}
	if isDown {
		h.leaves.recordLeave(name)
	} else {
		h.leaves.recordJoin(node)
	}
	if hasRejoined {
		entry.penaltyUntil = min(max(now, entry.penaltyUntil)+rejoinPenalty, now+maxRejoinPenalty)
	}
	entry.joinCount, entry.isDown, entry.since, entry.predatesStart = node.JoinCount, isDown, now, false
	h.nodes[name], h.changedAt = entry, now
}

func (h *membershipHistory) getUptime(name string) time.Duration {
	if entry, found := h.nodes[name]; found && !entry.isDown {
		return h.clock.Now() - entry.since
	}
	return 0
}

// estimateUptime is getUptime with a credit for a node that has outlasted this one's restart. Voters that are switched off
// every night could otherwise never see that another node is older. The credit waits until a dead node would be Down.
func (h *membershipHistory) estimateUptime(name string) time.Duration {
	uptime := h.getUptime(name)
	if h.nodes[name].predatesStart && uptime >= seniorityMargin {
		return uptime + seniorityMargin
	}
	return uptime
}

func (h *membershipHistory) getDowntime(name string) time.Duration {
	if entry := h.nodes[name]; entry.isDown {
		return h.clock.Now() - entry.since
	}
	return 0
}

func (h *membershipHistory) isFlapping(name string) bool {
	return h.nodes[name].penaltyUntil-h.clock.Now() > rejoinPenalty
}

func (h *membershipHistory) hasFailureWithin(window time.Duration) bool {
	return h.hasFailure && h.clock.Now()-h.failedAt < window
}

func (h *membershipHistory) hasChangeWithin(window time.Duration) bool {
	return h.clock.Now()-h.changedAt < window
}
