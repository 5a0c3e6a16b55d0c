package replication

import "furrow.example/furrow/internal/testing/logmodel/explorer"

// The steps of a trace. Some differ only in their circumstances, so that tests can require those to be reachable.
const (
	stepStore                = "node {0} fsyncs index {1} for replica set {2}"
	stepBuffer               = "node {0} stores index {1} for replica set {2} without an fsync"
	stepCommit               = "owner {0} commits index {1}"
	stepCommitBeforeManifest = "owner {0} commits index {1} before its manifest is durable"
	stepCommitAfterTakeover  = "the replaced owner {0} commits index {1}"
	stepCommitByThirdOwner   = "the third owner commits index {1}"
	stepReplace              = "owner {0} sends a manifest with replica set {1}"
	stepRepair               = "owner {0} sends a manifest that moves index {1} to replica set {2}"
	stepConfirm              = "the manifest with replica set {0} becomes durable"
	stepTrim                 = "node {0} trims the entries that owner {1} has committed"
	stepRelease              = "node {0} deletes its entries because of manifest {1}"
	stepAnnounce             = "node {0} learns the commit index of owner {1}"
	stepFenceWitnesses       = "owner {0} fences the witnesses and finds manifest {1}"
	stepFenceReplica         = "owner {0} fences node {1}"
	stepAdopt                = "owner {0} adopts {1} entries, and knows {2} to be committed"
	stepAdoptFromAlternates  = "owner {0} adopts {1} entries from the follower and the spare, and knows {2} to be committed"
	stepAdoptFromRestarted   = "owner {0} adopts {1} entries from restarted nodes, and knows {2} to be committed"
	stepPublish              = "owner {0} sends its first manifest"
	stepPowerLoss            = "node {0} loses power and restarts"
	stepRollback             = "node {0} restarts with a disk that ends before index {1}"
	stepDiskLoss             = "node {0} restarts with an empty disk"
)

type expansion = explorer.Expansion[state]

func (m *model) ExpandState(x *expansion) {
	s := x.Current
	for id := range s.used.takeovers + 1 {
		if s.owners[id].phase == phaseAdopting {
			m.expandAdoption(x, id)
		} else if !m.isStopped(id) {
			m.expandWrites(x, id)
			m.expandOwner(x, id)
		}
	}
	for v := range version(maxVersionCount) {
		if !s.manifests[v].isSent {
			continue
		}
		if v >= s.lastDurable && s.used.takeovers < m.limits.takeovers {
			x.Next.fenceWitnesses(v)
			x.Emit(stepFenceWitnesses, s.used.takeovers+1, v)
		}
		for node := range m.nodeCount {
			x.EmitIf(m.releaseReplica(&x.Next, v, node), stepRelease, node, v)
		}
	}
	for node := range m.nodeCount {
		m.expandFaults(x, node)
	}
}

func (m *model) isStopped(id uint8) bool { return m.endsAtAdoption && id == m.limits.takeovers }

// expandWrites delivers the writes of each replica set of owner id in any order, so a replica may have gaps.
func (m *model) expandWrites(x *expansion, id uint8) {
	s := x.Current
	for v := id * versionsPerOwner; v <= s.owners[id].latest; v++ {
		firstIndex := s.manifests[v].firstOpenIndex
		if m.limits.repairs > 0 {
			firstIndex = 0
		}
		for node := range m.nodeCount {
			for index := firstIndex; index < m.entryCount; index++ {
				x.EmitIf(m.storeEntry(&x.Next, v, node, index, true), stepStore, node, index, v)
				if s.used.powerLosses < m.limits.powerLosses {
					x.EmitIf(m.storeEntry(&x.Next, v, node, index, false), stepBuffer, node, index, v)
				}
			}
		}
	}
}

