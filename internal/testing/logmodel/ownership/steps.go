package ownership

import "furrow.example/furrow/internal/testing/logmodel/explorer"

// The steps of a trace. Some differ only in their circumstances, so that tests can require those to be reachable.
const (
	stepClaim                = "node {0} claims ballot {1}"
	stepOpen                 = "node {0} opens the log with its assigned epoch"
	stepFence                = "witness {1} answers the request of node {0} for ballot {2}"
	stepFinishFence          = "node {0} completes step 5.1 and starts the task"
	stepAdopt                = "node {0} fences a replica of segment {1} and sends its manifest"
	stepWrite                = "witness {1} of set {2} stores the manifest of node {0}"
	stepDelayedWrite         = "witness {1} of set {2} stores a delayed manifest with ballot {0}"
	stepConfirm              = "the manifest of node {0} becomes durable"
	stepCommit               = "node {0} commits an output"
	stepCommitUnassigned     = "node {0} commits an output without an assignment"
	stepCommitAgainstRecord  = "node {0} commits an output although the record has assigned the task to another node since its claim"
	stepCommitOnNewWitnesses = "node {0} commits an output on witnesses that its predecessor has chosen"
	stepRejection            = "node {0} is rejected by a witness with fence {1}"
	stepFinishBid            = "node {0} gains ballot {1}"
	stepClose                = "node {0} is rejected by a replica and ends"
	stepReplaceFollower      = "node {0} replaces its followers"
	stepStartWitnessChange   = "node {0} starts to replace its witnesses"
	stepProposeWitnesses     = "node {0} proposes its new witnesses"
	stepCommitWitnesses      = "consensus commits the witnesses that node {0} has proposed"
	stepAbandonWitnesses     = "node {0} abandons its proposed witnesses"
	stepMoveGroup            = "consensus commits the new witnesses of another task of the group for this one too"
	stepDelete               = "witness {0} of set {1} deletes its manifest"
	stepOwnAssignment        = "consensus commits the assignment that node {0} has proposed for itself"
	stepRivalAssignment      = "consensus commits the assignment that node {0} has proposed for itself, while its rival can commit"
	stepAssignment           = "voters assign the task to node {0}"
	stepView                 = "node {0} reads record {1}"
	stepCrash                = "node {0} crashes"
	stepRollback             = "witness {0} of set {1} restarts with the disk of the initial state"
)

type expansion = explorer.Expansion[state]

func (m *model) ExpandState(x *expansion) {
	for id := range x.Current.countDistinctNodes() {
		m.expandConsensus(x, id)
		if !x.Current.nodes[id].isCrashed {
			m.expandInstance(x, id)
			m.expandRounds(x, id)
		}
	}
	for setID := range uint8(witnessSetCount) {
		for member := range uint8(witnessSetSize) {
			m.expandWitness(x, setID, member)
		}
	}
}

// countDistinctNodes omits node 2 while node 1 is unused, because they are interchangeable until then.
func (s *state) countDistinctNodes() uint8 {
	for _, r := range s.records[:s.recordCount] {
		if r.owner != 0 {
			return nodeCount
		}
	}
	if s.nodes[1] != (node{}) {
		return nodeCount
	}
	return nodeCount - 1
}

// expandConsensus lets voters assign the task to any node, which includes each renewal and each wrong verdict of theirs.
func (m *model) expandConsensus(x *expansion, id uint8) {
	s, next := x.Current, &x.Next
	x.EmitIf(m.commitWitnesses(next, id), stepCommitWitnesses, id)
	if s.used.assignments < m.limits.assignments {
		next.used.assignments++
		next.assignTask(id)
		x.Emit(stepAssignment, id)
	}
	if s.used.ownAssignments < m.limits.ownAssignments && next.commitOwnAssignment(id) {
		if next.used.ownAssignments++; s.hasCommittingRival(id) {
			x.Emit(stepRivalAssignment, id)
		} else {
			x.Emit(stepOwnAssignment, id)
		}
	}
	if r := s.getRecord(); m.defect == moveTaskWithItsGroup && r.witnesses.id == 0 {
		r.witnesses = witnessSet{id: 1, generation: computeNextRange(r.getBaseBallot())}
		next.appendRecord(r)
		x.Emit(stepMoveGroup)
	}
}

func (s *state) hasCommittingRival(id uint8) bool {
	for rival := range uint8(nodeCount) {
		if rival != id && s.canCommit(rival) && !s.nodes[rival].isAssigned {
			return true
		}
	}
	return false
}

