package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/epaxos/epaxospb"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
)

// A wiped voter is one whose node runs on another disk. It never votes again, so after a power loss of all voters
// too few may remain for an enlarged quorum. But it is one of the maxRollbacks losses for which that quorum is
// enlarged, and therefore counts towards it. That equals the answer of a restarted voter which is rolled back to
// the start of the epoch before every request, which the invariants allow.

// findWipedVoter returns the index of the voter that has the name of member and another disk.
func (c Config) findWipedVoter(member ident.Member) (index int, found bool) {
	index = slices.IndexFunc(c.Voters, func(v ident.Member) bool { return v.Name == member.Name && !v.HasSameDisk(member) })
	return index, index >= 0
}

// reportWipedDisk answers the probe of a restarted voter if this node is a wiped one. The empty reply goes to all
// voters, because each counts its own quorums.
func (g *Group) reportWipedDisk(prober ident.Member) {
	from, _ := g.config.findVoter(prober)
	if _, isWiped := g.config.findWipedVoter(g.env.Self); !isWiped || !from.isRestarted {
		return
	}
	reply := &epaxospb.Envelope{Epoch: g.config.Epoch, Body: &epaxospb.Envelope_ProbeReply{ProbeReply: &epaxospb.ProbeReply{}}}
	for _, member := range g.config.Voters {
		g.send(member.Name, platform.ClassUrgent, reply)
	}
}

// recordWipedVoter takes the sender of a message of this replica's epoch. That sender knows the configuration, so it
// is not a process from before the voter's disk. Every quorum keeps a majority of real answers.
func (r *replica) recordWipedVoter(sender ident.Member) {
	q := &r.quorums
	if q.majority <= maxRollbacks { // A wiped voter and a rolled-back one may have been a whole quorum.
		return
	}
	index, isWiped := r.config.findWipedVoter(sender)
	if !isWiped || q.wiped.contains(index) || q.wiped.count() == q.enlarged-q.majority {
		return
	}
	q.wiped = q.wiped.with(index)
	for _, pending := range r.log.listUncommitted() {
		if pending.attempt != nil { // It may have all its replies, and only a reply makes it count them again.
			r.beginRecovery(pending)
		}
	}
}

// addWipedRecords adds to evidence the empty records of the wiped voters.
func (r *replica) addWipedRecords(evidence *recovery, id InstanceID) {
	for index := range r.config.Voters {
		if r.quorums.wiped.contains(index) && !evidence.responders.all.contains(index) {
			evidence.addRecord(voter{index: index, isRestarted: true}, id, record{})
		}
	}
}
