package control

import (
	"cmp"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// surveyTimeout is how long an operator's command waits for silent nodes.
const surveyTimeout = 3 * time.Second

// Bootstrap founds a cluster whose only member and voter is this node. A wiped node must never found a second
// cluster, so every join address has to confirm that it knows none. The errors are ALREADY_EXISTS, UNAVAILABLE for a
// silent join address, and CONFLICT for a concurrent Bootstrap on another node.
//
// On a restarted founder that waits for a confirmation (see founderCheck), Bootstrap is that confirmation, and keeps the
// stored cluster. The join addresses must then know no later configuration.
func (s *Service) Bootstrap(done func(error)) {
	if err := s.checkOwnBootstrap(); err != nil {
		s.env.Clock.AfterFunc(0, func() { done(err) })
		return
	}
	s.prober.start(&survey{
		targets:       s.addresses.joinAddresses,
		send:          s.sendToAddress,
		isBootstrap:   true,
		requiredCount: len(s.addresses.joinAddresses),
		deadline:      s.env.Clock.Now() + surveyTimeout,
		done: func(replies map[string]surveyReply) {
			if err := cmp.Or(s.checkOwnBootstrap(), s.checkJoinPeers(replies)); err != nil {
				done(err)
				return
			}
			if s.founder.isWaiting() {
				s.founder.isConfirmed = true
				done(nil)
				return
			}
			s.view.Fork(func(state *controlstate.State) { state.Bootstrap(max(1, s.env.Random.Uint64()), s.joiner.node) })
			s.announceChange()
			// The join peers must learn of the cluster before their permissions expire.
			s.uplink.pollAddresses(s.addresses.joinAddresses)
			s.env.Store.Sync(func() { done(nil) })
		},
	})
}

func (s *Service) checkOwnBootstrap() error {
	if adoption := &s.uplink.adoption; adoption.isPending() {
		return newExistingClusterError(adoption.firstPeer)
	}
	return s.checkBootstrapReply(surveyReply{member: s.env.Self, position: s.view.Position(), founder: s.prober.reserveFounder(s.env.Self.Name)})
}

func newExistingClusterError(name string) error {
	return errcode.New(errcode.AlreadyExists, "bootstrap: node %q already belongs to a cluster", name)
}

func (s *Service) checkJoinPeers(replies map[string]surveyReply) error {
	var silentAddresses []string
	for _, address := range s.addresses.joinAddresses {
		if reply, found := replies[address]; !found {
			silentAddresses = append(silentAddresses, address)
		} else if err := s.checkBootstrapReply(reply); err != nil {
			return err
		}
	}
	if len(silentAddresses) > 0 {
		return errcode.New(errcode.Unavailable,
			"bootstrap: join addresses %v did not answer within %s, and may belong to an existing cluster", silentAddresses, surveyTimeout)
	}
	return nil
}

func (s *Service) checkBootstrapReply(reply surveyReply) error {
	switch {
	case reply.position.Epoch() > s.state.ConfigEpoch() || s.view.HasCluster() && !s.founder.isWaiting():
		return newExistingClusterError(reply.member.Name)
	case reply.founder != s.env.Self.Name:
		return errcode.New(errcode.Conflict, "bootstrap: node %q is founding a cluster", reply.founder)
	}
	return nil
}
