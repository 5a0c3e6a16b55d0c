package ownership

// A rule that returns false has left the state unchanged.

// acceptFence is witness.Store.Fence.
func (w *witness) acceptFence(ballot, claimant uint8) bool {
	if ballot > w.fence {
		w.fence, w.claimant = ballot, claimant
	}
	return ballot == w.fence && (claimant == 0 || claimant == w.claimant)
}

// acceptWrite is witness.Store.Put.
func (w *witness) acceptWrite(write witnessWrite) bool {
	if !w.acceptFence(write.ballot, 0) {
		return false
	}
	w.generation, w.manifest = max(w.generation, write.target.generation), selectHigher(w.manifest, write.manifest)
	return true
}

// releaseManifest is witness.Store.Release.
func (w *witness) releaseManifest(committedGeneration uint8) bool {
	if w.manifest.ballot == 0 || committedGeneration <= w.generation {
		return false
	}
	w.manifest = manifest{}
	return true
}

func (m *model) buildReply(w *witness) reply {
	if w.isRestarted && m.defect != trustRestartedWitness {
		return restartedReply
	}
	return unrestartedReply
}

// hasQuorum implements rule 11 for at most one restarted member.
func (s *state) hasQuorum(set witnessSet, getReply func(*witness) reply) bool {
	var counts [restartedReply + 1]int
	for member := range witnessSetSize {
		counts[getReply(&s.witnesses[set.id][member])]++
	}
	return counts[unrestartedReply] >= quorumSize || counts[noReply] == 0
}

func (s *state) hasWriteQuorum(id uint8, set witnessSet) bool {
	return s.hasQuorum(set, func(w *witness) reply { return w.writeReplies[id] })
}

// requestBallot starts a fence round, or ends the running one if ballot is 0.
func (s *state) requestBallot(id, ballot uint8) {
	s.nodes[id].requestedBallot = ballot
	for set := range s.witnesses {
		for member := range witnessSetSize {
			s.witnesses[set][member].fenceReplies[id] = noReply
		}
	}
}

// startBid is witnessClient.startBid.
func (s *state) startBid(id, ballot uint8) {
	if ballot > s.nodes[id].getHighestBallot() {
		s.requestBallot(id, ballot)
	}
}

func (n *instance) getHighestBallot() uint8 { return max(n.ballot, n.requestedBallot) }

func (n *instance) getBaseBallot() uint8 {
	if !n.isAssigned {
		return computeNextRange(n.epoch) - ballotRange
	}
	return max(n.assignedEpoch, n.current.generation)
}

func (n *instance) getClosingBallot() uint8 { return n.getBaseBallot() + ballotRange - 1 }

// getClaimant returns 0 for the assigned ballot, which a witness grants to every request.
func (n *instance) getClaimant() uint8 {
	if n.requestedBallot == n.assignedEpoch {
		return 0
	}
	return n.claimant
}

// deliverFence delivers the running fence round of node id. A bid that finds a successor's manifest ends the instance.
func (m *model) deliverFence(s *state, id, member uint8) bool {
	n := &s.nodes[id]
	w := &s.witnesses[n.current.id][member]
	if n.requestedBallot == 0 || w.fenceReplies[id] != noReply {
		return false
	}
	isAccepted := w.acceptFence(n.requestedBallot, n.getClaimant())
	if !isAccepted && m.defect != countRejectionInBatch && (m.defect != grantBallotTwice || w.fence != n.requestedBallot) {
		return false
	}
	w.fenceReplies[id] = m.buildReply(w)
	if n.phase == phaseFencing {
		n.latest = selectHigher(n.latest, w.manifest)
	} else if w.manifest.ballot > n.ballot && m.defect != ignoreSuccessorInBid {
		m.closeInstance(s, id)
	}
	return true
}

func (s *state) hasFenceQuorum(id uint8) bool {
	return s.nodes[id].requestedBallot != 0 && s.hasQuorum(s.nodes[id].current, func(w *witness) reply { return w.fenceReplies[id] })
}

// finishBid completes rule 15.
func (m *model) finishBid(s *state, id uint8) bool {
	if s.nodes[id].phase <= phaseFencing || !s.hasFenceQuorum(id) {
		return false
	}
	m.raiseBallot(s, id, s.nodes[id].requestedBallot)
	return true
}

// raiseBallot is Log.advanceBallot. It does not interrupt the commits of a durable segment.
func (m *model) raiseBallot(s *state, id, ballot uint8) {
	n := &s.nodes[id]
	m.endWriteRound(s, id)
	s.requestBallot(id, 0)
	if n.ballot, n.acceptedBallot = ballot, max(n.acceptedBallot, ballot); n.phase >= phasePublishing {
		n.latest.ballot = ballot
	}
}

