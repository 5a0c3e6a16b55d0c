package replication

import "math/bits"

// The first five invariants are those of docs/replicated-log.md.
const (
	agreement   = "agreement"
	noLoss      = "no-loss"
	threeCopies = "three-copies"
	// recoverability: in each manifest that a new owner can find, a quorum of the replica set of an acknowledged entry stores it.
	recoverability = "recoverability"
	epochOrder     = "epoch-order"
	// committedDelivery: a follower delivers only committed entries.
	committedDelivery = "committed-delivery"
)

func (m *model) FindViolation(s *state) string {
	if s.hasDisagreement {
		return agreement
	}
	for index := range m.entryCount {
		if m.hasFollowerDelivery && m.canDeliverUncommitted(s, index) {
			return committedDelivery
		}
		if violation := s.findEntryViolation(index); violation != "" {
			return violation
		}
	}
	return ""
}

func (s *state) findEntryViolation(index uint8) string {
	committed := s.commits[index]
	if !committed.isCommitted {
		return ""
	}
	if index > 0 && committed.creator < s.commits[index-1].creator {
		return epochOrder
	}
	for id := committed.committer; id <= s.used.takeovers; id++ {
		// The latest owner can still complete its failover, so its adoption is binding.
		o := &s.owners[id]
		if (o.phase == phaseOpen || o.phase > phaseAdopting && id == s.used.takeovers) && o.creators[index] != committed.creator {
			return noLoss
		}
	}
	if index < s.trimmedCount {
		return ""
	}
	holders := s.selectNodes(func(r *replica) bool { return r.hasLostData || r.synced[committed.creator].contains(index) })
	if bits.OnesCount8(uint8(holders)) < copyCount {
		return threeCopies
	}
	for v := s.lastDurable; v < maxVersionCount; v++ {
		if s.manifests[v].isSent && s.owners[getWriter(v)].creators[index] == committed.creator && !s.includesQuorum(s.locateEntry(v, index), holders) {
			return recoverability
		}
	}
	return ""
}

func (m *model) canDeliverUncommitted(s *state, index uint8) bool {
	for creator := range s.used.takeovers + 1 {
		isCommitted := s.commits[index].isCommitted && s.commits[index].creator == creator
		if !isCommitted && s.selectNodes(func(r *replica) bool { return m.canDeliver(s, r, creator, index) }) != 0 {
			return true
		}
	}
	return false
}
