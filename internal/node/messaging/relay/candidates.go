package relay

import "furrow.example/furrow/internal/node/controlplane/controlstate"

// listDialedRelays returns the candidates that need a handshake. All routes share them for the time between two checks: a node
// that is out of range checks each of its routes, and would otherwise dial the whole fleet.
func (n *Network) listDialedRelays() []string {
	if now := n.env.Clock.Now(); now >= n.nextDialTime {
		n.dialedRelays = n.sampleNodes(candidateCount, false, func(string) bool { return true })
		n.nextDialTime = now + checkTimeoutCount*n.TimeScale().FailureTimeout()
	}
	return n.dialedRelays
}

// sampleNodes returns up to count other nodes that are not silent, from a random position of the membership.
func (n *Network) sampleNodes(count int, hasSession bool, isEligible func(name string) bool) (names []string) {
	nodes := n.state.Nodes()
	start := n.env.Random.IntN(max(1, len(nodes)))
	for offset := 0; offset < len(nodes) && len(names) < count; offset++ {
		node := nodes[(start+offset)%len(nodes)]
		name := node.Member.Name
		if node.Status == controlstate.NodeUp && name != n.env.Self.Name && isEligible(name) &&
			n.HasSession(name) == hasSession && n.Network.MeasureDelivery(name).Silence < n.TimeScale().FailureTimeout() {
			names = append(names, name)
		}
	}
	return names
}