// handleRejection is witnessClient.handleRejection, for the fence that w has now.
func (m *model) handleRejection(s *state, id uint8, w *witness) bool {
	n, claimed := &s.nodes[id], w.fence
	if claimed == n.requestedBallot && n.getClaimant() != 0 && w.claimant != n.claimant {
		claimed++
	}
	switch {
	case n.phase == phaseClosed || claimed <= n.getHighestBallot():
		return false
	case n.isProposing() && claimed/ballotRange == n.next.generation/ballotRange:
		return false
	case n.phase == phaseFencing || n.isAssigned && claimed >= n.getClosingBallot():
		m.closeInstance(s, id)
	case n.isAssigned || claimed < n.getBaseBallot()+maxClaimOffset:
		s.startBid(id, claimed+1)
	default:
		return false
	}
	return true
}

func (n *node) isProposing() bool {
	return n.next.generation != 0 && n.proposedWitnesses.witnesses == n.next
}

// buildWrite returns the request that node n sends to target, which is n.current or n.next.
func (m *model) buildWrite(n *node, target witnessSet) (write witnessWrite, isSent bool) {
	isSent = n.phase >= phasePublishing
	if target != n.current {
		isSent = target.generation != 0 && (n.ballot == n.getClosingBallot() || m.defect == leaveOpenRange)
	}
	return witnessWrite{ballot: n.ballot, target: target, manifest: n.latest}, isSent
}

func (m *model) deliverWrite(s *state, id uint8, target witnessSet, member uint8) bool {
	n, w := &s.nodes[id], &s.witnesses[target.id][member]
	previous := *w
	if write, isSent := m.buildWrite(n, target); !isSent || !w.acceptWrite(write) {
		return false
	}
	if isAwaited := !n.isDurable || target == n.next && !n.isCopied; isAwaited && w.writeReplies[id] == noReply {
		w.writeReplies[id] = m.buildReply(w)
	}
	return *w != previous
}

// endWriteRound discards the replies to the writes of node id. Its requests may still arrive.
func (m *model) endWriteRound(s *state, id uint8) {
	n := &s.nodes[id]
	for _, target := range [...]witnessSet{n.current, n.next} {
		write, isSent := m.buildWrite(n, target)
		if isSent && m.hasDelayedWrites && write.manifest != (manifest{ballot: ballotRange}) && s.delayedCount < maxWriteCount {
			s.delayedWrites[s.delayedCount] = write
			s.delayedCount++
		}
	}
	s.discardWriteReplies(id, n.current.id)
	s.discardWriteReplies(id, 1-n.current.id)
}

func (s *state) discardWriteReplies(id, setID uint8) {
	for member := range witnessSetSize {
		s.witnesses[setID][member].writeReplies[id] = noReply
	}
}

// confirmManifest lets the segment of the latest manifest commit. During rule 6, that needs both sets.
func (m *model) confirmManifest(s *state, id uint8) bool {
	n := &s.nodes[id]
	if n.phase < phasePublishing || n.isDurable || !s.hasWriteQuorum(id, n.current) ||
		n.next.generation != 0 && !s.hasWriteQuorum(id, n.next) && m.defect != writeToOneSet {
		return false
	}
	n.phase, n.isDurable = phaseOpen, true
	s.discardWriteReplies(id, n.current.id)
	return true
}

// startWitnessChange is witnessClient.moveTo. It abandons a set that was never proposed.
func (m *model) startWitnessChange(s *state, id uint8) bool {
	n := &s.nodes[id]
	if n.phase <= phaseFencing || n.isProposing() || !n.isAssigned && m.defect != replaceWitnessesUnassigned {
		return false
	}
	n.lastGeneration = computeNextRange(n.lastGeneration)
	n.next, n.isCopied = witnessSet{id: 1 - n.current.id, generation: n.lastGeneration}, false
	s.discardWriteReplies(id, n.next.id)
	if m.defect != leaveOpenRange {
		s.startBid(id, n.getClosingBallot())
	}
	return true
}

func (m *model) proposeWitnesses(s *state, id uint8) bool {
	n := &s.nodes[id]
	if n.next.generation == 0 || n.isCopied || !s.hasWriteQuorum(id, n.next) && m.defect != proposeBeforeCopy {
		return false
	}
	n.isCopied, n.proposedWitnesses = true, record{epoch: n.assignedEpoch, witnesses: n.next}
	return true
}

// commitWitnesses is SetWitnesses. A batch that fails because of another task equals a lost proposal.
func (m *model) commitWitnesses(s *state, id uint8) bool {
	proposed, r := s.nodes[id].proposedWitnesses, s.getRecord()
	if proposed.witnesses.generation <= r.witnesses.generation || proposed.epoch != r.epoch && m.defect != skipEpochCheckInBatch {
		return false
	}
	r.witnesses = proposed.witnesses
	s.appendRecord(r)
	return true
}

// deleteManifest implements rule 9 for a witness that reads any current or stale record.
func (m *model) deleteManifest(s *state, setID, member uint8) bool {
	for _, r := range s.records[:s.recordCount] {
		generation := r.witnesses.generation
		if m.defect == deleteNewManifest {
			generation = ^uint8(0)
		}
		if r.witnesses.id != setID && s.witnesses[setID][member].releaseManifest(generation) {
			return true
		}
	}
	return false
}
