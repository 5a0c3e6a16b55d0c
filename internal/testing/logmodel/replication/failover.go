package replication

// fenceWitnesses is step 5.1 of a new owner, which finds manifest v.
func (s *state) fenceWitnesses(v version) {
	s.used.takeovers++
	s.owners[s.used.takeovers] = owner{latest: v, creators: s.owners[getWriter(v)].creators}
}

// fenceReplica is one request of step 5.2. The reply includes entries that are not fsynced.
func (m *model) fenceReplica(s *state, id, node uint8) bool {
	o, r := &s.owners[id], &s.replicas[node]
	member := r.memberships[o.latest]
	if member.role == noRole || member.isLost || r.fence > id || r.replies[id].isReceived {
		return false
	}
	isAlternate := member.role == alternateRole
	if m.defect != skipReplicaFence && (m.defect != skipAlternateFence || !isAlternate) {
		r.fence = id
	}
	isTrusted := m.defect == trustRestartedReplica || m.defect == trustRestartedAlternate && isAlternate
	r.replies[id] = fenceReply{isReceived: true, isRestarted: member.isRestarted && !isTrusted, held: o.selectEntries(r.held)}
	if m.defect != ignoreReportedTrim {
		r.replies[id].firstIndex = r.firstIndex
	}
	return true
}

// boundQuorum implements rule 10 for three nodes. It returns a superset of the entries that have committed on them or still can.
func (m *model) boundQuorum(s *state, id uint8, quorum bitSet) (indexes bitSet, isKnown bool) {
	intersection, union := ^bitSet(0), bitSet(0)
	hasUnrestarted, hasRestarted, isComplete := false, false, true
	for node := range m.nodeCount {
		switch r := &s.replicas[node]; {
		case !quorum.contains(node):
		case !r.replies[id].isReceived:
			isComplete = isComplete && r.memberships[s.owners[id].latest].isLost
		case r.replies[id].isRestarted:
			hasRestarted, union = true, union|r.replies[id].held
		default:
			hasUnrestarted, intersection = true, intersection&r.replies[id].held
		}
	}
	if hasUnrestarted {
		return intersection, true
	}
	return union, isComplete && (hasRestarted || m.defect == countLostQuorumAsEmpty)
}

// findRequiredCount returns how many entries owner id must adopt, if it knows those before commitCount to be committed.
func (m *model) findRequiredCount(s *state, id, commitCount uint8) (requiredCount uint8, isKnown bool) {
	quorums := s.listQuorums(s.owners[id].latest)
	first, isFirstKnown := m.boundQuorum(s, id, quorums[0])
	second, isSecondKnown := m.boundQuorum(s, id, quorums[1])
	if m.defect == adoptLongestReply {
		return max(findEnd(first, commitCount), findEnd(second, commitCount)), isFirstKnown && isSecondKnown
	}
	return findEnd(first|second, commitCount), isFirstKnown && isSecondKnown || m.defect == adoptAnyOneReplica && (isFirstKnown || isSecondKnown)
}

// findEnd returns the first index from start on that indexes lacks.
func findEnd(indexes bitSet, start uint8) uint8 {
	for indexes.contains(start) {
		start++
	}
	return start
}

// findKnownCommitCount returns what the manifest and the reported trims show to be committed.
func (s *state) findKnownCommitCount(id uint8) uint8 {
	count := s.manifests[s.owners[id].latest].firstOpenIndex
	for node := range s.replicas {
		count = max(count, s.replicas[node].replies[id].firstIndex)
	}
	return count
}

// findFetchableCount returns the end of the entries from commitCount on that some node can send to owner id.
func (s *state) findFetchableCount(id, commitCount uint8) uint8 {
	var indexes bitSet
	for node := range s.replicas {
		indexes |= s.owners[id].selectEntries(s.replicas[node].held)
	}
	return findEnd(indexes, commitCount)
}

// adoptEntries ends step 5.2, and starts to copy the entries from commitCount on to the nodes with roles.
func (s *state) adoptEntries(id, commitCount, adoptedCount uint8, roles [maxNodeCount]role) {
	o := &s.owners[id]
	o.phase, o.commitCount, o.adoptedCount, o.durable = phaseCopying, commitCount, adoptedCount, id*versionsPerOwner
	for index := adoptedCount; index < maxEntryCount; index++ {
		o.creators[index] = id
	}
	for node := range s.replicas {
		s.replicas[node].replies[id] = fenceReply{}
	}
	s.openSegment(id, id*versionsPerOwner, roles)
}

// finishCopy ends step 5.3, and sends the manifest.
func (m *model) finishCopy(s *state, id uint8) bool {
	o := &s.owners[id]
	if o.phase != phaseCopying {
		return false
	}
	for index := o.commitCount; index < o.adoptedCount && m.defect != publishBeforeCopy; index++ {
		if !m.isAcknowledged(s, o.latest, index) {
			return false
		}
	}
	o.phase, s.manifests[o.latest].isSent = phasePublishing, true
	return true
}

// confirmManifest makes the latest manifest of owner id durable, which ends step 5.4. An owner that learns of that
// later can only do less meanwhile.
func (m *model) confirmManifest(s *state, id uint8) bool {
	o := &s.owners[id]
	if o.phase < phasePublishing || s.manifests[o.latest].isDurable || id < s.used.takeovers && m.defect != skipWitnessFence {
		return false
	}
	o.phase, o.durable, s.manifests[o.latest].isDurable, s.lastDurable = phaseOpen, o.latest, true, max(s.lastDurable, o.latest)
	m.advanceCommit(s, id, o.adoptedCount)
	o.adoptedCount = 0
	return true
}
