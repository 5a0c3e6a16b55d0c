package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxProposalDelay is how long a proposal waits for further logs to write their manifests to the new witnesses.
	maxProposalDelay    = 250 * time.Millisecond
	proposalTimeout     = 3 * time.Second
	maxTasksPerProposal = 2000
	// A proposal is resent with one request id until its timeout, and executes once. Each new proposal is another command,
	// so those that all nodes repeat while the control plane lags use longProposalTimeout.
	longProposalTimeout = 30 * time.Second
)

// witnessProposer commits the witness replacements of all logs of a node, with one proposal at a time. A log learns the
// outcome from its task's record, never from the proposal, which is repeated until then.
type witnessProposer struct {
	env      platform.Env
	control  Control
	listLogs func() []*Log
	alarm    *platform.Alarm

	// deadline, if not zero, ends the wait for further logs.
	deadline    time.Duration
	isProposing bool
	// lastError is why the last proposal was not executed, or nil.
	lastError error
}

func newWitnessProposer(env platform.Env, control Control, listLogs func() []*Log) *witnessProposer {
	p := &witnessProposer{env: env, control: control, listLogs: listLogs}
	p.alarm = platform.NewAlarm(env.Clock, p.proposeChanges)
	return p
}

// scheduleProposal announces that a log's next witness set has become proposable.
func (p *witnessProposer) scheduleProposal() {
	if p.deadline == 0 {
		p.deadline = p.env.Clock.Now() + maxProposalDelay
	}
	p.alarm.FireWithin(0)
}

func (p *witnessProposer) proposeChanges() {
	if p.isProposing {
		return
	}
	moving := slices.DeleteFunc(p.listLogs(), func(log *Log) bool { return log.witnesses.next == nil || log.isFenced })
	movingCount := len(moving)
	ready := slices.DeleteFunc(moving, func(log *Log) bool { return !log.witnesses.next.isProposable })
	if remaining := p.deadline - p.env.Clock.Now(); len(ready) < movingCount && remaining > 0 {
		p.alarm.Reset(remaining)
		return
	}
	p.deadline = 0
	if len(ready) == 0 {
		return
	}
	p.isProposing = true
	operations := buildSetWitnesses(ready[:min(len(ready), maxTasksPerProposal)])
	timeout := proposalTimeout
	if p.lastError != nil {
		timeout = longProposalTimeout
	}
	p.control.Propose(p.env.Random.Uint64(), operations, timeout, func(_ []error, err error) {
		p.isProposing, p.lastError = false, err
		if p.deadline != 0 {
			p.alarm.FireWithin(0)
		} else {
			p.alarm.FireWithin(maxProposalDelay)
		}
	})
}

// buildSetWitnesses marks the next witness sets of logs as proposed, and returns one operation per distinct set.
func buildSetWitnesses(logs []*Log) []controlstate.Operation {
	var groups []controlstate.SetWitnesses
	for _, log := range logs {
		next := log.witnesses.next
		next.isProposed = true
		position := slices.IndexFunc(groups, func(group controlstate.SetWitnesses) bool { return slices.Equal(group.Members, next.Members) })
		if position < 0 {
			position, groups = len(groups), append(groups, controlstate.SetWitnesses{Members: next.Members})
		}
		change := controlstate.TaskWitnessChange{Task: log.task, Epoch: log.epoch, Generation: next.Generation}
		groups[position].Tasks = append(groups[position].Tasks, change)
	}
	operations := make([]controlstate.Operation, len(groups))
	for position, group := range groups {
		operations[position] = group
	}
	return operations
}
