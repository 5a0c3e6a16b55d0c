package replog

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/node/dataplane/replog/witness"
)

// witnessClient reads and writes the manifest of one log on its witnesses, and moves it to other witnesses.
type witnessClient struct {
	*session
	proposer *witnessProposer

	// current is the committed witness set. next is the set that is replacing it, or nil. While next is set, a manifest
	// needs a quorum of both, because the next owner may be given either.
	current, next  *witnessRound
	lastGeneration uint64

	// fence is the round that fences current. It is nil once that has succeeded.
	fence *witnessRound
	// latest is the highest manifest that the fence has found, until this owner publishes one.
	latest  *manifest.Manifest
	durable manifest.Version

	// hasClaims is Task.HasClaims. claimant tells the claims and bids of this Log from those of others.
	hasClaims bool
	claimant  uint64
	// isAssigned means that the task's record has named this node with assignedEpoch.
	isAssigned bool
	// bid is nil unless a claim has passed ballot. rejectingFence is the highest fence that a witness has reported.
	bid            *bid
	rejectingFence uint64
	// isSuperseded means that a bid has found the manifest of a successor.
	isSuperseded bool
}

// witnessRound is the progress of one request to one witness set.
type witnessRound struct {
	controlstate.WitnessSet
	replies   *witness.Tally
	request   retry
	hasQuorum bool
	// isProposable is set on next from its first quorum on: it then has every manifest that is or becomes durable.
	isProposable bool
	// isProposed is set on next when consensus may commit it. Only the outcome can then end the replacement.
	isProposed bool
}

func newWitnessRound(set controlstate.WitnessSet) *witnessRound {
	round := &witnessRound{WitnessSet: set}
	round.restart()
	return round
}

func (r *witnessRound) restart() {
	r.replies, r.request, r.hasQuorum = witness.NewTally(r.Members), retry{}, false
}

func newWitnessClient(session *session, task *controlstate.Task, proposer *witnessProposer) *witnessClient {
	c := &witnessClient{session: session, proposer: proposer, current: newWitnessRound(task.Witnesses), hasClaims: task.HasClaims}
	c.lastGeneration = max(task.Witnesses.Generation, controlstate.TruncateToGeneration(task.Epoch))
	if c.hasClaims {
		c.claimant = session.env.Random.Uint64() | 1
		if c.lastGeneration = task.Epoch; !c.hasMembers() {
			c.lastGeneration-- // No node has claimed in the range of the assignment, so the first set can have it.
		}
	}
	if c.hasMembers() {
		c.fence = newWitnessRound(task.Witnesses)
	}
	return c
}

// hasMembers reports whether the log has a committed witness set. No manifest is durable without one.
func (c *witnessClient) hasMembers() bool { return c.current.Generation > 0 }

func (c *witnessClient) handleFenceReply(from ident.Member, reply *replogpb.FenceWitnessReply) {
	stored, isValid := manifest.Decode(reply.GetManifest())
	ballot := cmp.Or(reply.GetBallot(), c.epoch)
	if c.bid != nil && ballot == c.bid.ballot && (isValid || reply.GetManifest() == nil) {
		c.handleBidReply(from, stored)
	}
	isValid = isValid && stored.Version.Epoch < c.epoch
	if c.fence == nil || !isValid && reply.GetManifest() != nil || !c.fence.replies.Record(from) && !c.isSalvaging {
		return
	}
	if isValid && (c.latest == nil || stored.Version.IsAfter(c.latest.Version)) {
		c.latest = stored
		if c.isSalvaging {
			c.fence.request = retry{} // The replicas that it names get their time to reply.
		}
	}
}

// isFenceComplete reports whether latest is the highest manifest of a fenced quorum.
func (c *witnessClient) isFenceComplete() bool {
	// A claim precedes the assignment. A witness may have lost it in between, and then counted for a write.
	c.fence.replies.DiscardEnded(c.peers.hasRestarted)
	return c.latest != nil && c.hasFenceQuorum(c.fence, c.epoch)
}

// finishFence ends the fence round, and reports whether it could.
func (c *witnessClient) finishFence() bool {
	if isComplete := c.isFenceComplete(); c.isSalvaging && (c.latest == nil || !c.finishSalvage()) || !c.isSalvaging && !isComplete {
		return false
	}
	c.fence = nil
	return true
}

// publishManifest starts to write a manifest of this owner. Replies for earlier ones no longer count.
func (c *witnessClient) publishManifest(latest *manifest.Manifest) {
	c.latest = latest
	c.current.restart()
	if c.next != nil {
		c.next.restart()
	}
}

