package control

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
)

const (
	// maxTemporaryChildCount bounds the children that the levels of the tree do not assign to a node.
	maxTemporaryChildCount = 12
	// reservationTicks is how long a node that has searched counts as a child. Many searches arrive before the first subscription.
	reservationTicks = pollTicks + 1
	// referralTimeoutTicks without a reply from any referral, a node uses the referring one. It may reach no other.
	referralTimeoutTicks = 2 * slowSearchTicks
)

// referrer bounds the number of nodes that take this one as a temporary parent, and refers the others to its children.
//
// Nodes that start together know only a few join addresses, and nodes that lose their parents together poll only the voters.
// Those would send every entry and a snapshot to each of them, on the links that consensus needs.
type referrer struct {
	local
	// pollers holds the children, and the nodes that may be about to subscribe.
	pollers  []poller
	rotation rotation
}

type poller struct {
	name, address        string
	deadline             time.Duration
	isChild, isTemporary bool
}

// admitPoll returns the address to which it refers the sender of a search, or "" if that may become a child.
func (r *referrer) admitPoll(from ident.Member, poll *controlpb.Poll) (referral string) {
	level := computeLevel(r.state, from)
	if level == 0 || !poll.GetIsChild() && !poll.GetIsSearch() {
		return ""
	}
	now := r.env.Clock.Now()
	r.pollers = slices.DeleteFunc(r.pollers, func(known poller) bool { return now >= known.deadline })
	admitted := poller{
		name: from.Name, address: poll.GetAddress(), deadline: now + reservationTicks*r.getTickInterval(), isChild: poll.GetIsChild(),
		isTemporary: !r.state.IsLive(from) || level != computeLevel(r.state, r.env.Self)+1,
	}
	switch index := slices.IndexFunc(r.pollers, func(known poller) bool { return known.name == from.Name }); {
	case index >= 0:
		if admitted.isChild {
			r.pollers[index] = admitted
		}
	case admitted.isChild || !admitted.isTemporary || r.countTemporaryPollers() < maxTemporaryChildCount:
		r.pollers = append(r.pollers, admitted)
	default:
		return r.chooseReferral()
	}
	return ""
}

func (r *referrer) countTemporaryPollers() (count int) {
	for _, known := range r.pollers {
		if known.isTemporary {
			count++
		}
	}
	return count
}

// chooseReferral takes the children in turn. Without any, it takes the nodes that will probably be children by the next poll.
func (r *referrer) chooseReferral() string {
	hasChild := slices.ContainsFunc(r.pollers, func(known poller) bool { return known.isChild })
	var addresses []string
	for _, known := range r.pollers {
		if known.isChild == hasChild && known.address != "" {
			addresses = append(addresses, known.address)
		}
	}
	return cmp.Or(r.rotation.takeNext(addresses, 1)...)
}

// pendingReferral is the referral that a node has last polled, at pollTick. No referral has replied since silenceTick.
type pendingReferral struct {
	address               string
	pollTick, silenceTick int
}

// followReferral reports whether a learner must neither take the sender of reply as its parent, nor fetch from it. Each
// referral may cost a handshake, so it polls one at a time, and only if the sender is better than its parent.
func (u *uplink) followReferral(from ident.Member, reply *controlpb.PollReply) (isReferred bool) {
	pending := &u.referral
	if reply.GetAddress() == pending.address || u.tickCount-pending.pollTick > referralTimeoutTicks {
		*pending = pendingReferral{}
	}
	switch {
	case reply.GetReferral() == "" || from == u.parent:
		return false
	case u.parentQuality >= min(linkConnected, u.rateCandidate(from, reply)):
	case pending.address == "":
		*pending = pendingReferral{address: reply.GetReferral(), pollTick: u.tickCount, silenceTick: u.tickCount}
		u.pollAddresses([]string{pending.address})
	case u.tickCount-pending.silenceTick >= referralTimeoutTicks:
		return false
	case u.tickCount-pending.pollTick >= pollTicks:
		pending.address, pending.pollTick = reply.GetReferral(), u.tickCount
		u.pollAddresses([]string{pending.address})
	}
	return true
}
