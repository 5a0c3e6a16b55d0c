package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxProposalDelay is how long a proposal waits for further logs to write their manifests to the new witnesses.
	maxProposalDelay    = 250 * time.Millisecond
	maxTasksPerProposal = 2000
	// proposalTimeout is long, because a proposal is resent under one request id and executes once. Each new proposal is
	// another command, and those of all nodes would keep a lagging control plane from catching up.
	proposalTimeout = 5 * time.Minute
	// From minDeferringClusterSize, replacements are so frequent that sharing a command is worth a longer time without claims.
	minDeferringClusterSize = 100
	// stallTimeout is how long proposals may stay unexecuted before a log's status says so.
	stallTimeout = 3 * time.Second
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
	// stallDeadline is stallTimeout after the first proposal since the last executed one, or zero.
	stallDeadline time.Duration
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
	operations := buildSetWitnesses(p.control.State(), ready[:min(len(ready), maxTasksPerProposal)])
	p.stallDeadline = cmp.Or(p.stallDeadline, p.env.Clock.Now()+stallTimeout)
	finishProposal := func(_ []error, err error) {
		if p.isProposing = false; err == nil {
			p.stallDeadline = 0
		}
		if p.deadline != 0 {
			p.alarm.FireWithin(0)
		} else {
			p.alarm.FireWithin(maxProposalDelay)
		}
	}
	isAwaited := func(log *Log) bool { return !log.witnesses.hasMembers() || log.witnesses.isRangeRunningOut() }
	if p.control.State().CountNodes() >= minDeferringClusterSize && !slices.ContainsFunc(ready, isAwaited) {
		p.control.ProposeDeferred(operations, proposalTimeout, finishProposal)
	} else {
		p.control.Propose(p.env.Random.Uint64(), operations, proposalTimeout, finishProposal)
	}
}

func (p *witnessProposer) isStalled() bool {
	return p.stallDeadline != 0 && p.env.Clock.Now() >= p.stallDeadline
}

// buildSetWitnesses marks the next witness sets of logs as proposed, and returns one operation per distinct set.
func buildSetWitnesses(state *controlstate.State, logs []*Log) []controlstate.Operation {
	var groups []controlstate.SetWitnesses
	for _, log := range logs {
		next := log.witnesses.next
		next.isProposed = true
		position := slices.IndexFunc(groups, func(group controlstate.SetWitnesses) bool { return slices.Equal(group.Members, next.Members) })
		if position < 0 {
			position, groups = len(groups), append(groups, controlstate.SetWitnesses{Members: next.Members})
		}
		change := controlstate.TaskWitnessChange{Task: log.task, Epoch: log.assignedEpoch, Generation: next.Generation}
		groups[position].Tasks = append(groups[position].Tasks, change)
	}
	operations := make([]controlstate.Operation, len(groups))
	for position, group := range groups {
		operations[position] = state.ShortenWitnessChange(group)
	}
	return operations
}
