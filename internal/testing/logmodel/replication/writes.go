package replication

import "math/bits"

// A rule that returns false has left the state unchanged.

func (m *model) acceptsWrite(r *replica, v version) bool {
	member := r.memberships[v]
	return member.role != noRole && r.fence <= getWriter(v) && !member.isLost && (!member.isRestarted || m.defect == acceptWriteAfterRestart)
}

// storeEntry implements rules 1 and 2. The reply, which follows the fsync, lists all that the replica stores.
func (m *model) storeEntry(s *state, v version, node, index uint8, isSynced bool) bool {
	writer, r := getWriter(v), &s.replicas[node]
	if !m.acceptsWrite(r, v) || index < r.firstIndex {
		return false
	}
	o, previous := &s.owners[writer], *r
	r.fence, r.accepted = writer, max(r.accepted, v)
	r.held[o.creators[index]] |= 1 << index
	if isSynced {
		r.synced, r.syncedFence = r.held, r.fence
	}
	if isSynced || m.defect == acknowledgeBeforeFsync {
		m.recordReply(s, r, v, o.selectEntries(r.held))
	}
	return *r != previous
}

// recordReply counts a reply to a write of version v for the replica sets of the same incarnation, up to the first
// one that the node has left.
func (m *model) recordReply(s *state, r *replica, v version, indexes bitSet) {
	o := &s.owners[getWriter(v)]
	for counted := min(v, o.durable); counted <= o.latest; counted++ {
		member := &r.memberships[counted]
		if member.role == noRole && counted > v && m.defect != countRepliesBeforeJoin {
			return
		}
		if member.role != noRole && (member.isRestarted == r.memberships[v].isRestarted || m.defect == countRejoinedForEarlierSet) {
			member.acknowledged |= indexes
		}
	}
	m.discardObsoleteReplies(s, getWriter(v))
}

// discardObsoleteReplies merges states that differ only in replies that no rule reads again.
func (m *model) discardObsoleteReplies(s *state, id uint8) {
	o := &s.owners[id]
	for node := range m.nodeCount {
		for v := id * versionsPerOwner; v <= o.latest; v++ {
			if member := &s.replicas[node].memberships[v]; v < o.durable {
				member.acknowledged = 0
			} else if m.limits.repairs == 0 {
				member.acknowledged &^= buildPrefix(o.commitCount)
			}
		}
	}
}

func (m *model) isAcknowledged(s *state, v version, index uint8) bool {
	nodes := s.selectNodes(func(r *replica) bool { return r.memberships[v].acknowledged.contains(index) })
	switch quorums := s.listQuorums(v); m.defect {
	case commitOnAnyThree:
		return bits.OnesCount8(uint8(nodes)) >= copyCount
	case commitOnTwo:
		return bits.OnesCount8(uint8(nodes&quorums[0]&quorums[1])) >= copyCount-1
	default:
		return s.includesQuorum(v, nodes)
	}
}

// commitEntry implements rule 3: the entry needs a quorum of each replica set from the last durable manifest on.
func (m *model) commitEntry(s *state, id uint8) bool {
	o := &s.owners[id]
	if o.phase != phaseOpen || o.commitCount == m.entryCount || !m.isAcknowledged(s, o.latest, o.commitCount) {
		return false
	}
	for v := o.durable; v < o.latest && m.defect != commitInLastSegmentOnly; v++ {
		isSatisfied := m.isAcknowledged(s, v, o.commitCount)
		if m.defect == awaitOnlyDepartedFollowers {
			isSatisfied = s.selectNodes(func(r *replica) bool {
				return r.memberships[v].role != noRole && r.memberships[o.latest].role == noRole && !r.memberships[v].acknowledged.contains(o.commitCount)
			}) == 0
		}
		if !isSatisfied {
			return false
		}
	}
	m.advanceCommit(s, id, o.commitCount+1)
	return true
}

func (m *model) advanceCommit(s *state, id, commitCount uint8) {
	for o := &s.owners[id]; o.commitCount < commitCount; o.commitCount++ {
		recorded, creator := &s.commits[o.commitCount], o.creators[o.commitCount]
		if !recorded.isCommitted {
			*recorded = commit{isCommitted: true, creator: creator, committer: id}
		}
		recorded.committer = min(recorded.committer, id)
		s.hasDisagreement = s.hasDisagreement || recorded.creator != creator
	}
	m.discardObsoleteReplies(s, id)
}

// openSegment closes the last segment of owner id at its commit index, and opens the one of version v.
func (s *state) openSegment(id uint8, v version, roles [maxNodeCount]role) {
	o := &s.owners[id]
	s.manifests[v].firstOpenIndex = o.commitCount
	for index := range o.commitCount {
		if s.manifests[v].locations[index] = s.locateEntry(o.latest, index); index < o.firstIndex {
			s.manifests[v].locations[index] = v
		}
	}
	for node, assigned := range roles {
		r := &s.replicas[node]
		r.memberships[v].role = assigned
		if previous := r.memberships[o.latest]; assigned != noRole && previous.isUnrestarted() && getWriter(o.latest) == id {
			r.memberships[v].acknowledged = previous.acknowledged
		}
	}
	o.latest = v
}

