package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// fastPath collects the replies to a PreAccept.
type fastPath struct {
	fastVotes voterSet
	// dependencies is the union of all replies.
	dependencies prefixSet
	hasDeadline  bool
}

// canPropose reports whether the proposal window has room. Nothing is proposed while a Reconfigure is pending: it
// would probably be discarded, and could delay the Reconfigure.
func (r *replica) canPropose() bool {
	return r.isVoting && !r.log.hasBarrier() && r.log.known[r.self.index] < r.log.executed[r.self.index]+proposalWindow
}

// proposeCommand starts this voter's next instance, and returns its index. It executes nothing before it returns.
func (r *replica) proposeCommand(command Command) uint64 {
	r.counters.Proposals++
	target := r.log.getOrCreate(InstanceID{r.self.index, r.log.known[r.self.index] + 1})
	r.log.saveCommand(target, command.encode())
	initial := r.log.conflicts.findConflicts(command)
	r.beginAttempt(target).fastPath = &fastPath{dependencies: slices.Clone(initial)}
	r.beginStage(target, epaxospb.Kind_KIND_PRE_ACCEPT, value{dependencies: initial})
	return target.id.Index
}

func (r *replica) handlePreAcceptReply(from voter, target *instance, vote record) {
	current, path := target.attempt, target.attempt.fastPath
	current.replies.add(from)
	current.commandHolders = current.commandHolders.with(from.index)
	path.dependencies.addAll(vote.value.dependencies)
	if vote.isFastVote {
		path.fastVotes = path.fastVotes.with(from.index)
	}

	switch {
	case !r.quorums.isQuorum(current.replies):
	case path.fastVotes.count() >= r.quorums.fast:
		r.counters.FastCommits++
		r.decideValue(target)
	case current.replies.all.count()-path.fastVotes.count() > r.quorums.fastSlack:
		r.beginSlowPath(target)
	case !path.hasDeadline:
		// The slow path costs a whole round, so the missing votes are worth a fraction of one.
		path.hasDeadline = true
		r.env.Clock.AfterFunc(estimateRound(r.env)/4, func() {
			if target.isInStage(epaxospb.Kind_KIND_PRE_ACCEPT) {
				r.beginSlowPath(target)
			}
		})
	}
}

// beginSlowPath proposes the union of a quorum's dependencies. Any two such quorums share a voter, which saw one of
// two conflicting commands first and so added it to the dependencies of the other.
func (r *replica) beginSlowPath(target *instance) {
	r.beginStage(target, epaxospb.Kind_KIND_ACCEPT, value{dependencies: target.attempt.fastPath.dependencies})
}

func (r *replica) handleAcceptReply(from voter, target *instance) {
	target.attempt.replies.add(from)
	if !r.quorums.isQuorum(target.attempt.replies) {
		return
	}
	if target.promisedBallot.isInitial() {
		r.counters.SlowCommits++
	}
	r.decideValue(target)
}

// decideValue commits the value of the current attempt. The Commit omits the command, which every voter has been sent.
func (r *replica) decideValue(target *instance) {
	r.commitValue(target, target.attempt.value)
	message := target.newCommitMessage()
	message.Command = nil
	for index := range r.config.Voters {
		if index != r.self.index {
			r.sendMessage(index, message)
		}
	}
	r.processCommits()
}
