package coordinator

import (
	"context"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const (
	// staleDiskAge is how long before its fault the copy is taken with which a node returns.
	staleDiskAge = 5 * time.Second
	// drainTimeout is how long a node may take to hand over its work before it is stopped regardless.
	drainTimeout      = 60 * time.Second
	drainPollInterval = 100 * time.Millisecond
)

// fault is a scheduled fault or a leave that has started.
type fault struct {
	scenario.Fault
	logged *measure.Fault
	nodes  []*node
	// onEnd, unless nil, runs after the fault has ended.
	onEnd func()
	// cancelDrain ends the drain requests of the fault.
	cancelDrain context.CancelFunc
}

// injector starts and ends the scheduled faults and the leaves.
type injector struct {
	*fleet
	admin  *admin
	active []*fault
	// isStopped means that the load has ended, so that no further fault starts.
	isStopped bool
	// maxLateness is the longest time by which an overloaded host has delayed the start or the end of a fault.
	maxLateness time.Duration
}

// runAt runs event at the given time, unless the load has ended by then.
func (i *injector) runAt(at time.Duration, event func()) {
	at = max(at, i.now())
	i.loop.AfterFunc(at-i.now(), func() {
		if !i.isStopped {
			i.maxLateness = max(i.maxLateness, i.now()-at)
			event()
		}
	})
}

// scheduleFaults sets the timers of the scenario's faults. start is the end of warmup.
// Faults with the same time start in file order, because one can exclude nodes from the selection of the next.
func (i *injector) scheduleFaults(start time.Duration) {
	startsByTime := map[time.Duration][]func(){}
	for index, definition := range i.scenario.Faults {
		if definition.At >= i.scenario.Duration {
			continue
		}
		// The selection is not known in advance, so every node keeps the earlier copy until the fault starts.
		var candidates []*node
		if definition.Return == scenario.StaleDisk {
			i.runAt(start+definition.At-staleDiskAge, func() {
				candidates = slices.Clone(i.nodes)
				changeRollbackCounts(candidates, 1)
				i.reconcileNodes(i.now(), nil)
			})
		}
		startsByTime[definition.At] = append(startsByTime[definition.At], func() {
			changeRollbackCounts(candidates, -1)
			i.startScheduledFault(index, definition)
		})
	}
	for at, starts := range startsByTime {
		i.runAt(start+at, func() {
			for _, startFault := range starts {
				startFault()
			}
		})
	}
}

func changeRollbackCounts(nodes []*node, increment int) {
	for _, n := range nodes {
		n.rollbackCount += increment
	}
}

func (i *injector) startScheduledFault(index int, definition scenario.Fault) {
	started := &fault{Fault: definition, logged: &measure.Fault{Index: index}}
	if definition.Action == scenario.CutBackhaul {
		i.startFault(started)
		i.printProgress("faults[%d]: %s between the cells %v", index, definition.Action, definition.Zones)
		return
	}
	if random := i.newRandom("fault", index); definition.Action.TargetsPipelines() {
		started.logged.Pipelines = i.selectPipelines(definition.Select, random)
	} else {
		started.nodes = i.selectNodes(definition.Select, random)
	}
	i.startFault(started)
	targetCount := len(started.nodes) + len(started.logged.Pipelines)
	if expected := max(1, definition.Select.Random, definition.Select.HoldersOfBusiestTask); targetCount < expected {
		i.addNote("faults[%d] found %d targets: expected at least %d", index, targetCount, expected)
	}
	i.printProgress("faults[%d]: %s, %d targets %v", index, definition.Action, targetCount, started.logged.Nodes[:min(len(started.nodes), 8)])
}

func (i *injector) startFault(started *fault) {
	at := i.now()
	i.active = append(i.active, started)
	started.logged.Action, started.logged.Return = started.Action, started.Return
	i.recordEvent(at, "", &measure.FaultStarted{Fault: started.logged})
	for _, n := range started.nodes {
		started.logged.Nodes = append(started.logged.Nodes, n.name)
		n.faults, n.hasLeft = append(n.faults, started), n.hasLeft && started.Action != scenario.Drain
		i.recordEvent(at, n.name, &checker.Faulted{})
	}
	if started.Return == scenario.StaleDisk {
		changeRollbackCounts(started.nodes, 1)
	}
	if started.Action.TargetsPipelines() {
		i.clients.faults = append(i.clients.faults, started)
	}
	switch started.Action {
	case scenario.CutBackhaul:
		i.reconcileLinks()
	case scenario.Roam:
		i.moveToAdjacentCells(started)
	}
	i.clients.reconcileClients(at, started.logged.Pipelines)
	i.reconcileNodes(at, started)

	if started.Action == scenario.Drain {
		started.cancelDrain = i.admin.requestDrains(started.logged.Nodes)
		i.pollDrain(started, at+drainTimeout)
	} else {
		i.scheduleEnd(started, at)
	}
}

// pollDrain stops each node of a drain when it has no role left. The fault's duration counts from the last stop.
func (i *injector) pollDrain(drain *fault, deadline time.Duration) {
	i.runAt(i.now()+drainPollInterval, func() {
		for _, n := range drain.nodes {
			held := i.tasks.ListMatching(func(task *measure.Task) bool { return task.Owner == n.name || task.HasReplicaOn(n.name) })
			if !n.isDrained && (n.hasLeft && len(held) == 0 && !i.isVoter(n) || i.now() > deadline) {
				n.isDrained = true
				i.reconcileNodes(i.now(), drain)
			}
		}
		if slices.ContainsFunc(drain.nodes, func(n *node) bool { return !n.isDrained }) {
			i.pollDrain(drain, deadline)
		} else {
			drain.cancelDrain()
			i.scheduleEnd(drain, i.now())
		}
	})
}

func (i *injector) scheduleEnd(active *fault, start time.Duration) {
	if active.For > 0 {
		i.runAt(start+active.For, func() { i.endFault(active) })
	}
}

func (i *injector) endFault(ended *fault) {
	at := i.now()
	if ended.Action == scenario.Drain { // A node leaves the draining state only by a restart.
		ended.cancelDrain()
		for _, n := range ended.nodes {
			n.isDrained = true
		}
		i.reconcileNodes(at, ended)
	}
	isEnded := func(active *fault) bool { return active == ended }
	i.active, i.clients.faults = slices.DeleteFunc(i.active, isEnded), slices.DeleteFunc(i.clients.faults, isEnded)
	i.recordEvent(at, "", &measure.FaultEnded{Fault: ended.logged})
	for _, n := range ended.nodes {
		n.faults = slices.DeleteFunc(n.faults, isEnded)
		n.isDrained = n.isDrained && ended.Action != scenario.Drain
		i.recordEvent(at, n.name, &checker.Faulted{})
		switch ended.Return {
		case scenario.StaleDisk:
			n.nextDisk = ended.Return
			n.rollbackCount--
		case scenario.EmptyDisk, scenario.CorruptDisk:
			n.nextDisk = ended.Return
		case scenario.Never, scenario.NewNode:
			n.isRetired = true
		}
	}
	if ended.Action == scenario.CutBackhaul {
		i.reconcileLinks()
	}
	i.clients.reconcileClients(at, ended.logged.Pipelines)
	i.reconcileNodes(at, ended)
	for _, n := range ended.nodes {
		if n.isRetired {
			i.enqueueCall(&n.calls, n.machine, "RetireNode", n.name)
			i.updateProducers(n, false)
		}
	}
	if ended.onEnd != nil {
		ended.onEnd()
	}
}

// stop ends all faults, and lets no further one start.
func (i *injector) stop() {
	i.isStopped = true
	for len(i.active) > 0 {
		i.endFault(i.active[0])
	}
}

// restartExitedNode treats a node that exited by itself as killed, so that the rest of the history stays meaningful.
// The checker reports the exit.
func (i *injector) restartExitedNode(n *node) {
	const restartDelay = 5 * time.Second
	definition := scenario.Fault{Action: scenario.Kill, For: restartDelay, Return: scenario.IntactDisk}
	i.startFault(&fault{Fault: definition, logged: &measure.Fault{Index: measure.LeaveIndex}, nodes: []*node{n}})
}
