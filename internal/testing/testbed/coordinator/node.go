package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/network/portlease"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// never is an instant that has not occurred.
const never = time.Duration(math.MaxInt64)

// node is the coordinator's state for one node. The injector sets the first group of mutable fields, and
// fleet.reconcile derives the others.
type node struct {
	name      string
	zone      int
	class     *scenario.NodeClass
	machine   *machine
	addresses portlease.NodeAddresses
	random    *rand.Rand
	// producers publish through the node's spool.
	producers []checker.EndpointID

	// faults holds the active faults in the order of their start. Any of them may overlap.
	faults []*fault
	// cell is where the node is in a mesh, and component the lowest cell that the backhaul connects to it.
	cell, component int
	// rollbackCount is the number of pending faults from which the node may return with a stale disk.
	rollbackCount int
	// nextDisk, unless empty, asks for a restart with the disk in that state.
	nextDisk scenario.Return
	// isDrained means that the node's drain has finished, and isRetired that the node never runs again.
	isDrained, isRetired bool

	calls      callQueue
	isRunning  bool
	conditions nodeproc.Conditions
	cpu        cpuBaseline
	// isLost is the state that the history has, and returnedAt the time of the latest start or return.
	isLost        bool
	isDiskAltered bool
	returnedAt    time.Duration
	// lacksQuorumSince is never unless the node is healthy and cannot reach a quorum.
	lacksQuorumSince time.Duration
	// hasJoined means that the present process has reported that it is a member, and hasLeft that a leave has
	// committed since the start of the node's latest drain.
	hasJoined, hasLeft bool
	// wasMemberAt is when the node last reported that it is a member.
	wasMemberAt time.Duration
	// alteredInConfig is the epoch of the voter configuration in which the node last returned with an altered disk.
	alteredInConfig uint64
}

func (n *node) hasFault(matches func(scenario.Action) bool) bool {
	return slices.ContainsFunc(n.faults, func(active *fault) bool { return matches(active.Action) })
}

// findStopMode returns how the node's process must be stopped, or 0 if it should run.
func (n *node) findStopMode() nodeproc.StopMode {
	for _, active := range n.faults {
		switch active.Action {
		case scenario.PowerLoss:
			return nodeproc.StopPowerLoss
		case scenario.Kill:
			return nodeproc.StopKill
		}
	}
	if n.isRetired {
		return nodeproc.StopPowerLoss
	}
	if n.isDrained {
		return nodeproc.StopShutdown
	}
	return 0
}

func (n *node) isSilent() bool { return !n.isRunning || n.hasFault(scenario.Action.SilencesNode) }

// isHealthy reports whether the node runs without a fault of its own. It may be on any side of a partition.
func (n *node) isHealthy() bool {
	return n.isRunning && !n.hasFault(func(action scenario.Action) bool { return !action.IsPartition() })
}

func (n *node) isUnaffected() bool { return n.isRunning && !n.isLost && len(n.faults) == 0 }

// getSide returns a value that two nodes share if no partition separates them.
func (n *node) getSide() (side string) {
	if n.component != 0 {
		side = "cell " + strconv.Itoa(n.component) + " "
	}
	for _, active := range n.faults {
		if active.Action.IsPartition() {
			side += strconv.Itoa(active.logged.Index) + " "
		}
	}
	return side
}

// computeConditions combines the scenario's defaults with the node's active faults.
func (f *fleet) computeConditions(n *node) nodeproc.Conditions {
	conditions := nodeproc.Conditions{IsMeasured: f.isMeasured, Radio: overrideRadio(radio.Conditions{}, f.scenario.Network)}
	conditions.Radio.Cell = n.cell
	conditions.Disk.SyncDelay, conditions.Disk.KeepsRollback = n.class.FsyncDelay, n.rollbackCount > 0
	for _, active := range n.faults {
		switch active.Action {
		case scenario.Disconnect, scenario.Roam:
			conditions.IsDisconnected = true
		case scenario.Pause:
			conditions.IsPaused = true
		case scenario.Partition, scenario.PartitionOneWay:
			// Only the port for other nodes is blocked, so clients reach both sides.
			for _, other := range f.listNodes(func(other *node) bool { return !slices.Contains(other.faults, active) }) {
				conditions.BlockedOutbound = append(conditions.BlockedOutbound, other.addresses.Peer)
				if active.Action == scenario.Partition {
					conditions.BlockedInbound = append(conditions.BlockedInbound, other.addresses.Peer)
				}
			}
		case scenario.Degrade:
			conditions.Radio = overrideRadio(conditions.Radio, active.Network)
		case scenario.FillDisk:
			conditions.Disk.IsFull = true
		case scenario.SlowDisk:
			conditions.Disk.SyncDelay = active.FsyncDelay
		case scenario.LimitCPU:
			conditions.CPULimit = active.Factor * n.cpu.computeRate()
		case scenario.ClockSkew:
			conditions.ClockOffset += active.Offset
		}
	}
	return conditions
}

// overrideRadio returns conditions with the values that network sets.
func overrideRadio(conditions radio.Conditions, network scenario.Network) radio.Conditions {
	if network.RTT != nil {
		conditions.RoundTripTime = *network.RTT
	}
	if network.Jitter != nil {
		conditions.Jitter = *network.Jitter
	}
	if network.Loss != nil {
		conditions.Loss = *network.Loss
	}
	if network.NodeBandwidth != nil {
		conditions.BitsPerSecond = int64(*network.NodeBandwidth)
	}
	if network.Fades != nil {
		conditions.Fades = radio.Fades(*network.Fades)
	}
	return conditions
}
