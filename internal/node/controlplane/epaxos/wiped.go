package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// A wiped voter is one whose node runs on another disk. It never votes again, so after a power loss of all voters
// too few may remain for an enlarged quorum. But it is one of the maxRollbacks losses for which that quorum is
// enlarged, and therefore counts towards it. That equals the answer of a restarted voter which is rolled back to
// the start of the epoch before every request, which the invariants allow.
//
// So does a voter that knows the next configuration and has no state of this one, which it therefore never joins. Its
// empty records are true or lost, and the epoch has ended, so the others only derive its commits again.

// reportWipedDisk answers a probe of epoch with an empty reply, if this node is a wiped voter that a quorum may need.
func (g *Group) reportWipedDisk(prober ident.Member, epoch uint64) {
	reply := &epaxospb.Envelope{Epoch: epoch, Body: &epaxospb.Envelope_ProbeReply{ProbeReply: &epaxospb.ProbeReply{}}}
	from, _ := g.config.findVoter(prober)
	sizes, self := newQuorums(len(g.config.Voters)), g.env.Self
	isFormerDisk := func(member ident.Member) bool { return member.Name == self.Name && !member.HasSameDisk(self) }
	switch {
	case g.config.followsEpoch(epoch) && !g.storage.mayHaveStored(epoch):
		g.sendMessage(prober.Name, platform.ClassUrgent, reply)
	case epoch != g.config.Epoch || !slices.ContainsFunc(g.config.Voters, isFormerDisk):
	case from.isRestarted || sizes.regular > sizes.majority:
		for _, member := range g.config.Voters { // Each counts its own quorums.
			g.sendMessage(member.Name, platform.ClassUrgent, reply)
		}
	}
}

// recordWipedVoter takes the sender of an empty probe reply. Every quorum keeps a majority of real answers.
func (r *replica) recordWipedVoter(name string) {
	q := &r.quorums
	index := slices.IndexFunc(r.config.Voters, func(member ident.Member) bool { return member.Name == name })
	if index < 0 || q.wiped.contains(index) || q.wiped.count() == q.enlarged-q.majority {
		return
	}
	q.wiped, q.absent = q.wiped.with(index), 0
	r.restartAttempts()
}

// addWipedRecords adds to evidence the empty records of the wiped voters, and of the absent ones that count as such.
func (r *replica) addWipedRecords(evidence *recovery, id InstanceID) {
	for index := range r.config.Voters {
		if (r.quorums.wiped | r.quorums.absent).contains(index) && !evidence.responders.all.contains(index) {
			evidence.addRecord(voter{index: index, isRestarted: true}, id, record{})
		}
	}
}
