package coordinator

import (
	"math/rand/v2"
	"time"

	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// scheduleChurn starts the first uptime of each node at start. A node and the new nodes that replace it share one
// generator, so the seed determines the churn whatever the cluster does.
func (i *injector) scheduleChurn(start time.Duration) {
	for _, n := range i.listNodes(func(n *node) bool { return n.class.Uptime != nil }) {
		i.scheduleLeave(n, i.newRandom("churn", n.name), start)
	}
}

func (i *injector) scheduleLeave(n *node, random *rand.Rand, upSince time.Duration) {
	leaveAt := upSince + n.class.Uptime.Draw(random)
	leave := &fault{logged: &measure.Fault{Index: measure.LeaveIndex}, nodes: []*node{n}, Fault: scenario.Fault{
		Action: i.scenario.LeaveMix.Draw(random),
		For:    max(i.scenario.Downtime.Draw(random), time.Nanosecond),
		Return: i.scenario.JoinMix.Draw(random),
	}}
	leave.onEnd = func() {
		if leave.Return != scenario.NewNode {
			i.scheduleLeave(n, random, i.now())
			return
		}
		i.addNode(n.class, n.zone, n.machine, false, func(added *node) {
			added.producers, n.producers = n.producers, nil
			i.admitNodes(added)
			i.scheduleLeave(added, random, i.now())
		})
	}

	var copied []*node
	if leave.Return == scenario.StaleDisk {
		copied = leave.nodes
		i.runAt(leaveAt-staleDiskAge, func() {
			changeRollbackCounts(copied, 1)
			i.reconcileNodes(i.now(), nil)
		})
	}
	i.runAt(leaveAt, func() {
		if changeRollbackCounts(copied, -1); !n.isRetired {
			i.startFault(leave)
		}
	})
}