// moveTo starts to replace the witnesses by members, if they differ and a replacement can start. Before the owner has
// published a manifest, it moves the one that the fence found.
func (c *witnessClient) moveTo(members []ident.Member) {
	if !c.canMoveTo(members) {
		return
	}
	// A set that was never proposed cannot commit, so it can be abandoned. Its generation is not reused, because
	// acknowledgements count by generation.
	c.next = nil
	if !haveSameMembers(c.current.Members, members) || c.needsNewRange() {
		if c.lastGeneration++; c.hasClaims {
			c.lastGeneration = controlstate.ComputeNextRange(c.lastGeneration - 1)
		}
		c.env.Logger.Debug("witness change started", "task", c.task, "generation", c.lastGeneration)
		c.next = newWitnessRound(controlstate.WitnessSet{Generation: c.lastGeneration, Members: slices.Clone(members)})
		if !c.mayLeaveWitnesses() {
			c.startBid(c.getClosingBallot())
		}
	}
}

func (c *witnessClient) canMoveTo(members []ident.Member) bool {
	return c.fence == nil && c.latest != nil && len(members) >= witness.MinSetSize && c.isAssigned &&
		(c.next == nil || !c.next.isProposed && !haveSameMembers(c.next.Members, members))
}

// wouldStartMove reports whether moveTo would start a replacement while none is in progress.
func (c *witnessClient) wouldStartMove(members []ident.Member) bool {
	return c.next == nil && c.canMoveTo(members) && (!haveSameMembers(c.current.Members, members) || c.needsNewRange())
}

// noteCommitted takes the generation in the task's record of this epoch.
func (c *witnessClient) noteCommitted(generation uint64) {
	if c.next != nil && c.next.Generation == generation {
		c.current, c.next, c.bid = c.next, nil, nil
	}
}

func (c *witnessClient) handleStoreReply(from ident.Member, reply *replogpb.StoreManifestReply) {
	if c.fence != nil || c.latest == nil || manifest.DecodeVersion(reply.GetVersion()) != c.latest.Version {
		return
	}
	for _, round := range [...]*witnessRound{c.current, c.next} {
		if round != nil && round.Generation == reply.Generation {
			round.replies.Record(from)
		}
	}
}

// findDurableVersion returns the version of this owner's latest durable manifest.
func (c *witnessClient) findDurableVersion() manifest.Version {
	if c.isPublished() && c.hasWriteQuorum(c.current) && (c.next == nil || c.hasWriteQuorum(c.next)) {
		c.durable = c.latest.Version
	}
	return c.durable
}

func (c *witnessClient) isLatestDurable() bool {
	return c.isPublished() && c.findDurableVersion() == c.latest.Version
}

func (c *witnessClient) isPublished() bool {
	return c.latest != nil && c.latest.Version.Epoch >= c.epoch
}

func (c *witnessClient) hasFenceQuorum(round *witnessRound, ballot uint64) bool {
	if c.isClaimed(ballot) {
		return round.replies.HasUnconditionalQuorum() || c.hasConfirmedQuorum(round, false)
	}
	return round.replies.HasFenceQuorum(c.newEvidence(round)) || c.hasConfirmedQuorum(round, false)
}

func (c *witnessClient) hasWriteQuorum(round *witnessRound) bool {
	round.hasQuorum = round.hasQuorum || round.replies.HasUnconditionalQuorum() ||
		!c.isClaimed(c.ballot) && round.replies.HasWriteQuorum(c.newEvidence(round)) || c.hasConfirmedQuorum(round, true)
	return round.hasQuorum
}

// hearsWriteQuorum reports whether the witnesses that have answered recently would make another manifest durable.
func (c *witnessClient) hearsWriteQuorum() bool {
	return !slices.ContainsFunc(c.listSets(), func(set controlstate.WitnessSet) bool {
		expected := newWitnessRound(set)
		expected.request = retry{attemptCount: overdueAttemptCount + 1, startTime: c.env.Clock.Now()}
		expected.replies.Record(c.env.Self)
		for _, member := range set.Members {
			if c.hasAnsweredRecently(member.Name) {
				expected.replies.Record(c.peers.findLatestRun(member))
			}
		}
		return !c.hasWriteQuorum(expected)
	})
}

func (c *witnessClient) probeMembers() {
	for _, set := range c.listSets() {
		for _, member := range set.Members {
			c.refreshAnswer(member.Name)
		}
	}
}

