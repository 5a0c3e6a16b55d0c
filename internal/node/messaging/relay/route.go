package relay

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/messaging/relay/relaypb"
	"furrow.example/furrow/internal/platform"
)

const (
	// A route is checked after minUnansweredCount messages and silenceTimeout without an answer. The last message of an
	// exchange is never answered, so the timeout alone would check every route after an idle period.
	minUnansweredCount = 3
	silenceTimeout     = time.Second
	// minCheckTimeout exceeds a fade of the direct link.
	minCheckTimeout = time.Second
	// A check tries new relays only if the known paths have not answered within knownPathResponseCount response times.
	// Most checks concern a peer that had nothing to say, and each new relay may cost two handshakes.
	knownPathResponseCount = 3
	minSearchDelay         = 100 * time.Millisecond
	// checkInterval is the least time between two checks of one route.
	checkInterval = 3 * time.Second
	// candidateCount is the number of new relays that one check tries.
	candidateCount = 3
)

// route is the path to one peer.
type route struct {
	network *Network
	peer    string
	// relay is empty for the direct link.
	relay string

	unansweredCount int
	unansweredSince time.Duration

	nextCheckTime time.Duration
	// checkID is 0 unless a check is in progress. workingRelay is the best relay that has carried its pong.
	checkID      uint64
	workingRelay string
}

func (r *route) noteSent() {
	now := r.network.env.Clock.Now()
	if r.unansweredCount++; r.unansweredCount == 1 {
		r.unansweredSince = now
	}
	isSilent := r.unansweredCount >= minUnansweredCount && now-r.unansweredSince >= silenceTimeout
	if (isSilent || r.relay != "") && now >= r.nextCheckTime {
		r.startCheck()
	}
}

// noteRelayed adopts the path of a relayed message, because the peer may be alone in noticing a link that fails in one
// direction. The result of a recent check takes precedence, or neither side could return to the direct link.
func (r *route) noteRelayed(relay string) {
	r.unansweredCount = 0
	if r.relay == "" && r.network.env.Clock.Now() >= r.nextCheckTime {
		r.setRelay(relay)
	}
}

func (r *route) startCheck() {
	env := r.network.env
	searchDelay := platform.ComputeTimeout(env.Network, "", knownPathResponseCount, minSearchDelay)
	timeout := searchDelay + platform.ComputeTimeout(env.Network, "", 8, minCheckTimeout)
	r.nextCheckTime = env.Clock.Now() + timeout + checkInterval
	if node, found := r.network.state.Node(r.peer); !found || node.Status == controlstate.NodeDown || r.peer == env.Self.Name {
		r.relay = ""
		return
	}
	id := env.Random.Uint64() | 1
	r.checkID, r.workingRelay = id, ""
	r.sendPings(slices.Compact([]string{"", r.relay}))
	env.Clock.AfterFunc(searchDelay, func() {
		if r.checkID == id && r.workingRelay == "" {
			r.sendPings(r.listCandidates())
		}
	})
	env.Clock.AfterFunc(timeout, func() {
		if r.checkID == id {
			r.setRelay(r.workingRelay)
		}
	})
}

// sendPings uses the direct link for "".
func (r *route) sendPings(relays []string) {
	for _, relay := range relays {
		r.network.sendEnvelope(r.peer, relay, platform.ClassUrgent, &relaypb.Envelope{Body: &relaypb.Envelope_Ping{Ping: r.checkID}})
	}
}

// listCandidates returns new relays from a random position of the membership.
func (r *route) listCandidates() (candidates []string) {
	nodes := r.network.state.Nodes()
	start := r.network.env.Random.IntN(max(1, len(nodes)))
	for offset := 0; offset < len(nodes) && len(candidates) < candidateCount; offset++ {
		node := nodes[(start+offset)%len(nodes)]
		if name := node.Member.Name; node.Status == controlstate.NodeUp && name != r.peer && name != r.relay && name != r.network.env.Self.Name {
			candidates = append(candidates, name)
		}
	}
	return candidates
}

// handlePong also takes a direct pong after the timeout, which shows that the link was only slow.
func (r *route) handlePong(id uint64, relay string) {
	switch {
	case id != r.checkID:
	case relay == "":
		r.checkID, r.unansweredCount = 0, 0
		r.setRelay("")
	case r.workingRelay == "" || relay == r.relay:
		r.workingRelay = relay
	}
}

func (r *route) setRelay(relay string) {
	if relay == r.relay {
		return
	}
	r.relay = relay
	r.network.env.Logger.Info("route changed", "node", r.peer, "relay", relay)
	for _, listener := range r.network.reconnectListeners {
		listener(r.peer)
	}
}
