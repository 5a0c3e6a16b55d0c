package control

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
)

// Reconfigure proposes to replace the voters of the current configuration. It has no effect on a non-voter, or if
// another Reconfigure precedes it; the caller watches Change.Voters and decides again.
//
// Nor has it any effect unless each added voter answers. After a shutdown, the view shows the nodes that stay off as Up
// until their verdicts, and making them voters could lose the quorum again. A small configuration grows only if its other voters answer
// too, because it would retain a silent one, and then need a larger quorum from the same nodes.
func (s *Service) Reconfigure(voters []ident.Member) {
	voters, epoch := slices.Clone(voters), s.state.ConfigEpoch()
	added := voters
	if count := len(s.state.Voters()); count >= min(len(voters), epaxos.TolerantVoterCount) {
		added = slices.DeleteFunc(slices.Clone(voters), func(voter ident.Member) bool { return slices.Contains(s.state.Voters(), voter) })
	}
	s.prober.start(&survey{
		targets:       listNames(added),
		send:          s.sendUrgent,
		requiredCount: len(added),
		deadline:      s.env.Clock.Now() + s.getQuorumTimeout(),
		done: func(replies map[string]surveyReply) {
			isSilent := func(voter ident.Member) bool { return replies[voter.Name].member != voter }
			if s.state.ConfigEpoch() == epoch && !slices.ContainsFunc(added, isSilent) {
				s.batcher.reconfigureVoters(voters)
			}
		},
	})
}
