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
	// lagReplyLifetime outlasts several lost queries. A peer that is silent for longer is left to the failure detector.
	lagReplyLifetime = 6 * sampleInterval
	// echoTimeout is the age at which an echo is repeated, because the transport may have dropped it.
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
	// reportedLag is the peer's own lag, and valid until reportExpiryTime.
	reportedLag, reportExpiryTime time.Duration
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
			added = &peer{node: node, minRoundTripTime: s.env.Network.RoundTripTime(name), reportExpiryTime: s.env.Clock.Now()}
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
	} else if now-to.lastEchoTime < echoTimeout {
		return
	}
	to.lastEchoTime = now
	s.env.Network.Send(to.node.Member.Name, platform.ServiceDegradation, platform.ClassData,
		&degradationpb.Envelope{Message: &degradationpb.Envelope_Echo{Echo: &degradationpb.Echo{SendTimeNs: int64(now)}}})
}

// probeOnePeer is enough to notice a lag that affects most peers.
func (s *peerSample) probeOnePeer(round int) {
	if len(s.peers) > 0 {
		s.sendEcho(s.peers[round%len(s.peers)])
	}
}

func (s *peerSample) probeAllPeers(probesDisk bool) {
	query := &degradationpb.Envelope{Message: &degradationpb.Envelope_LagQuery{LagQuery: &degradationpb.LagQuery{ProbesDisk: probesDisk}}}
	for _, p := range s.peers {
		s.sendEcho(p)
		s.env.Network.Send(p.node.Member.Name, platform.ServiceDegradation, platform.ClassHeartbeat, query)
	}
}

func (s *peerSample) handleEchoReply(from string, echo *degradationpb.Echo) {
	if p := findPeer(s.peers, from); p != nil {
		p.isEchoPending, p.lastRoundTripTime = false, s.env.Clock.Now()-time.Duration(echo.GetSendTimeNs())
		p.minRoundTripTime = min(p.minRoundTripTime, max(0, p.lastRoundTripTime))
	}
}

func (s *peerSample) handleLagReply(from string, reply *degradationpb.LagReply) {
	if p := findPeer(s.peers, from); p != nil {
		p.reportedLag, p.reportExpiryTime = time.Duration(reply.GetLagMs())*time.Millisecond, s.env.Clock.Now()+lagReplyLifetime
	}
}

func (s *peerSample) hasEchoLagAbove(limit time.Duration) bool {
	now := s.env.Clock.Now()
	return slices.ContainsFunc(s.peers, func(p *peer) bool { return p.measureEchoLag(now) > limit })
}

// computeMedians returns the median lag of this node's echoes and the median of the peers' own lags, both over the peers
// that answer queries. Ties favor this node. isKnown is false unless they are several, and at least half of all.
func (s *peerSample) computeMedians() (echoLag, peerLag time.Duration, isKnown bool) {
	now := s.env.Clock.Now()
	var echoLags, peerLags []time.Duration
	for _, p := range s.peers {
		if now < p.reportExpiryTime {
			echoLags, peerLags = append(echoLags, p.measureEchoLag(now)), append(peerLags, p.reportedLag)
		}
	}
	if len(echoLags) < max(2, (len(s.peers)+1)/2) {
		return 0, 0, false
	}
	slices.Sort(echoLags)
	slices.Sort(peerLags)
	return echoLags[(len(echoLags)-1)/2], peerLags[len(peerLags)/2], true
}

// computeReportedLag is the median over all peers, silent ones included. When every link is saturated, few queries are
// answered, and a node must not appear to be a healthy replacement for that reason.
func (s *peerSample) computeReportedLag() time.Duration {
	if len(s.peers) == 0 {
		return maxLag
	}
	lags := make([]time.Duration, len(s.peers))
	for index, p := range s.peers {
		lags[index] = p.measureEchoLag(s.env.Clock.Now())
	}
	slices.Sort(lags)
	return lags[len(lags)/2]
}