// listSets returns the witness sets that must store a manifest.
func (c *witnessClient) listSets() []controlstate.WitnessSet {
	if c.next == nil {
		return []controlstate.WitnessSet{c.current.WitnessSet}
	}
	return []controlstate.WitnessSet{c.current.WitnessSet, c.next.WitnessSet}
}

// hasConfirmedQuorum counts the restarted witnesses whose disks a majority of their observers confirms, once the others
// have been silent for the absence timeout. It needs no verdict about those, so they may be running in another partition, and
// marks can miss what a witness has stored there. The unrestarted witnesses must therefore intersect every majority, or,
// if isWrite, each restarted one must have stayed within reach of this node.
func (c *witnessClient) hasConfirmedQuorum(round *witnessRound, isWrite bool) bool {
	return round.request.isOverdue() && round.replies.HasIntactQuorum(func(earlier, current ident.Member) bool {
		return (round.replies.IsHalfUnrestarted() || isWrite && c.peers.hasRestartedPromptly(earlier)) &&
			c.marks.VerifyDisk(earlier, current) == diskmark.Intact
	}) && c.hasPassed(round.request.startTime+computeAbsenceTimeout(c.env))
}

func (c *witnessClient) newEvidence(round *witnessRound) witness.Evidence {
	return witness.Evidence{
		IsLost:   func(member ident.Member) bool { return c.isLost(&round.request, member) },
		IsAbsent: func(member ident.Member) bool { return c.isAbsent(&round.request, member) },
		IsIntact: func(earlier, current ident.Member) bool {
			return c.verifyDisk(&round.request, earlier, current) == diskmark.Intact
		},
		// A view that shows a higher epoch has fenced this Log.
		IsAdmitted: c.peers.isAdmitted,
	}
}

// sendRequests repeats each unfinished round to the members that have not replied or have restarted. If
// isManifestDeferred, it sends no manifest to the committed set.
func (c *witnessClient) sendRequests(isManifestDeferred bool) {
	c.sendBid()
	if c.fence != nil && (!c.isClaimed(c.epoch) || !c.isFenceComplete()) && c.startAttempt(&c.fence.request) {
		fence := &replogpb.FenceWitness{IsSalvage: c.isSalvaging}
		if c.isClaimed(c.epoch) {
			fence.Claimant = c.claimant
		}
		request := &replogpb.Message{Body: &replogpb.Message_FenceWitness{FenceWitness: fence}}
		c.sendToRecipients(c.fence, request)
		if c.isSalvaging {
			c.askReplicas(request)
		}
	}
	if c.isPublished() && c.hasMembers() && !isManifestDeferred {
		c.sendManifest(c.current)
	}
	if c.next != nil && c.mayLeaveWitnesses() {
		c.sendManifest(c.next)
		if c.next.hasQuorum && !c.next.isProposable {
			c.next.isProposable = true
			c.proposer.scheduleProposal()
		}
	}
}

func (c *witnessClient) sendManifest(round *witnessRound) {
	if !c.hasWriteQuorum(round) && c.startAttempt(&round.request) {
		store := &replogpb.StoreManifest{Ballot: c.encodeBallot(c.ballot), Generation: round.Generation, Manifest: c.latest.Encode()}
		c.sendToRecipients(round, &replogpb.Message{Body: &replogpb.Message_StoreManifest{StoreManifest: store}})
	}
}

// sendToRecipients omits the members that are Down from the first attempt, if the others are more than a majority.
func (c *witnessClient) sendToRecipients(round *witnessRound, message *replogpb.Message) {
	recipients := round.replies.ListRecipients()
	reachable := slices.DeleteFunc(slices.Clone(recipients), func(member ident.Member) bool { return c.peers.isKnownDown(member.Name) })
	if round.request.attemptCount == 1 && len(reachable) > len(round.Members)/2+1 {
		recipients = reachable
	}
	for _, member := range recipients {
		c.sendAttempt(&round.request, member.Name, message)
	}
}

// findOverdueRound returns a round that the log waits for and that has not reached a quorum in time, or nil.
func (c *witnessClient) findOverdueRound() *witnessRound {
	for _, round := range [...]*witnessRound{c.fence, c.current, c.next} {
		if round != nil && !round.hasQuorum && round.request.isOverdue() {
			return round
		}
	}
	return nil
}

func haveSameMembers(a, b []ident.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(member ident.Member) bool { return !slices.Contains(b, member) })
}
