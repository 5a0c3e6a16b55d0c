package ownership

// startInstance begins step 5.1 with ballot, on the witnesses of the node's view.
func (s *state) startInstance(id, ballot, assignedEpoch uint8) {
	n := &s.nodes[id]
	s.instanceCount++
	n.acceptedBallot, n.instance = ballot, instance{
		phase: phaseFencing, claimant: s.instanceCount, epoch: ballot, ballot: ballot, current: s.records[n.view].witnesses,
		assignedEpoch: assignedEpoch, lastGeneration: assignedEpoch, isAssigned: ballot == assignedEpoch,
	}
	s.requestBallot(id, ballot)
}

// startClaim implements rule 13.
func (s *state) startClaim(id, offset uint8) bool {
	n := &s.nodes[id]
	base := s.records[n.view].getBaseBallot()
	if n.phase != phaseClosed || base+offset <= n.acceptedBallot || n.proposedEpoch != 0 {
		return false
	}
	s.startInstance(id, base+offset, computeNextRange(base))
	return true
}

// openAssignedLog is Service.Open without a claim that can take over. A node opens an epoch once.
func (m *model) openAssignedLog(s *state, id uint8) bool {
	n := &s.nodes[id]
	r := s.records[n.view]
	if r.owner != id || r.epoch <= n.acceptedBallot || n.phase > phaseFencing {
		return false
	}
	s.startInstance(id, r.epoch, r.epoch)
	return true
}

// finishFence ends step 5.1. For a claimant, this is the verdict: it starts the task, and may propose its assignment.
func (m *model) finishFence(s *state, id uint8) bool {
	n := &s.nodes[id]
	if n.phase != phaseFencing || n.latest.ballot == 0 || !s.hasFenceQuorum(id) {
		return false
	}
	n.phase = phaseAdopting
	s.requestBallot(id, 0)
	if r := s.records[n.view]; !n.isAssigned && r.epoch < n.assignedEpoch && m.defect != skipOwnProposal {
		n.proposedEpoch = r.epoch
	}
	if m.defect == assumeOwnAssignment && !n.isAssigned {
		m.confirmAssignment(s, id)
	}
	m.applyRecord(s, id)
	return true
}

// adoptLog is steps 5.2 and 5.3, and sends the manifest of step 5.4.
func (m *model) adoptLog(s *state, id uint8) bool {
	n := &s.nodes[id]
	adopted := &s.segments[n.latest.segment]
	if n.phase != phaseAdopting || adopted.fence > n.epoch {
		return false
	}
	if m.defect != skipReplicaFence {
		adopted.fence = n.epoch
	}
	m.openSegment(s, id)
	if n.phase = phasePublishing; m.defect == commitBeforeManifest {
		n.phase, n.isDurable = phaseOpen, true
	}
	return true
}

// openSegment continues the log on replicas that no later owner has fenced. For an open log, that is rule 4.
func (m *model) openSegment(s *state, id uint8) {
	n := &s.nodes[id]
	m.endWriteRound(s, id)
	s.segments[s.segmentCount] = segment{isComplete: s.segments[n.latest.segment].isComplete}
	n.latest, n.isDurable = manifest{ballot: n.ballot, segment: s.segmentCount}, false
	s.segmentCount++
}

func (s *state) isFencedAtReplica(id uint8) bool {
	n := &s.nodes[id]
	return n.phase > phaseFencing && s.segments[n.latest.segment].fence > n.epoch
}

func (s *state) canCommit(id uint8) bool {
	n := &s.nodes[id]
	return n.phase == phaseOpen && n.isDurable && !n.isCrashed && !s.isFencedAtReplica(id)
}

// commitOutput makes consumers accept an output of node id, which no other segment has.
func (s *state) commitOutput(id uint8) bool {
	if !s.canCommit(id) {
		return false
	}
	own := s.nodes[id].latest.segment
	s.hasLostOutput = s.hasLostOutput || !s.segments[own].isComplete
	for other := range s.segmentCount {
		s.segments[other].isComplete = other == own
	}
	return true
}

func (m *model) closeInstance(s *state, id uint8) {
	m.endWriteRound(s, id)
	s.requestBallot(id, 0)
	s.nodes[id].instance = instance{}
}

// confirmAssignment is the end of rule 14: another claimant may have taken over from this one, so it must bid.
func (m *model) confirmAssignment(s *state, id uint8) {
	n := &s.nodes[id]
	if n.isAssigned = true; m.defect == skipBidForAssignedBallot {
		m.raiseBallot(s, id, n.assignedEpoch)
	}
	s.startBid(id, n.assignedEpoch)
}

// applyRecord is Log.applyRecord, for the record in the view of node id.
func (m *model) applyRecord(s *state, id uint8) {
	n := &s.nodes[id]
	r := s.records[n.view]
	if r.epoch != n.proposedEpoch {
		n.proposedEpoch = 0
	}
	switch {
	case n.phase == phaseClosed || r.epoch < n.assignedEpoch:
	case r.epoch > n.assignedEpoch || r.owner != id:
		m.closeInstance(s, id)
	case n.isAssigned && n.next == r.witnesses:
		// The range that the owner's own replacement has opened needs no bid.
		m.raiseBallot(s, id, r.witnesses.generation)
		n.current, n.next, n.isCopied, n.proposedWitnesses = n.next, witnessSet{}, false, record{}
	case n.isAssigned:
	case n.current != r.witnesses:
		m.closeInstance(s, id)
	case n.phase > phaseFencing:
		m.confirmAssignment(s, id)
	}
}

// assignTask is an Assign whose expected epoch matches.
func (s *state) assignTask(owner uint8) {
	r := s.getRecord()
	s.appendRecord(record{epoch: computeNextRange(r.getBaseBallot()), owner: owner, witnesses: r.witnesses})
}

func (s *state) commitOwnAssignment(id uint8) bool {
	if s.nodes[id].proposedEpoch != s.getRecord().epoch {
		return false
	}
	s.assignTask(id)
	return true
}