// replaceFollowers implements rule 4. A restarted node joins with its new incarnation.
func (m *model) replaceFollowers(s *state, id uint8, roles [maxNodeCount]role) bool {
	o := &s.owners[id]
	if o.phase != phaseOpen && (o.phase != phasePublishing || m.defect != replaceDuringFailover) {
		return false
	}
	for node, assigned := range roles {
		if member := s.replicas[node].memberships[o.latest]; assigned == ownerRole && (member.role != ownerRole || member.isRestarted) {
			return false
		}
	}
	s.openSegment(id, o.latest+1, roles)
	s.manifests[o.latest].isSent = true
	return true
}

// repairEntry implements rule 7: a new manifest names the current replica set for a closed entry that a quorum of it stores.
func (m *model) repairEntry(s *state, id, index uint8) bool {
	o := &s.owners[id]
	if s.locateEntry(o.latest, index) == o.latest || !m.isAcknowledged(s, o.latest, index) && m.defect != repairWithoutCopy {
		return false
	}
	var roles [maxNodeCount]role
	for node := range roles {
		roles[node] = s.replicas[node].memberships[o.latest].role
	}
	if !m.replaceFollowers(s, id, roles) {
		return false
	}
	for node := range roles {
		if memberships := &s.replicas[node].memberships; memberships[o.latest-1].isRestarted {
			memberships[o.latest] = memberships[o.latest-1]
		}
	}
	s.manifests[o.latest].locations[index] = o.latest
	return true
}

// trimEntries delivers a trim of all committed entries.
func (m *model) trimEntries(s *state, id, node uint8) bool {
	o, r := &s.owners[id], &s.replicas[node]
	if o.phase != phaseOpen || !m.acceptsWrite(r, o.latest) || o.commitCount <= r.firstIndex {
		return false
	}
	r.firstIndex, o.firstIndex, s.trimmedCount = o.commitCount, o.commitCount, max(s.trimmedCount, o.commitCount)
	r.fence, r.syncedFence = id, id
	r.retainEntries(^buildPrefix(r.firstIndex))
	return true
}

func (r *replica) retainEntries(indexes bitSet) {
	for creator := range r.held {
		r.held[creator] &= indexes
		r.synced[creator] &= indexes
	}
}

// releaseReplica implements rule 8, with manifest v as the evidence.
func (m *model) releaseReplica(s *state, v version, node uint8) bool {
	r := &s.replicas[node]
	isEvidence := s.manifests[v].isDurable || s.manifests[v].isSent && m.defect == releaseOnSentManifest
	if !isEvidence || r.held == [maxOwnerCount]bitSet{} || v <= r.accepted && m.defect != releaseOnOldEvidence {
		return false
	}
	for index := range m.entryCount + 1 {
		if named := r.memberships[s.locateEntry(v, index)].role; named != noRole && (named != alternateRole || m.defect != releaseAlternate) {
			return false
		}
	}
	r.retainEntries(0)
	return true
}

// announceCommit tells a replica the commit index of owner id, together with the creating epochs of that owner's log.
func (m *model) announceCommit(s *state, id, node uint8) bool {
	o, r := &s.owners[id], &s.replicas[node]
	count := o.commitCount
	if m.defect == announceAdoptedEntries {
		count = max(count, o.adoptedCount)
	}
	if o.phase == phaseAdopting || !m.acceptsWrite(r, o.latest) || count <= r.announcedCount {
		return false
	}
	if r.announcedCount = count; m.defect != deliverWithEarlierManifest {
		r.announcer = id
	}
	return true
}

// canDeliver reports whether r may send a consumer the entry that creator has created at index.
func (m *model) canDeliver(s *state, r *replica, creator, index uint8) bool {
	return r.held[creator].contains(index) && (index < r.announcedCount || m.defect == deliverUnannounced) &&
		(s.owners[r.announcer].creators[index] == creator || m.defect == deliverByIndex)
}

// restartNode loses what was not fsynced, which includes the fence of step 5.2.
func (r *replica) restartNode() {
	r.held, r.fence, r.announcer, r.announcedCount = r.synced, r.syncedFence, 0, 0
	for v := range r.memberships {
		r.memberships[v].isRestarted = r.memberships[v].role != noRole
	}
}

// rollBackDisk restarts the node without its entries from end on. Its peers notice only the restart.
func (r *replica) rollBackDisk(end uint8) {
	r.syncedFence, r.accepted, r.firstIndex, r.hasLostData = 0, 0, 0, true
	r.restartNode()
	r.retainEntries(buildPrefix(end))
}

// replaceDisk restarts the node with another disk id.
func (r *replica) replaceDisk() {
	r.rollBackDisk(0)
	for v := range r.memberships {
		r.memberships[v].isLost = r.memberships[v].isRestarted
	}
}
