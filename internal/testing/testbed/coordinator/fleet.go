package coordinator

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

const joinAddressCount = 5

// fleet makes the node processes match their faults, and writes the resulting losses and returns to the history.
type fleet struct {
	*session
	authority *pki.Authority
	clients   *clientControl
	nodes     []*node
	byName    map[string]*node
	// nameCounts holds the number of names that each class has used.
	nameCounts map[string]int
	isMeasured bool
	// baseline is the last third of warmup.
	baseline measure.Period
	// downLinks lose every packet, and routes leave out avoidedLinks.
	downLinks, avoidedLinks []mesh.Link
	quorumState
}

func newFleet(s *session, authority *pki.Authority, clients *clientControl) *fleet {
	return &fleet{
		session: s, authority: authority, clients: clients, byName: map[string]*node{}, nameCounts: map[string]int{},
		quorumState: quorumState{hasQuorum: true, destroyedDisks: map[uint64]bool{}},
	}
}

// addNode enrolls a new node, and then calls added on the event loop.
func (f *fleet) addNode(class *scenario.NodeClass, zone int, host *machine, isProfiled bool, added func(*node)) {
	name := fmt.Sprintf("%s-%d", class.FormatNamePrefix(), f.nameCounts[class.FormatNamePrefix()])
	f.nameCounts[class.FormatNamePrefix()]++
	n := &node{name: name, zone: zone, cell: zone, class: class, machine: host, random: f.newRandom("node", name), lacksQuorumSince: never}
	definition := worker.NodeDefinition{
		Zone: fmt.Sprintf("zone-%d", zone), Class: class.Class, DiskLimit: int64(class.DiskLimit), IsProfiled: isProfiled,
	}
	f.recordEvent(f.now(), name, &measure.NodeAdded{Zone: definition.Zone})
	go func() {
		credentials, err := f.authority.IssueCredentials(name)
		if err == nil {
			definition.Credentials = credentials.Encode()
			err = host.call(f.ctx, "AddNode", definition, &n.addresses)
		}
		if err != nil {
			f.abort(err)
			return
		}
		f.loop.Post(func() {
			f.locateNodes(n)
			f.afterNodeCalls(nil, func() { added(n) })
		})
	}()
}

// admitNodes makes nodes from addNode part of the fleet, and starts them.
func (f *fleet) admitNodes(nodes ...*node) {
	for _, n := range nodes {
		f.nodes, f.byName[n.name] = append(f.nodes, n), n
	}
	f.reconcileNodes(f.now(), nil)
}

// listNodes returns the nodes that satisfy matches, without the retired ones.
func (f *fleet) listNodes(matches func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.isRetired || !matches(n) })
}

// reconcileNodes applies the changes that the injector has made to the nodes at the time at, which precedes their effect.
// Nodes that are lost as a result are attributed to cause.
func (f *fleet) reconcileNodes(at time.Duration, cause *fault) {
	for _, n := range f.nodes {
		f.stopIfRequired(n)
	}
	for _, n := range f.nodes {
		if !n.isRunning && n.findStopMode() == 0 {
			if n.returnedAt != 0 {
				f.recordLosses(at, cause, []*node{n}) // A node that is restarted at once is lost for a moment.
			}
			f.startNode(at, n)
		} else if n.isRunning {
			f.updateConditions(n)
		}
	}
	f.recordReachability(at, cause)
}

func (f *fleet) stopIfRequired(n *node) {
	mode := n.findStopMode()
	if mode == 0 && n.nextDisk != "" {
		mode = nodeproc.StopPowerLoss
	}
	if n.isRunning && mode != 0 {
		n.isRunning, n.hasJoined = false, false
		f.enqueueCall(&n.calls, n.machine, "StopNode", worker.NodeStop{Name: n.name, Mode: mode})
		f.updateProducers(n, false)
	}
}

