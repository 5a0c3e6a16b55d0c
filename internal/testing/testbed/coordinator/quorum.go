package coordinator

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
)

// quorumState is what the fault log implies about the quorum. The cluster is asked only who its voters are.
type quorumState struct {
	voters history.VotersChanged
	// destroyedDisks holds the disk ids of voters that returned with an empty or a corrupt disk.
	destroyedDisks map[uint64]bool
	hasQuorum      bool
	// unaffectedPipelines have had no fault since the quorum was lost. It is nil while there is a quorum.
	unaffectedPipelines []int
}

func (f *fleet) isVoter(n *node) bool {
	disk, found := f.voters.Disks[n.name]
	return found && !f.destroyedDisks[disk]
}

// updateQuorum returns the side with the most voters that can answer.
func (f *fleet) updateQuorum(at time.Duration) (mainSide string) {
	voterCounts := map[string]int{}
	for _, n := range f.nodes {
		if f.isVoter(n) && !n.isSilent() {
			voterCounts[n.getSide()]++
		}
	}
	for _, side := range slices.Sorted(maps.Keys(voterCounts)) {
		if voterCounts[side] > voterCounts[mainSide] {
			mainSide = side
		}
	}
	f.hasQuorum = 2*voterCounts[mainSide] > len(f.voters.Disks) || !f.isMeasured
	for _, n := range f.nodes {
		if !n.isHealthy() || f.hasQuorum && n.getSide() == mainSide {
			n.lacksQuorumSince = never
		} else {
			n.lacksQuorumSince = min(n.lacksQuorumSince, at)
		}
	}
	return mainSide
}

// recordUnaffectedPipelines tells the checker which pipelines must keep delivering without a quorum: those whose
// clients, owners and replicas have had no fault since it was lost.
func (f *fleet) recordUnaffectedPipelines(at time.Duration) {
	if f.hasQuorum {
		if f.unaffectedPipelines != nil {
			f.unaffectedPipelines = nil
			f.recordEvent(at, "", &checker.Unaffected{})
		}
		return
	}
	if f.unaffectedPipelines == nil {
		f.unaffectedPipelines = []int{}
		isStopped := func(id checker.EndpointID) bool { return !f.isTaskRunning(f.tasks.Get(id)) }
		for pipeline := range f.plan.Pipelines {
			if !slices.ContainsFunc(f.plan.Topology.ListPipelineTasks(pipeline), isStopped) {
				f.unaffectedPipelines = append(f.unaffectedPipelines, pipeline)
			}
		}
	}
	f.unaffectedPipelines = slices.DeleteFunc(f.unaffectedPipelines, func(pipeline int) bool {
		return !f.isBackhaulIntact() || f.clients.hasFault(pipeline) || f.hasAffectedProducer(pipeline) ||
			slices.ContainsFunc(f.plan.Topology.ListPipelineTasks(pipeline), f.hasAffectedHolder)
	})
	f.recordEvent(at, "", &checker.Unaffected{Pipelines: slices.Clone(f.unaffectedPipelines)})
}

func (f *fleet) hasAffectedHolder(id checker.EndpointID) bool {
	return slices.ContainsFunc(f.listHolders(id), func(holder *node) bool { return !holder.isUnaffected() })
}

// listHolders returns the owner of a task, followed by its other replicas.
func (f *fleet) listHolders(id checker.EndpointID) []*node {
	var holders []*node
	task := f.tasks.Get(id)
	for _, name := range append([]string{task.Owner}, task.ListReplicas()...) {
		if holder := f.byName[name]; holder != nil && !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}