func (m *model) expandOwner(x *expansion, id uint8) {
	s, next, o := x.Current, &x.Next, &x.Current.owners[id]
	x.EmitIf(m.commitEntry(next, id), s.describeCommit(id), id, o.commitCount)
	x.EmitIf(m.finishCopy(next, id), stepPublish, id)
	x.EmitIf(m.confirmManifest(next, id), stepConfirm, o.latest)
	for _, roles := range m.replicaSets {
		if s.used.followerChanges < m.limits.followerChanges && m.replaceFollowers(next, id, roles) {
			next.used.followerChanges++
			x.Emit(stepReplace, id, o.latest+1)
		}
	}
	for index := range m.entryCount {
		if s.used.repairs < m.limits.repairs && m.repairEntry(next, id, index) {
			next.used.repairs++
			x.Emit(stepRepair, id, index, o.latest+1)
		}
	}
	for node := range m.nodeCount {
		if s.used.trims < m.limits.trims && m.trimEntries(next, id, node) {
			next.used.trims++
			x.Emit(stepTrim, node, id)
		}
		x.EmitIf(m.hasFollowerDelivery && m.announceCommit(next, id, node), stepAnnounce, node, id)
	}
}

func (s *state) describeCommit(id uint8) string {
	switch o := &s.owners[id]; {
	case id < getWriter(s.lastDurable):
		return stepCommitAfterTakeover
	case o.durable != o.latest:
		return stepCommitBeforeManifest
	case id == maxOwnerCount-1:
		return stepCommitByThirdOwner
	default:
		return stepCommit
	}
}

// expandAdoption lets owner id run on any node, learn any commit index of an earlier owner, and adopt more than it must.
func (m *model) expandAdoption(x *expansion, id uint8) {
	s := x.Current
	for node := range m.nodeCount {
		x.EmitIf(m.fenceReplica(&x.Next, id, node), stepFenceReplica, id, node)
	}
	replicaSets := m.replicaSets
	if m.isStopped(id) {
		replicaSets = [][maxNodeCount]role{{}}
	}
	for commitCount := s.findKnownCommitCount(id); ; commitCount++ {
		requiredCount, isKnown := m.findRequiredCount(s, id, commitCount)
		for adoptedCount := requiredCount; isKnown && adoptedCount <= s.findFetchableCount(id, commitCount); adoptedCount++ {
			for _, roles := range replicaSets {
				x.Next.adoptEntries(id, commitCount, adoptedCount, roles)
				x.Emit(s.describeAdoption(id), id, adoptedCount, commitCount)
			}
		}
		if commitCount == m.entryCount || !s.commits[commitCount].isCommitted || s.commits[commitCount].committer > id {
			return
		}
	}
}

func (s *state) describeAdoption(id uint8) string {
	quorums := s.listQuorums(s.owners[id].latest)
	switch unrestarted := s.selectNodes(func(r *replica) bool { return r.replies[id].isReceived && !r.replies[id].isRestarted }); {
	case unrestarted&quorums[0] == 0 || unrestarted&quorums[1] == 0:
		return stepAdoptFromRestarted
	case unrestarted&quorums[0]&quorums[1] == 0:
		return stepAdoptFromAlternates
	default:
		return stepAdopt
	}
}

func (m *model) expandFaults(x *expansion, node uint8) {
	used, r := x.Current.used, &x.Next.replicas[node]
	if *r == (replica{}) {
		return
	}
	if used.powerLosses < m.limits.powerLosses {
		x.Next.used.powerLosses++
		r.restartNode()
		x.Emit(stepPowerLoss, node)
	}
	for end := uint8(0); end < m.entryCount && used.rollbacks < m.limits.rollbacks; end++ {
		x.Next.used.rollbacks++
		r.rollBackDisk(end)
		x.Emit(stepRollback, node, end)
	}
	if used.diskLosses < m.limits.diskLosses {
		x.Next.used.diskLosses++
		r.replaceDisk()
		x.Emit(stepDiskLoss, node)
	}
}
