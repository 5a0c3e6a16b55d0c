package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// recovery is the evidence that one ballot has collected about an instance.
//
// A value from the slow path or from an earlier recovery is found as in Paxos. The difficult case is the fast path,
// which leaves only votes behind. Recovery aborts the instance only on proof that it had no fast quorum, and proposes
// the initial value only on proof that this preserves visibility. It waits until it has one of the two.
//
// Several proofs use one fact. Call two conflicting instances unordered if neither is among the initial dependencies
// of the other. No voter casts a fast vote for both, because it adds the first to the dependencies of the second.
type recovery struct {
	// responders have promised the ballot. Those in withoutFastVote report no fast vote, and will never cast one.
	responders, withoutFastVote tally
	// accepted is the reported record with the highest accepted ballot.
	accepted *record
	// hasCoordinatorReply is set if the coordinator responded without having restarted.
	hasCoordinatorReply bool
	// initial is the value of the reported fast votes.
	initial *value
	// conflicts is the union of the replies to Validate.
	conflicts []*epaxospb.Conflict
}

func (r *replica) beginRecovery(target *instance) {
	r.counters.Recoveries++
	r.env.Logger.Debug("recovering instance", "epoch", r.config.Epoch, "instance", target.id)
	r.promiseBallot(target, ballot{target.promisedBallot.counter + 1, r.self.index, r.env.Self.Incarnation})
	r.beginAttempt(target).recovery = &recovery{}
	r.beginStage(target, epaxospb.Kind_KIND_RECOVER, value{})
}

func (e *recovery) addRecord(from voter, id InstanceID, reported record) {
	e.responders.add(from)
	switch {
	case reported.phase == epaxospb.Phase_PHASE_ACCEPTED:
		if e.accepted == nil || reported.acceptedBallot.exceeds(e.accepted.acceptedBallot) {
			e.accepted = &reported
		}
	case reported.isFastVote:
		e.initial = &reported.value
	default:
		e.withoutFastVote.add(from)
	}
	if from.index == id.Coordinator && !from.isRestarted {
		e.hasCoordinatorReply = true
	}
}

// handleRecoverReply also takes the replies that arrive during validation or waiting: a superset of a quorum is a
// quorum, and may decide what the first one could not. A voter that has committed answers with a Commit instead.
func (r *replica) handleRecoverReply(from voter, target *instance, reply *epaxospb.InstanceMessage) {
	current, evidence := target.attempt, target.attempt.recovery
	if reply.GetCommand() != nil || reply.GetHasCommand() {
		r.log.saveCommand(target, reply.GetCommand())
		current.commandHolders = current.commandHolders.with(from.index)
	}
	evidence.addRecord(from, target.id, decodeRecord(reply.GetRecord()))
	r.addWipedRecords(evidence, target.id)
	if !r.quorums.isQuorum(evidence.responders) {
		return
	}

	isLate := current.stage != epaxospb.Kind_KIND_RECOVER
	rules := &r.counters.RecoveryRules
	switch {
	case evidence.accepted != nil:
		r.concludeRecovery(target, evidence.accepted.value, &rules.FoundAccepted)
	case evidence.hasCoordinatorReply:
		// Only the coordinator commits on the fast path. It has not done so, and its promise has ended its attempt.
		r.abortInstance(target, &rules.AbortedByCoordinator)
	case evidence.initial == nil || evidence.withoutFastVote.countReliable() > r.quorums.fastSlack:
		r.abortInstance(target, &rules.AbortedByVoteCount)
	case !isLate:
		rules.Validations++
		r.beginStage(target, epaxospb.Kind_KIND_VALIDATE, *evidence.initial)
	}
	if isLate && current.stage == epaxospb.Kind_KIND_ACCEPT {
		rules.DecidedByLateReply++
	}
}

// handleValidateReply waits for any quorum. That quorum intersects the one that preaccepts or validates any other
// command, so each unordered instance is either reported here or learns of target.
func (r *replica) handleValidateReply(from voter, target *instance, conflicts []*epaxospb.Conflict) {
	current, evidence := target.attempt, target.attempt.recovery
	if current.replies.all.contains(from.index) {
		return
	}
	current.replies.add(from)
	evidence.conflicts = append(evidence.conflicts, conflicts...)
	if !r.quorums.isQuorum(current.replies) {
		return
	}

	rules := &r.counters.RecoveryRules
	switch {
	case len(evidence.conflicts) == 0:
		r.concludeRecovery(target, *evidence.initial, &rules.ProposedAfterValidation)
	case slices.ContainsFunc(evidence.conflicts, (*epaxospb.Conflict).GetIsCommitted):
		// By visibility, target has not committed with its initial dependencies.
		r.abortInstance(target, &rules.AbortedByCommittedConflict)
	case evidence.withoutFastVote.countReliable() == r.quorums.fastSlack && evidence.hasSilentConflictCoordinator():
		r.abortInstance(target, &rules.AbortedByConflictCoordinator)
	default:
		rules.Waits++
		r.beginStage(target, epaxospb.Kind_KIND_WAITING, value{})
	}
}

// hasSilentConflictCoordinator reports whether a voter outside responders coordinates an unordered instance, and
// thus is one more voter without a fast vote. A Reconfigure proves nothing: its coordinator may have restarted, and
// have lost a fast vote before proposing it.
func (e *recovery) hasSilentConflictCoordinator() bool {
	return slices.ContainsFunc(e.conflicts, func(conflict *epaxospb.Conflict) bool {
		return !conflict.GetIsReconfigure() && !e.responders.all.contains(decodeInstanceID(conflict.GetId()).Coordinator)
	})
}

// reviewWaitingRecoveries runs after each commit and each Waiting message, this voter's own included.
func (r *replica) reviewWaitingRecoveries() {
	for _, pending := range r.log.listUncommitted() {
		if pending.isInStage(epaxospb.Kind_KIND_WAITING) {
			r.reviewWaitingRecovery(pending)
		}
	}
}

func (r *replica) reviewWaitingRecovery(target *instance) {
	evidence := target.attempt.recovery
	var hasMissingEdge, hasUncommitted, hasWaiting bool
	for _, conflict := range evidence.conflicts {
		if other := r.log.getOrCreate(decodeInstanceID(conflict.GetId())); other.isCommitted() {
			hasMissingEdge = hasMissingEdge || other.mayOmit(target.id)
		} else {
			hasUncommitted = true
			hasWaiting = hasWaiting || other.hasWaitingRecovery
		}
	}

	rules := &r.counters.RecoveryRules
	switch {
	case hasMissingEdge:
		r.abortInstance(target, &rules.AbortedAfterWait)
	case !hasUncommitted:
		r.concludeRecovery(target, *evidence.initial, &rules.ProposedAfterWait)
	case hasWaiting:
		// A recovery waits only after it has seen more than fastSlack fast votes (see newQuorums), and none of those
		// voters cast one for target. Hence no cycle of recoveries waits forever.
		r.abortInstance(target, &rules.AbortedByWaitingConflict)
	}
}

func (r *replica) abortInstance(target *instance, ruleCounter *uint64) {
	r.concludeRecovery(target, value{isNop: true}, ruleCounter)
}

func (r *replica) concludeRecovery(target *instance, chosen value, ruleCounter *uint64) {
	*ruleCounter++
	r.beginStage(target, epaxospb.Kind_KIND_ACCEPT, chosen)
}
