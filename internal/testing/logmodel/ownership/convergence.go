package ownership

// The convergence check runs one fair schedule from a state, with the model's own rules and without faults or new
// verdicts. Timers decide the order of proposals: a successor proposes as soon as it can commit, and everybody else only
// when nothing else can happen.

const maxRoundCount = 20

func (m *model) findConvergenceViolation(s state) string {
	successor, hasSuccessor := s.findUncontestedSuccessor()
	claimant := s.nodes[successor].claimant
	for id := range uint8(nodeCount) {
		if n := &s.nodes[id]; n.phase == phaseFencing && !n.isAssigned {
			m.closeInstance(&s, id) // A claim without a verdict expires.
		}
	}
	for range maxRoundCount {
		hasProgressed := false
		for id := range uint8(nodeCount) {
			hasProgressed = !s.nodes[id].isCrashed && m.runNode(&s, id) || hasProgressed
		}
		isEarly := m.defect == renewAtOnce && m.renewEpoch(&s) || m.defect == assignAtOnce && m.replaceCrashedOwner(&s)
		if isEarly || m.commitProposal(&s, m.defect == proposeAtVerdict) || hasProgressed {
			continue
		}
		if !m.commitProposal(&s, true) && !m.renewEpoch(&s) && !m.replaceCrashedOwner(&s) {
			break
		}
	}
	switch owner := s.getRecord().owner; {
	case s.hasLostOutput:
		return oneWriter
	case !s.isSoleOwner(owner):
		return convergence
	case hasSuccessor && s.nodes[owner].claimant != claimant:
		return stableSuccessor
	default:
		return ""
	}
}

// findUncontestedSuccessor returns a claimant that commits, if the record is still that of its claim and no other node
// has requested its ballot or a higher one.
func (s *state) findUncontestedSuccessor() (successor uint8, found bool) {
	for id := range uint8(nodeCount) {
		n := &s.nodes[id]
		found = s.canCommit(id) && !n.isAssigned && s.getRecord().getBaseBallot() < n.assignedEpoch
		for otherID, other := range s.nodes {
			found = found && (otherID == int(id) || max(other.acceptedBallot, other.requestedBallot) < n.epoch)
		}
		for _, w := range s.witnesses[n.current.id] {
			found = found && w.fence <= n.ballot
		}
		if found {
			return id, true
		}
	}
	return 0, false
}

func (s *state) isSoleOwner(owner uint8) bool {
	for id := range uint8(nodeCount) {
		if id != owner && s.nodes[id].phase != phaseClosed {
			return false
		}
	}
	n := &s.nodes[owner]
	return s.canCommit(owner) && n.isAssigned && n.ballot >= s.getRecord().getBaseBallot() && n.next.generation == 0
}

// runNode takes each enabled step of node id once, and reports whether that has changed the node.
func (m *model) runNode(s *state, id uint8) bool {
	n := &s.nodes[id]
	previous := *n
	n.view = s.recordCount - 1
	m.applyRecord(s, id)
	m.openAssignedLog(s, id)
	if s.isFencedAtReplica(id) {
		m.closeInstance(s, id)
	}
	for member := uint8(0); member < witnessSetSize && n.phase != phaseClosed; member++ {
		for _, target := range [...]witnessSet{n.current, n.next} {
			if target.generation != 0 {
				m.handleRejection(s, id, &s.witnesses[target.id][member])
			}
		}
	}
	for member := range uint8(witnessSetSize) {
		m.deliverFence(s, id, member)
	}
	m.finishFence(s, id)
	m.finishBid(s, id)
	m.adoptLog(s, id)
	for member := uint8(0); member < witnessSetSize && n.phase != phaseClosed; member++ {
		m.deliverWrite(s, id, n.current, member)
		m.deliverWrite(s, id, n.next, member)
	}
	m.confirmManifest(s, id)
	m.proposeWitnesses(s, id)
	s.commitOutput(id)
	return *n != previous
}

// commitProposal commits a proposal of a running instance, which repeats it until the record shows an outcome. One
// that cannot commit outputs proposes its assignment only if isOverdue.
func (m *model) commitProposal(s *state, isOverdue bool) bool {
	for id := range uint8(nodeCount) {
		if s.nodes[id].phase > phaseFencing && ((isOverdue || s.canCommit(id)) && s.commitOwnAssignment(id) || m.commitWitnesses(s, id)) {
			return true
		}
	}
	return false
}

// renewEpoch assigns the task again to the record's owner, whose instance has ended.
func (m *model) renewEpoch(s *state) bool {
	r := s.getRecord()
	if n := &s.nodes[r.owner]; n.isCrashed || n.phase != phaseClosed || n.acceptedBallot < r.epoch || m.defect == skipRenewal {
		return false
	}
	s.assignTask(r.owner)
	return true
}

// replaceCrashedOwner is the voters' assignment for an owner that is Down. They do not know which node has claimed the task.
func (m *model) replaceCrashedOwner(s *state) bool {
	if !s.nodes[s.getRecord().owner].isCrashed || m.defect == leaveTaskToClaims && s.used.claims > 0 {
		return false
	}
	for _, id := range [...]uint8{2, 1, 0} {
		if !s.nodes[id].isCrashed {
			s.assignTask(id)
			return true
		}
	}
	return false
}
