package epaxos

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// replicaOwner receives the output of a replica. Its methods may close the replica.
type replicaOwner interface {
	// executeInstance is called once for each instance, in execution order. command is nil for Nop.
	executeInstance(source *replica, id InstanceID, command *Command)
	// submitProposals is called when canPropose may have become true.
	submitProposals()
	// handleStall is called repeatedly while instances stay uncommitted.
	handleStall()
	// noteVote is called after a vote is written, and before its fsync.
	noteVote()
}

// replica is one voter of one configuration.
type replica struct {
	env      platform.Env
	config   Config
	self     voter
	quorums  quorums
	owner    replicaOwner
	counters *Counters

	log     *instanceLog
	monitor *monitor
	catchUp *catchUp

	// isVoting is false for a restarted voter until it is needed, and after close. Such a replica exchanges commits
	// but neither votes nor recovers.
	isVoting bool
	// isClosed is set when the epoch is over. A closed replica no longer writes to the store, and only serves the
	// commits in its memory to voters that lag.
	isClosed bool
}

// newReplica loads the stored instances of config, of which env.Self must be a voter. It executes none of them.
func newReplica(env platform.Env, config Config, owner replicaOwner, counters *Counters) *replica {
	self, isVoter := config.findVoter(env.Self)
	if !isVoter {
		panic(fmt.Sprintf("epaxos: %v is not a voter of epoch %d", env.Self, config.Epoch))
	}
	r := &replica{
		env:      env,
		config:   config,
		self:     self,
		quorums:  newQuorums(len(config.Voters)),
		owner:    owner,
		counters: counters,
		log:      loadInstanceLog(env.Store, config),
		isVoting: !self.isRestarted,
	}
	r.monitor = newMonitor(r)
	r.catchUp = newCatchUp(r)
	return r
}

func (r *replica) close() {
	r.isClosed, r.isVoting = true, false
	r.monitor.alarm.Stop()
	r.catchUp.alarm.Stop()
	for _, pending := range r.log.listUncommitted() {
		pending.endAttempt()
	}
}

// handleEnvelope processes a message of this replica's epoch.
func (r *replica) handleEnvelope(sender ident.Member, envelope *epaxospb.Envelope) {
	from, isVoter := r.config.findVoter(sender)
	if !isVoter {
		return
	}
	if status := envelope.GetStatus(); status != nil {
		r.catchUp.handleStatus(from, status)
	}
	if r.isClosed {
		return
	}
	if batch := envelope.GetCommitBatch(); batch != nil {
		r.catchUp.handleCommitBatch(from, batch)
	}
	if message := envelope.GetInstance(); message != nil && r.log.isValidMessage(message) {
		r.handleMessage(from, message)
	}
	r.monitor.schedule()
}

func (r *replica) handleMessage(from voter, message *epaxospb.InstanceMessage) {
	target := r.log.getOrCreate(decodeInstanceID(message.GetId()))
	switch message.GetKind() {
	case epaxospb.Kind_KIND_PRE_ACCEPT, epaxospb.Kind_KIND_ACCEPT, epaxospb.Kind_KIND_RECOVER,
		epaxospb.Kind_KIND_VALIDATE, epaxospb.Kind_KIND_WAITING, epaxospb.Kind_KIND_INQUIRE:
		r.handleRequest(from, target, message)
	case epaxospb.Kind_KIND_COMMIT:
		if r.learnCommit(from, target, message) {
			r.processCommits()
		}
	case epaxospb.Kind_KIND_REJECT:
		r.promiseBallot(target, decodeBallot(message.GetBallot()))
	case epaxospb.Kind_KIND_IN_PROGRESS:
		r.monitor.postponeRecovery(target)
	default:
		r.handleReply(from, target, message)
	}
}

// learnCommit applies a Commit of any ballot, and reports whether it was new and complete.
func (r *replica) learnCommit(from voter, target *instance, message *epaxospb.InstanceMessage) bool {
	decided := decodeValue(message.GetValue())
	if target.isCommitted() {
		target.assertAgreement(decided)
		return false
	}
	r.log.saveCommand(target, message.GetCommand())
	if target.command == nil && !decided.isNop {
		r.sendMessage(from.index, target.newMessage(epaxospb.Kind_KIND_INQUIRE))
		return false
	}
	if target.isInStage(epaxospb.Kind_KIND_RECOVER) {
		r.counters.RecoveryRules.FoundCommitted++
	}
	r.commitValue(target, decided)
	return true
}

func (r *replica) commitValue(target *instance, decided value) {
	target.endAttempt()
	target.phase, target.value = epaxospb.Phase_PHASE_COMMITTED, decided
	r.log.saveRecord(target)
}

// processCommits does all that new commits enable.
func (r *replica) processCommits() {
	r.catchUp.shortenInterval()
	r.reviewWaitingRecoveries()
	for _, component := range takeExecutable(r.log) {
		if len(component) > 1 {
			r.counters.Cycles++
		}
		for _, next := range component {
			r.counters.Executions++
			command := next.command
			if next.value.isNop {
				command = nil
			}
			r.owner.executeInstance(r, next.id, command)
			if r.isClosed {
				return
			}
		}
	}
	r.owner.submitProposals()
}

// handleReconnect resends at once what the named node may have missed.
func (r *replica) handleReconnect(name string) {
	for index, member := range r.config.Voters {
		if member.Name != name || r.isClosed {
			continue
		}
		r.catchUp.sendStatus(index, false)
		for _, pending := range r.log.listUncommitted() {
			r.retransmitRequest(pending, index, true)
		}
	}
}

// isSilent reports whether the transport of a voter has acknowledged nothing for the failure timeout. That of a busy one does.
func (r *replica) isSilent(index int) bool {
	return r.env.Network.MeasureDelivery(r.config.Voters[index].Name).Silence >= r.env.Network.TimeScale().FailureTimeout()
}

// sendMessage delivers message to a voter; to this one, before it returns.
func (r *replica) sendMessage(to int, message *epaxospb.InstanceMessage) {
	if to == r.self.index {
		r.handleMessage(r.self, message)
		return
	}
	r.sendEnvelope(to, platform.ClassUrgent, &epaxospb.Envelope{Body: &epaxospb.Envelope_Instance{Instance: message}})
}

func (r *replica) sendEnvelope(to int, class platform.Class, envelope *epaxospb.Envelope) {
	envelope.Epoch = r.config.Epoch
	r.env.Network.Send(r.config.Voters[to].Name, platform.ServiceConsensus, class, envelope)
}
