package scheduler

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

const (
	// votersSubject ranks the voters. No node can have this name.
	votersSubject = "/voters"
	// voterReviewDelay lets the joins of nodes that start together share one reconfiguration.
	voterReviewDelay    = 100 * time.Millisecond
	voterReviewInterval = 5 * time.Second
	// minLargeClusterSize is several times the nodes that need maxVoterCount.
	minLargeClusterSize = 200
	// backoffsPerReconfiguration is the number of backoffs within which a reconfiguration normally completes.
	backoffsPerReconfiguration = 4
	// maxDeferral bounds how long failovers postpone a reconfiguration.
	maxDeferral = 2 * time.Second
	// shrinkDeferral is how long a failed voter without a replacement may return. Fewer voters tolerate fewer losses.
	shrinkDeferral = 10 * time.Second
)

// voterKeeper reconfigures the voters whenever they differ from chooseVoters.
type voterKeeper struct {
	*view
	proposer   *proposer
	slowVoters *slowVoterWatch
	alarm      *platform.Alarm

	// outdatedEpoch is the configuration that this node has found outdated since outdatedAt, or zero.
	outdatedEpoch uint64
	outdatedAt    time.Duration
	// The voters of lower rank have had their turns since waitStartedAt. A deadline would keep the backoff of one moment.
	waitStartedAt time.Duration
	nextAttemptAt time.Duration
	// The configuration has had the members voters since votersChangedAt.
	voters          []ident.Member
	votersChangedAt time.Duration
}

func newVoterKeeper(shared *view, proposer *proposer) *voterKeeper {
	keeper := &voterKeeper{view: shared, proposer: proposer, slowVoters: &slowVoterWatch{view: shared}}
	keeper.alarm = platform.NewAlarm(shared.env.Clock, keeper.reviewVoters)
	keeper.scheduleReview()
	return keeper
}

func (k *voterKeeper) scheduleReview() { k.alarm.FireWithin(voterReviewDelay) }

// handleChange leaves the learners of a large cluster to the periodic review: a review visits every node, and their changes
// alter neither the number of voters nor the standing of one.
func (k *voterKeeper) handleChange(change controlstate.Change) {
	isVoter := func(name string) bool {
		return slices.ContainsFunc(k.state.Voters(), func(voter ident.Member) bool { return voter.Name == name })
	}
	isLarge := len(k.state.Voters()) == maxVoterCount && k.state.CountNodes() >= minLargeClusterSize
	if change.Voters || len(change.Nodes) > 0 && !isLarge || slices.ContainsFunc(change.Nodes, isVoter) {
		k.scheduleReview()
	}
}

func (k *voterKeeper) reviewVoters() {
	if !slices.Equal(k.voters, k.state.Voters()) {
		k.voters, k.votersChangedAt = k.state.Voters(), k.env.Clock.Now()
	}
	if !slices.Contains(k.state.Voters(), k.env.Self) {
		return
	}
	k.slowVoters.probeIfDue()
	newVoters, isChanged := k.findNewVoters()
	if !isChanged {
		k.outdatedEpoch = 0
		k.alarm.Reset(voterReviewInterval)
		return
	}
	now, attemptTime := k.env.Clock.Now(), backoffsPerReconfiguration*k.getBackoff()
	if k.outdatedEpoch != k.state.ConfigEpoch() {
		k.outdatedEpoch, k.outdatedAt, k.waitStartedAt, k.nextAttemptAt = k.state.ConfigEpoch(), now, now, now
	}
	k.alarm.ResetTimeout(k.env.Network, k.getBackoff)
	if k.shouldDefer(now, len(newVoters) < len(k.state.Voters())) {
		k.waitStartedAt = now
		return
	}
	if now < max(k.nextAttemptAt, k.waitStartedAt+time.Duration(k.rankSelf(votersSubject))*attemptTime) || !k.canAct() {
		return
	}
	k.nextAttemptAt = now + proposalTimeout
	// The check keeps barriers that cannot commit from accumulating.
	k.control.CheckQuorum(func(hasQuorum bool) {
		if voters, isChanged := k.findNewVoters(); hasQuorum && isChanged && k.outdatedEpoch == k.state.ConfigEpoch() {
			k.control.Reconfigure(voters)
		}
	})
}

func (k *voterKeeper) findNewVoters() (voters []ident.Member, isChanged bool) {
	// Every node needs a handshake with a new voter.
	quietTime := max(minVoterUptime, time.Duration(k.state.CountNodes())*platform.HandshakeSpacing/2)
	voters = chooseVoters(k.state, voterEvidence{
		getCondition: k.getCondition, getUptime: k.history.estimateUptime,
		rateNode: k.history.leaves.rateNode, mayReplaceVolatile: k.env.Clock.Now()-k.votersChangedAt >= quietTime,
		slowVoter: k.slowVoters.findSlowVoter(),
	})
	return voters, !areCurrentVoters(k.state, voters)
}

// shouldDefer reports whether the quorum would survive the loss of another voter, and there is a reason to wait:
// failovers are probably in progress, which the barrier would delay, or a failed node may return.
func (k *voterKeeper) shouldDefer(now time.Duration, isShrinking bool) bool {
	isBusy := k.proposer.pendingFailoverCount > 0 || k.history.hasFailureWithin(2*k.getBackoff())
	hasSpareVoter := 2*(len(detector.RankVoters(k.state, ""))-1) > len(k.state.Voters())
	mayRegrow := isShrinking && k.history.hasFailureWithin(shrinkDeferral)
	return hasSpareVoter && (isBusy && now-k.outdatedAt < maxDeferral || mayRegrow && now-k.outdatedAt < shrinkDeferral)
}
