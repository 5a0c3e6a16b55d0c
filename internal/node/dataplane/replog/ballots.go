package replog

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// Witnesses order manifests by ballot. An owner's first ballot is the epoch in which it creates entries, and it takes a
// higher one whenever a claim has passed it. Replicas are fenced by epoch alone, so no commit waits for a ballot.

const (
	// maxClaimOffset leaves the owner the end of each range, so that it can outbid every claim.
	maxClaimOffset = controlstate.BallotRange * 3 / 4
	// rangeRenewalOffset is the ballot in a range from which an owner opens the next one.
	rangeRenewalOffset = controlstate.BallotRange / 2
)

// bid is an owner's request for a higher ballot.
type bid struct {
	*witnessRound
	ballot uint64
}

// Ballot returns a fencing token. Every node that has run the task before had a lower one, and every later one will have
// a higher one. It may grow while the Log is open.
func (l *Log) Ballot() uint64 { return l.ballot }

// Epoch returns the epoch of the entries that this Log appends.
func (l *Log) Epoch() uint64 { return l.epoch }

// advanceBallot takes the ballot that this owner has gained, and writes the manifest again with it.
func (l *Log) advanceBallot() {
	c := l.witnesses
	if c.isSuperseded {
		l.markFenced()
		return
	}
	ballot := c.findGainedBallot()
	if ballot <= l.ballot {
		return
	}
	isPublished := c.isPublished()
	if l.ballot = ballot; c.bid != nil && c.bid.ballot <= ballot {
		c.bid = nil
	}
	l.logEvent("ballot raised", "ballot", ballot)
	if isPublished {
		l.publishManifest(l.layout)
	}
	if l.phase != phaseOpen || c.needsNewRange() {
		l.service.reviewAlarm.FireWithin(reviewDelay)
	}
}

// findGainedBallot returns the highest ballot with which this owner may write.
//
// The start of the current range needs no bid once a manifest of this owner is durable, or it has replaced the
// witnesses: no earlier owner can then commit in another segment, and no claimant of a lower range will be assigned.
func (c *witnessClient) findGainedBallot() uint64 {
	ballot := c.ballot
	if c.isAssigned && (c.ballot >= c.assignedEpoch || c.findDurableVersion().Epoch >= c.epoch) {
		ballot = max(ballot, c.getBaseBallot())
	}
	if c.bid != nil && c.hasWriteQuorum(c.bid.witnessRound) && c.bid.replies.HasFenceQuorum(c.newEvidence(c.bid.witnessRound)) {
		ballot = max(ballot, c.bid.ballot)
	}
	return ballot
}

func (c *witnessClient) getBaseBallot() uint64 {
	if !c.hasClaims {
		return c.assignedEpoch
	}
	return max(c.assignedEpoch, c.current.Generation)
}

// getHighestBallot includes the ballot that was only requested.
func (c *witnessClient) getHighestBallot() uint64 {
	if c.bid != nil {
		return c.bid.ballot
	}
	return c.ballot
}

func (c *witnessClient) needsNewRange() bool {
	return c.hasClaims && c.ballot >= c.getBaseBallot()+rangeRenewalOffset
}

// confirmAssignment records that consensus has made this node the owner.
func (c *witnessClient) confirmAssignment() {
	c.isAssigned = true
	c.outbidClaim(c.rejectingFence)
}

// outbidClaim starts a bid above claimed, if that is a claim in the current range or an earlier one that has passed this
// owner. It reports whether the owner can continue.
func (c *witnessClient) outbidClaim(claimed uint64) bool {
	if !c.hasClaims || c.fence != nil || c.latest == nil || !c.hasMembers() || claimed+1 >= controlstate.ComputeNextRange(c.getBaseBallot()) {
		return false
	}
	if c.isAssigned && claimed > c.getHighestBallot() {
		c.startBid(claimed + 1)
	}
	return true
}

func (c *witnessClient) startBid(minBallot uint64) {
	c.bid = &bid{witnessRound: newWitnessRound(c.current.WitnessSet), ballot: max(minBallot, c.getBaseBallot())}
}

// handleRejection reports whether the owner can continue after a rejection.
func (c *witnessClient) handleRejection(rejection *replogpb.Rejection) bool {
	fence := rejection.GetWitnessFence()
	switch {
	case fence == 0 || !c.hasClaims:
		return false
	case rejection.Ballot < c.getHighestBallot():
		return true
	case c.bid != nil && fence == c.bid.ballot: // A claimant has chosen the same ballot.
		return c.outbidClaim(fence + 1)
	case c.next != nil && c.next.isProposed && fence/controlstate.BallotRange == c.next.Generation/controlstate.BallotRange:
		return true // The next witnesses may have committed. The task's record will tell.
	}
	c.rejectingFence = max(c.rejectingFence, fence)
	return c.outbidClaim(fence)
}

// handleBidReply ends the owner if a claimant has taken over. A lower manifest of a claimant was never durable,
// because this owner's last bid would have found it.
func (c *witnessClient) handleBidReply(from ident.Member, stored *manifest.Manifest) {
	c.bid.replies.Record(from)
	c.isSuperseded = c.isSuperseded || stored != nil && stored.Version.IsAfter(c.latest.Version)
}

func (c *witnessClient) sendBid() {
	if c.bid != nil && c.startAttempt(&c.bid.request) {
		request := &replogpb.FenceWitness{Ballot: c.bid.ballot, Claimant: c.claimant}
		for _, member := range c.bid.replies.ListRecipients() {
			c.sendMessage(member.Name, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_FenceWitness{FenceWitness: request}})
		}
	}
}
