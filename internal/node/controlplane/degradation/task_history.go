package degradation

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// weakenedRateFactor is how much less than without lag a node must transfer for its link, and not a task, to be the cause of a lag.
const weakenedRateFactor = 2

// taskHistory finds the tasks whose load fills the link of each owner. Idle peers assume that they are fast, so on a
// uniformly slow network they would move such a task again and again, and each move discards its uncommitted step.
type taskHistory struct {
	env   platform.Env
	state *controlstate.State
	tasks map[ident.TaskID]degradedOwners
}

// degradedOwners names the last two owners of a task that were degraded. It is valid until deadline.
type degradedOwners struct {
	previous, last string
	deadline       time.Duration
	// peakSendRate is the highest rate at which this node has sent without lag since the last of them was degraded.
	peakSendRate uint64
}

func (h *taskHistory) handleChange(change controlstate.Change) {
	now := h.env.Clock.Now()
	for _, name := range change.Nodes {
		if node, found := h.state.Node(name); !found || node.Status != controlstate.NodeDegraded || node.IsStopping {
			continue
		}
		maps.DeleteFunc(h.tasks, func(_ ident.TaskID, owners degradedOwners) bool { return now >= owners.deadline })
		for _, task := range h.state.TasksOwnedBy(name) {
			if last := h.tasks[task.ID].last; last != name {
				h.tasks[task.ID] = degradedOwners{previous: last, last: name, deadline: now + maxProbation}
			}
		}
	}
}

// recordSendRate takes a rate, in bytes per second, at which this node has no lag.
func (h *taskHistory) recordSendRate(rate uint64) {
	for id, owners := range h.tasks {
		owners.peakSendRate = max(owners.peakSendRate, rate)
		h.tasks[id] = owners
	}
}

// renewSaturatingTask reports whether this node is the owner or a standby of a task that has had two degraded owners, and
// has not sent much faster than transferRate since. If so, it keeps that record valid.
func (h *taskHistory) renewSaturatingTask(transferRate uint64) (found bool) {
	now, name := h.env.Clock.Now(), h.env.Self.Name
	// Near the rate below which idle peers vote, a burst on a uniformly slow network could pass for a faster link.
	fastRate := max(weakenedRateFactor*transferRate, minPeakRate/peerRateFactor)
	for _, task := range slices.Concat(h.state.TasksOwnedBy(name), h.state.TasksWithEitherStandby(name)) {
		if owners := h.tasks[task.ID]; owners.previous != "" && now < owners.deadline && owners.peakSendRate < fastRate {
			owners.deadline = now + maxProbation
			h.tasks[task.ID], found = owners, true
		}
	}
	return found
}