func (m *model) expandInstance(x *expansion, id uint8) {
	s, next, n := x.Current, &x.Next, &x.Current.nodes[id]
	// Each claim but the last needs two ballots: its own, and that of the bid that follows it.
	for offset := uint8(1); offset <= min(maxClaimOffset, 2*m.limits.claims-1) && s.used.claims < m.limits.claims; offset++ {
		if (n.view == 0 || !m.claimsOnlyInFirstRange) && next.startClaim(id, offset) {
			next.used.claims++
			x.Emit(stepClaim, id, next.nodes[id].ballot)
		}
	}
	for view := n.view + 1; view < s.recordCount; view++ {
		// The view of a node without a log matters only at its next claim or assignment.
		if n.phase != phaseClosed || s.used.claims < m.limits.claims || s.records[view].owner == id {
			next.nodes[id].view = view
			m.applyRecord(next, id)
			x.Emit(stepView, id, view)
		}
	}
	x.EmitIf(m.openAssignedLog(next, id), stepOpen, id)
	x.EmitIf(m.finishFence(next, id), stepFinishFence, id)
	x.EmitIf(m.adoptLog(next, id), stepAdopt, id, n.latest.segment)
	x.EmitIf(next.commitOutput(id), s.describeCommit(id), id)
	if s.isFencedAtReplica(id) {
		m.closeInstance(next, id)
		x.Emit(stepClose, id)
	}
	if n.phase == phaseOpen && s.used.followerChanges < m.limits.followerChanges {
		next.used.followerChanges++
		m.openSegment(next, id)
		x.Emit(stepReplaceFollower, id)
	}
	if s.used.crashes < m.limits.crashes && (n.phase != phaseClosed || s.getRecord().owner == id) {
		next.used.crashes++
		m.closeInstance(next, id)
		next.nodes[id].isCrashed = true
		x.Emit(stepCrash, id)
	}
}

func (s *state) describeCommit(id uint8) string {
	switch n, r := &s.nodes[id], s.getRecord(); {
	case !n.isAssigned && r.epoch >= n.assignedEpoch && r.owner != id:
		return stepCommitAgainstRecord
	case n.current.generation > ballotRange && n.current.generation < n.epoch:
		return stepCommitOnNewWitnesses
	case !n.isAssigned:
		return stepCommitUnassigned
	default:
		return stepCommit
	}
}

func (m *model) expandRounds(x *expansion, id uint8) {
	s, next, n := x.Current, &x.Next, &x.Current.nodes[id]
	if n.phase == phaseClosed {
		return
	}
	for member := range uint8(witnessSetSize) {
		x.EmitIf(m.deliverFence(next, id, member), stepFence, id, member, n.requestedBallot)
		for _, target := range [...]witnessSet{n.current, n.next} {
			if w := &s.witnesses[target.id][member]; target.generation != 0 {
				x.EmitIf(m.deliverWrite(next, id, target, member), stepWrite, id, member, target.id)
				x.EmitIf(m.handleRejection(next, id, w), stepRejection, id, w.fence)
			}
		}
	}
	x.EmitIf(m.finishBid(next, id), stepFinishBid, id, n.requestedBallot)
	x.EmitIf(m.confirmManifest(next, id), stepConfirm, id)
	x.EmitIf(m.proposeWitnesses(next, id), stepProposeWitnesses, id)
	if s.used.witnessChanges < m.limits.witnessChanges && m.startWitnessChange(next, id) {
		next.used.witnessChanges++
		x.Emit(stepStartWitnessChange, id)
	}
	if m.defect == abandonAfterFailedBatch && n.isProposing() {
		next.nodes[id].next = witnessSet{}
		x.Emit(stepAbandonWitnesses, id)
	}
}

func (m *model) expandWitness(x *expansion, setID, member uint8) {
	s, w := x.Current, &x.Next.witnesses[setID][member]
	if s.used.deletions < m.limits.deletions && m.deleteManifest(&x.Next, setID, member) {
		x.Next.used.deletions++
		x.Emit(stepDelete, member, setID)
	}
	for _, write := range s.delayedWrites[:s.delayedCount] {
		x.EmitIf(write.target.id == setID && w.acceptWrite(write), stepDelayedWrite, write.ballot, member, setID)
	}
	if s.used.rollbacks < m.limits.rollbacks && w.fence != 0 {
		initial := m.NewInitialState().witnesses[setID][member]
		initial.isRestarted, initial.fenceReplies, initial.writeReplies = true, w.fenceReplies, w.writeReplies
		*w = initial
		x.Next.used.rollbacks++
		x.Emit(stepRollback, member, setID)
	}
}
