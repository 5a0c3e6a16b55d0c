package coordinator

import (
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

// placeProducers gives the producers of each producer_class to its nodes in turn, and starts them.
func (f *fleet) placeProducers() {
	placedCounts := map[string]int{}
	for id, endpoint := range f.plan.Topology.Endpoints {
		if class := f.plan.Pipelines[endpoint.Pipeline].Template.ProducerClass; endpoint.IsSpooling {
			candidates := f.listNodes(func(n *node) bool { return n.class.Class == class })
			host := candidates[placedCounts[class]%len(candidates)]
			if f.plan.Topology.IsPerNode(checker.EndpointID(id)) {
				host = candidates[endpoint.Index]
			}
			host.producers = append(host.producers, checker.EndpointID(id))
			placedCounts[class]++
		}
	}
	for _, n := range f.nodes {
		f.updateProducers(n, false)
	}
}

// updateProducers follows each start, stop and retirement of a node.
func (f *fleet) updateProducers(n *node, isDiskAltered bool) {
	host := worker.ProducerHost{Node: n.name, IsDiskAltered: isDiskAltered, IsNodeGone: n.isRetired}
	if n.isRunning {
		host.APIAddress = n.addresses.API.String()
	}
	for _, host.Producer = range n.producers {
		target := f.clients.getMachine(f.plan.Topology.Endpoints[host.Producer].Pipeline)
		f.enqueueCall(&target.clientCalls, target, "SetProducerHost", host)
	}
}

// hasAffectedProducer reports whether a producer of pipeline runs on a node with a fault.
func (f *fleet) hasAffectedProducer(pipeline int) bool {
	return slices.ContainsFunc(f.nodes, func(n *node) bool {
		return !n.isUnaffected() && slices.ContainsFunc(n.producers, func(id checker.EndpointID) bool { return f.plan.Topology.Endpoints[id].Pipeline == pipeline })
	})
}