func (f *fleet) startNode(at time.Duration, n *node) {
	if n.nextDisk != "" {
		n.isDiskAltered, n.alteredInConfig = true, f.voters.ConfigEpoch
		f.recordEvent(at, n.name, &checker.Faulted{IsDiskAltered: true})
		if disk, isVoter := f.voters.Disks[n.name]; isVoter && n.nextDisk != scenario.StaleDisk {
			f.destroyedDisks[disk] = true
		}
	}
	n.conditions = f.computeConditions(n)
	start := worker.NodeStart{Name: n.name, Disk: n.nextDisk, Seed: n.random.Uint64(), Conditions: n.conditions}
	contacts := f.listNodes(func(other *node) bool { return other.hasJoined && !other.isSilent() })
	if len(contacts) == 0 {
		contacts = f.listNodes(func(other *node) bool { return other != n })
	}
	for _, contact := range drawSubset(f.newRandom("contacts", start.Seed), contacts, joinAddressCount) {
		start.JoinAddresses = append(start.JoinAddresses, contact.addresses.Peer.String())
	}
	n.isRunning, n.nextDisk, n.returnedAt = true, "", at
	f.enqueueCall(&n.calls, n.machine, "StartNode", start)
	f.updateProducers(n, start.Disk != "")
}

func (f *fleet) updateConditions(n *node) {
	if conditions := f.computeConditions(n); !reflect.DeepEqual(conditions, n.conditions) {
		n.conditions = conditions
		f.enqueueCall(&n.calls, n.machine, "SetNodeConditions", worker.NodeConditions{Name: n.name, Conditions: conditions})
	}
}

// recordReachability records which nodes have been lost or have returned, and whether there is a quorum.
func (f *fleet) recordReachability(at time.Duration, cause *fault) {
	mainSide := f.updateQuorum(at)
	var lost []*node
	for _, n := range f.nodes {
		if n.isSilent() || n.getSide() != mainSide {
			lost = append(lost, n)
		} else if n.isLost {
			f.recordEvent(at, n.name, &measure.NodeReturned{IsDiskAltered: n.isDiskAltered})
			n.isLost, n.isDiskAltered, n.returnedAt = false, false, at
		}
	}
	f.recordLosses(at, cause, lost)
	f.recordEvent(at, "", &measure.FleetChanged{HasQuorum: f.hasQuorum})
	f.recordUnaffectedPipelines(at)
}

// recordLosses records those of nodes that were not lost before. Their tasks get probes as soon as the workers confirm
// the fault: an earlier probe might reach the old instance.
func (f *fleet) recordLosses(at time.Duration, cause *fault, nodes []*node) {
	for _, n := range nodes {
		if n.isLost || cause == nil { // Without a cause, the node has just been added on the smaller side of a partition.
			continue
		}
		n.isLost = true
		owned := f.tasks.ListOwnedBy(n.name)
		f.recordEvent(at, n.name, &checker.Faulted{})
		f.recordEvent(at, n.name, &measure.NodeLost{Cause: cause.logged, HasNotice: n.isDrained && len(owned) == 0, ProbedTasks: owned})
		changed := []*node{n}
		if !n.isSilent() {
			changed = cause.nodes
		}
		f.afterNodeCalls(changed, func() { f.clients.publishProbes(owned, at) })
	}
}

// afterNodeCalls runs done on the event loop when the changes of nodes and of the mesh are in effect.
func (f *fleet) afterNodeCalls(nodes []*node, done func()) {
	var queues []callQueue
	for _, n := range nodes {
		queues = append(queues, n.calls)
	}
	for _, m := range f.machines {
		queues = append(queues, m.meshCalls)
	}
	f.afterCalls(queues, done)
}

// observe reads a record as it arrives.
func (f *fleet) observe(record checker.Record) {
	f.tasks.Observe(record)
	switch event := record.Event.(type) {
	case *history.Status:
		n := f.byName[record.Node]
		if event.IsMember && n.isRunning && record.Time > n.returnedAt {
			n.hasJoined, n.wasMemberAt = true, record.Time
		}
	case *history.Usage:
		if n := f.byName[record.Node]; n != nil && n.conditions.CPULimit == 0 {
			n.cpu.addUsage(event, record.Time, f.baseline)
		}
	case *history.LeaveCommitted:
		f.byName[event.Node].hasLeft = true
	case *history.VotersChanged:
		if event.ConfigEpoch > f.voters.ConfigEpoch {
			f.voters = *event
			f.recordReachability(f.now(), nil)
		}
	}
}
