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
	// maxClaimOffset leaves the assigned owner the end of each range, so that it can outbid every claim.
	maxClaimOffset = controlstate.BallotRange * 3 / 4
	// maxLogOnlyClaimOffset leaves claims for the node that takes the task back.
	maxLogOnlyClaimOffset = maxClaimOffset - 15
	// rangeRenewalOffset is the ballot in a range from which an owner opens the next one.
	rangeRenewalOffset = controlstate.BallotRange / 4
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
	c.findDurableVersion() // The next manifest discards the replies for this one.
	if l.ballot = ballot; c.bid != nil && c.bid.ballot <= ballot {
		c.bid = nil
	}
	l.local.Accept(l.nextVersion())
	l.logEvent("ballot raised", "ballot", ballot)
	if c.isPublished() {
		l.publishManifest(l.layout)
	}
	if c.next == nil && (l.phase != phaseOpen || c.needsNewRange()) {
		l.service.reviewAlarm.FireWithin(reviewDelay)
	}
}

// findGainedBallot returns the highest ballot with which this owner may write. The range that its own witness replacement
// has opened needs no bid, because it has closed the previous one.
func (c *witnessClient) findGainedBallot() uint64 {
	ballot := c.ballot
	if c.hasClaims {
		ballot = max(ballot, c.current.Generation)
	}
	if c.bid != nil && c.hasFenceQuorum(c.bid.witnessRound, c.bid.ballot) {
		ballot = max(ballot, c.bid.ballot)
	}
	return ballot
}

// isClaimed reports whether ballot precedes this node's assignment.
func (c *witnessClient) isClaimed(ballot uint64) bool { return ballot < c.assignedEpoch }

// getBaseBallot returns the start of the range in which this owner bids.
func (c *witnessClient) getBaseBallot() uint64 {
	if !c.isAssigned {
		return controlstate.ComputeNextRange(c.epoch) - controlstate.BallotRange
	}
	return max(c.assignedEpoch, c.current.Generation)
}

// getClosingBallot returns the end of that range, which no claim can pass.
func (c *witnessClient) getClosingBallot() uint64 {
	return c.getBaseBallot() + controlstate.BallotRange - 1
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

// isRangeRunningOut reports whether few claims are left, after which a failover needs consensus.
func (c *witnessClient) isRangeRunningOut() bool {
	return c.hasClaims && c.ballot >= c.getBaseBallot()+2*rangeRenewalOffset
}

// mayLeaveWitnesses is false while a claimant could still commit through the current witnesses, unseen by the next ones.
func (c *witnessClient) mayLeaveWitnesses() bool {
	return !c.hasClaims || !c.hasMembers() || c.isSalvaging || c.ballot == c.getClosingBallot()
}

// confirmAssignment records that consensus has made this node the owner. A claimant must still bid for its epoch, because
// another one may have taken over from it.
func (c *witnessClient) confirmAssignment() {
	c.isAssigned = true
	c.startBid(c.assignedEpoch)
	c.outbidClaim(c.rejectingFence)
}

// outbidClaim starts a bid above claimed, if that has passed this owner. It reports whether the owner can continue. One
// without an assignment always can, because that will give it a new range.
func (c *witnessClient) outbidClaim(claimed uint64) bool {
	if !c.hasClaims || c.fence != nil || c.latest == nil || !c.hasMembers() || c.isAssigned && claimed >= c.getClosingBallot() {
		return false
	}
	if claimed > c.getHighestBallot() && (c.isAssigned || claimed < c.getBaseBallot()+maxClaimOffset) {
		c.startBid(claimed + 1)
	}
	return true
}

// outbidEndedClaim is optional: it saves the next manifest two rounds. The claimant repeats its report until then.
func (c *witnessClient) outbidEndedClaim(claimed uint64) {
	if claimed > c.getHighestBallot() && c.env.Budget.AdmitOptional(platform.WorkWitnessChange) {
		c.outbidClaim(claimed)
	}
}

func (c *witnessClient) startBid(ballot uint64) {
	if ballot > c.getHighestBallot() {
		c.bid = &bid{witnessRound: newWitnessRound(c.current.WitnessSet), ballot: ballot}
	}
}

// handleRejection reports whether the owner can continue after a rejection.
func (c *witnessClient) handleRejection(rejection *replogpb.Rejection) bool {
	fence := rejection.GetWitnessFence()
	switch {
	case fence == 0 || !c.hasClaims:
		return false
	case rejection.Ballot < c.getHighestBallot(), c.fence == nil && fence <= c.ballot: // The latter is a bid that its manifest has overtaken.
		return true
	case c.bid != nil && fence == c.bid.ballot: // A claimant has chosen the same ballot.
		return c.outbidClaim(fence + 1)
	case c.next != nil && c.next.isProposed && fence/controlstate.BallotRange == c.next.Generation/controlstate.BallotRange:
		return true // The next witnesses may have committed. The task's record will tell.
	}
	c.rejectingFence = max(c.rejectingFence, fence)
	return c.outbidClaim(fence)
}

// handleBidReply ends the owner if another node has taken over. A lower manifest of another node was never durable,
// because this owner's last bid or its first fence would have found it.
func (c *witnessClient) handleBidReply(from ident.Member, stored *manifest.Manifest) {
	c.bid.replies.Record(from)
	c.isSuperseded = c.isSuperseded || stored != nil && stored.Version.Epoch > c.ballot
}

func (c *witnessClient) sendBid() {
	if c.bid != nil && c.startAttempt(&c.bid.request) {
		request := &replogpb.FenceWitness{Ballot: c.bid.ballot}
		if c.bid.ballot != c.assignedEpoch {
			request.Claimant = c.claimant
		}
		c.sendToRecipients(c.bid.witnessRound, &replogpb.Message{Body: &replogpb.Message_FenceWitness{FenceWitness: request}})
	}
}
