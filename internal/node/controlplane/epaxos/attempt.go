package epaxos

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// A command above largeCommandBytes is repeated only after a reconnect, and once in retriesPerCommandCopy retransmissions.
// The network delivers the first copy unless it drops a queue, and on a congested link each further one delays the reply.
const (
	largeCommandBytes     = 512
	retriesPerCommandCopy = 8
)

// A voter that is short of CPU retransmits once in retriesPerBusyRetransmission timeouts. The replies are probably in its queue.
const retriesPerBusyRetransmission = 4

// attempt is this voter's effort to decide one instance at the instance's promised ballot. It passes through stages,
// each named by the request that it broadcasts and retransmits:
//
//	coordinator:  PreAccept [-> Accept]
//	recovery:     Recover [-> Validate [-> Waiting]] -> Accept
//
// It ends when the instance commits or this voter promises a higher ballot.
type attempt struct {
	stage epaxospb.Kind
	// value is the value in the current request, and replies the voters that have answered that request.
	value   value
	replies tally
	// commandHolders are the voters known to have the command.
	commandHolders voterSet

	retransmission *platform.Alarm
	retryCount     int
	stageStartTime time.Duration

	// One of these is set, depending on whether the ballot is the initial one.
	fastPath *fastPath
	recovery *recovery
}

func (r *replica) beginAttempt(target *instance) *attempt {
	current := &attempt{}
	current.retransmission = platform.NewAlarm(r.env.Clock, func() {
		current.retryCount++
		current.retransmission.ResetTimeout(r.env.Network, newRetryTimeout(r.env, current.retryCount))
		if platform.GetExcessQueueDelay(r.env.Network) > 0 && current.retryCount%retriesPerBusyRetransmission != 0 {
			return
		}
		for index, member := range r.config.Voters {
			if !platform.IsRepetitionRedundant(r.env.Network, member.Name, r.env.Clock.Now()-current.stageStartTime) {
				r.retransmitRequest(target, index, current.retryCount%retriesPerCommandCopy == 0)
			}
		}
	})
	target.attempt = current
	return current
}

// endAttempt discards the volatile state of the promised ballot, whichever voter owns it.
func (i *instance) endAttempt() {
	if i.attempt != nil {
		i.attempt.retransmission.Stop()
	}
	i.attempt, i.stall = nil, nil
}

// restartAttempts must follow a relaxation of r.quorums. An attempt may have all its replies, and only a reply makes it
// count them again.
func (r *replica) restartAttempts() {
	for _, pending := range r.log.listUncommitted() {
		if pending.attempt != nil {
			r.beginRecovery(pending)
		}
	}
}

func (i *instance) isInStage(stage epaxospb.Kind) bool {
	return i.attempt != nil && i.attempt.stage == stage
}

// beginStage sends the request of stage to all voters. This voter goes last, so that its write overlaps the round trip.
func (r *replica) beginStage(target *instance, stage epaxospb.Kind, proposed value) {
	current := target.attempt
	current.stage, current.value, current.replies, current.retryCount = stage, proposed, tally{}, 0
	current.stageStartTime = r.env.Clock.Now()
	current.retransmission.ResetTimeout(r.env.Network, newRetryTimeout(r.env, 0))
	isRepetition := current.fastPath != nil && stage != epaxospb.Kind_KIND_PRE_ACCEPT && target.hasLargeCommand()
	for index := range r.config.Voters {
		if index != r.self.index {
			r.sendMessage(index, target.newRequest(!isRepetition && !current.commandHolders.contains(index)))
		}
	}
	r.sendMessage(r.self.index, target.newRequest(false))
}

func (i *instance) hasLargeCommand() bool {
	return i.command != nil && len(i.command.Payload) > largeCommandBytes
}

func (i *instance) newRequest(includesCommand bool) *epaxospb.InstanceMessage {
	request := i.newMessage(i.attempt.stage)
	request.Value = i.attempt.value.encode()
	if includesCommand && i.attempt.value.dependencies != nil {
		request.Command = i.command.encode()
	}
	return request
}

// retransmitRequest repeats the current request of target, if there is one that the voter has not answered.
func (r *replica) retransmitRequest(target *instance, to int, includesLargeCommand bool) {
	if target.attempt == nil || to == r.self.index || target.attempt.replies.all.contains(to) {
		return
	}
	includesCommand := !target.hasLargeCommand() || includesLargeCommand && r.env.Network.QueuedBytes(r.config.Voters[to].Name) == 0
	r.counters.Retransmissions++
	r.sendMessage(to, target.newRequest(includesCommand))
}

// handleReply passes a reply to the attempt that asked for it, if that attempt still needs it.
func (r *replica) handleReply(from voter, target *instance, reply *epaxospb.InstanceMessage) {
	if target.attempt == nil || decodeBallot(reply.GetBallot()) != target.promisedBallot {
		return
	}
	switch kind, stage := reply.GetKind(), target.attempt.stage; {
	case kind == epaxospb.Kind_KIND_PRE_ACCEPT_REPLY && stage == epaxospb.Kind_KIND_PRE_ACCEPT:
		r.handlePreAcceptReply(from, target, decodeRecord(reply.GetRecord()))
	case kind == epaxospb.Kind_KIND_ACCEPT_REPLY && stage == epaxospb.Kind_KIND_ACCEPT:
		r.handleAcceptReply(from, target)
	case kind == epaxospb.Kind_KIND_VALIDATE_REPLY && stage == epaxospb.Kind_KIND_VALIDATE:
		r.handleValidateReply(from, target, reply.GetConflicts())
	case kind == epaxospb.Kind_KIND_RECOVER_REPLY && target.attempt.recovery != nil && stage != epaxospb.Kind_KIND_ACCEPT:
		r.handleRecoverReply(from, target, reply)
	}
}
