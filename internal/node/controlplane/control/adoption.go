package control

import "time"

// adoptionDelay lets a node with an empty disk poll a few join addresses, handshakes included.
const adoptionDelay = 3 * time.Second

// adoptionCheck selects the cluster of a node with an empty disk, which is final. The first node to contact it may be the
// remnant of an earlier cluster of the same authority, which polls the addresses of all its former members.
type adoptionCheck struct {
	local
	pollCandidates func(names []string)
	// firstPeer is the first node that has shown a cluster to this one, at firstContactTime.
	firstPeer        string
	firstContactTime time.Duration
}

// acceptsPeer reports whether this node may fetch the view of the named peer, which knows a cluster. Without a cluster of
// its own, it waits adoptionDelay for a peer that isPreferred.
func (c *adoptionCheck) acceptsPeer(name string, isPreferred bool) bool {
	if c.view.HasCluster() {
		return true
	}
	now := c.env.Clock.Now()
	if c.firstPeer == "" {
		c.firstPeer, c.firstContactTime = name, now
		c.env.Clock.AfterFunc(adoptionDelay, func() {
			if !c.view.HasCluster() {
				c.pollCandidates([]string{name}) // Its own next poll may be minutes away.
			}
		})
	}
	return isPreferred || now-c.firstContactTime >= adoptionDelay
}

// isPending reports whether this node is about to adopt the cluster of firstPeer.
func (c *adoptionCheck) isPending() bool {
	return c.firstPeer != "" && !c.view.HasCluster() && c.env.Clock.Now()-c.firstContactTime < 2*adoptionDelay
}
