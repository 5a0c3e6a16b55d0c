package degradation

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

const (
	// A node with fewer than minPeerCount neighbors adds voters.
	minPeerCount = 5
	maxPeerCount = 7
	// With fewer than minCellPeerCount other nodes in its cell, a node asks its usual peers.
	minCellPeerCount = 2
	// echoTimeout is the age at which an echo is repeated, because the transport may have dropped it, unless the peer is silent.
	echoTimeout = time.Second
)

// peer is a node with which this one compares itself.
type peer struct {
	node *controlstate.Node
	// minRoundTripTime is the part of an echo's time that is distance, not lag.
	minRoundTripTime, lastRoundTripTime time.Duration
	// While isEchoPending, echoes were sent from firstEchoTime to lastEchoTime.
	isEchoPending               bool
	firstEchoTime, lastEchoTime time.Duration
}

func (p *peer) measureEchoLag(now time.Duration) time.Duration {
	roundTripTime := p.lastRoundTripTime
	if p.isEchoPending {
		roundTripTime = max(roundTripTime, now-p.firstEchoTime)
	}
	return max(0, roundTripTime-p.minRoundTripTime)
}

// peerSample measures this node's link and event loop by echoes. A slow echo to one peer may be the fault of either
// node. Slow echoes to most peers are the fault of this one.
type peerSample struct {
	env   platform.Env
	state *controlstate.State
	peers []*peer
	// lastProbed received the last single echo. It is nil once that has been late.
	lastProbed *peer
}

// choosePeers prefers the nodes with which this one exchanges log entries, because only their queues can be long.
func (s *peerSample) choosePeers() {
	self := s.env.Self.Name
	var chosen []*peer
	addPeer := func(name string, limit int) {
		node, found := s.state.Node(name)
		if len(chosen) >= limit || !found || node.Status != controlstate.NodeUp || name == self || findPeer(chosen, name) != nil ||
			!s.env.Network.HasSession(name) {
			return
		}
		added := findPeer(s.peers, name)
		if added == nil || added.node.JoinCount != node.JoinCount {
			added = &peer{node: node, minRoundTripTime: s.env.Network.RoundTripTime(name)}
		}
		chosen = append(chosen, added)
	}
	for _, task := range s.state.TasksOwnedBy(self) {
		addPeer(task.Standby, minPeerCount)
	}
	for _, task := range s.state.TasksWithStandby(self) {
		addPeer(task.Owner.Name, maxPeerCount)
	}
	for _, name := range detector.RankVoters(s.state, self) {
		addPeer(name, minPeerCount)
	}
	s.peers = chosen
}

// listRecipients returns the nodes that vote on a report of own. On a mesh, only those in its cell can tell a slow node from a
// full cell or backhaul link, which delays them too, and which moves would only fill further.
func (s *peerSample) listRecipients(own *controlstate.Node, hasDiskLag bool) (names []string) {
	if s.state.HasGeography() && !hasDiskLag {
		for _, node := range s.state.NodesInCell(own.GetCell()) {
			if name := node.Member.Name; node != own && node.Status == controlstate.NodeUp && s.env.Network.HasSession(name) && len(names) < minPeerCount {
				names = append(names, name)
			}
		}
	}
	if len(names) >= minCellPeerCount {
		return names
	}
	names = nil
	for _, p := range s.peers {
		names = append(names, p.node.Member.Name)
	}
	return names
}

func findPeer(peers []*peer, name string) *peer {
	if index := slices.IndexFunc(peers, func(p *peer) bool { return p.node.Member.Name == name }); index >= 0 {
		return peers[index]
	}
	return nil
}

func (s *peerSample) sendEcho(to *peer) {
	now := s.env.Clock.Now()
	if !to.isEchoPending {
		to.isEchoPending, to.firstEchoTime = true, now
	} else if now-to.lastEchoTime < echoTimeout || s.env.Network.MeasureDelivery(to.node.Member.Name).Silence >= echoTimeout {
		return
	}
	to.lastEchoTime = now
	s.env.Network.Send(to.node.Member.Name, platform.ServiceDegradation, platform.ClassData,
		&degradationpb.Envelope{Message: &degradationpb.Envelope_Echo{Echo: &degradationpb.Echo{SendTimeNs: int64(now)}}})
}

// probeOnePeer is enough to notice a lag that affects most peers.
func (s *peerSample) probeOnePeer(round int) {
	if len(s.peers) > 0 {
		s.lastProbed = s.peers[round%len(s.peers)]
		s.sendEcho(s.lastProbed)
	}
}

// takeLateEcho reports, once, that the echo of probeOnePeer is late.
func (s *peerSample) takeLateEcho(maxEchoLag time.Duration) bool {
	if s.lastProbed == nil || s.lastProbed.measureEchoLag(s.env.Clock.Now()) <= maxEchoLag {
		return false
	}
	s.lastProbed = nil
	return true
}

func (s *peerSample) probeAllPeers() {
	for _, p := range s.peers {
		s.sendEcho(p)
	}
}

func (s *peerSample) handleEchoReply(from string, echo *degradationpb.Echo) {
	if p := findPeer(s.peers, from); p != nil {
		p.isEchoPending, p.lastRoundTripTime = false, s.env.Clock.Now()-time.Duration(echo.GetSendTimeNs())
		p.minRoundTripTime = min(p.minRoundTripTime, max(0, p.lastRoundTripTime))
	}
}

// measureLag returns the lag that the echoes to a majority of the peers reach.
func (s *peerSample) measureLag() time.Duration {
	return s.computeMajorityLag(func(p *peer) time.Duration { return p.measureEchoLag(s.env.Clock.Now()) })
}

// measureAnsweredLag is measureLag without the pending echoes, whose peers may have failed.
func (s *peerSample) measureAnsweredLag() time.Duration {
	return s.computeMajorityLag(func(p *peer) time.Duration { return max(0, p.lastRoundTripTime-p.minRoundTripTime) })
}

func (s *peerSample) computeMajorityLag(getLag func(*peer) time.Duration) time.Duration {
	if len(s.peers) == 0 {
		return 0
	}
	lags := make([]time.Duration, len(s.peers))
	for index, p := range s.peers {
		lags[index] = getLag(p)
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}
