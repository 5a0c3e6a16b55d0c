package epaxos

import "furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"

// handleRequest answers the voter that is coordinating, recovering or monitoring target.
func (r *replica) handleRequest(from voter, target *instance, request *epaxospb.InstanceMessage) {
	switch {
	case target.isCommitted():
		r.sendReply(from, request, target.newCommitMessage())
	case request.GetKind() == epaxospb.Kind_KIND_INQUIRE:
		if target.attempt != nil {
			r.sendMessage(from.index, target.newMessage(epaxospb.Kind_KIND_IN_PROGRESS))
		}
	case request.GetKind() == epaxospb.Kind_KIND_WAITING:
		target.hasWaitingRecovery = true
		r.reviewWaitingRecoveries()
	case !r.isVoting:
	case target.promisedBallot.exceeds(decodeBallot(request.GetBallot())):
		r.sendMessage(from.index, target.newMessage(epaxospb.Kind_KIND_REJECT))
	default:
		r.castVote(from, target, request)
	}
}

// castVote applies a request whose ballot is not below the promised one, and replies once the result is durable.
// Every request is idempotent, so a retransmission gets an equivalent reply.
func (r *replica) castVote(from voter, target *instance, request *epaxospb.InstanceMessage) {
	r.promiseBallot(target, decodeBallot(request.GetBallot()))
	r.log.saveCommand(target, request.GetCommand())
	proposed := decodeValue(request.GetValue())

	var reply *epaxospb.InstanceMessage
	switch kind := request.GetKind(); {
	case kind == epaxospb.Kind_KIND_RECOVER:
		reply = reportRecord(target)
	case target.command == nil && !proposed.isNop:
		return // A retransmission carries the command.
	case kind == epaxospb.Kind_KIND_PRE_ACCEPT:
		reply = r.preAccept(from, target, proposed.dependencies)
	case kind == epaxospb.Kind_KIND_ACCEPT:
		reply = r.acceptValue(target, proposed)
	default:
		reply = r.validateValue(target, proposed.dependencies)
	}
	r.monitor.postponeRecovery(target)
	r.owner.noteVote()
	r.env.Store.Sync(func() {
		if !r.isClosed {
			r.sendReply(from, request, reply)
		}
	})
}

func (r *replica) sendReply(to voter, request, reply *epaxospb.InstanceMessage) {
	if request.GetHasCommand() {
		reply.Command = nil
	}
	r.sendMessage(to.index, reply)
}

// promiseBallot refuses all ballots below promised from now on, which ends this voter's own attempt at a lower one.
func (r *replica) promiseBallot(target *instance, promised ballot) {
	if target.isCommitted() || !promised.exceeds(target.promisedBallot) {
		return
	}
	target.endAttempt()
	target.promisedBallot = promised
	r.log.saveRecord(target)
}

// preAccept adds the conflicts known here to the coordinator's dependencies.
func (r *replica) preAccept(coordinator voter, target *instance, initial prefixSet) *epaxospb.InstanceMessage {
	if target.phase == epaxospb.Phase_PHASE_UNSPECIFIED {
		dependencies := r.log.conflicts.findConflicts(*target.command)
		dependencies.addAll(initial)
		target.phase = epaxospb.Phase_PHASE_PRE_ACCEPTED
		target.value = value{dependencies: dependencies}
		target.initialDependencies = initial
		target.isFastVote = initial.containsAll(dependencies) && !r.self.isRestarted && !coordinator.isRestarted
		r.log.saveRecord(target)
	}
	reply := target.newMessage(epaxospb.Kind_KIND_PRE_ACCEPT_REPLY)
	reply.Record = target.encode()
	return reply
}

func (r *replica) acceptValue(target *instance, proposed value) *epaxospb.InstanceMessage {
	if target.phase != epaxospb.Phase_PHASE_ACCEPTED || target.acceptedBallot != target.promisedBallot {
		target.phase = epaxospb.Phase_PHASE_ACCEPTED
		target.acceptedBallot = target.promisedBallot
		target.value = proposed
		r.log.saveRecord(target)
	}
	return target.newMessage(epaxospb.Kind_KIND_ACCEPT_REPLY)
}

func reportRecord(target *instance) *epaxospb.InstanceMessage {
	reply := target.newMessage(epaxospb.Kind_KIND_RECOVER_REPLY)
	reply.Record = target.encode()
	if target.command != nil {
		reply.Command = target.command.encode()
	}
	return reply
}

// validateValue reports the instances that may have no dependency edge with target if it commits with its initial
// dependencies. It records the proposal without voting for it, so that every later conflicting command either
// depends on target or finds it in its own validation.
func (r *replica) validateValue(target *instance, initial prefixSet) *epaxospb.InstanceMessage {
	if target.initialDependencies == nil {
		target.initialDependencies = initial
		r.log.saveRecord(target)
	}
	reply := target.newMessage(epaxospb.Kind_KIND_VALIDATE_REPLY)
	for _, other := range r.log.listUnorderedConflicts(target, initial) {
		reply.Conflicts = append(reply.Conflicts, &epaxospb.Conflict{
			Id:            other.id.encode(),
			IsCommitted:   other.isCommitted(),
			IsReconfigure: other.command.IsReconfigure(),
		})
	}
	return reply
}
