package control

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
)

const (
	// A burst starts with minBurstSize concurrent submissions, and ends burstTimeout after there were last so many.
	minBurstSize = 4
	burstTimeout = 500 * time.Millisecond
	// burstCheckInterval separates the starts of two checks of the quorum. The result of one admits submissions for up to maxQuorumProofAge.
	burstCheckInterval = 50 * time.Millisecond
	maxQuorumProofAge  = 2 * burstCheckInterval
)

// submissionBurst shortens the submissions of a client that makes many at once. It checks the quorum continuously instead of before
// each, and subscribes to a voter, whose entries the tree would deliver a few hops later.
type submissionBurst struct {
	local
	group      *epaxos.Group
	listVoters func() []string
	// alarm is pending until endTime.
	alarm         *platform.Alarm
	endTime       time.Duration
	proofEndTime  time.Duration
	nextPollTime  time.Duration
	voterRotation rotation
}

func newSubmissionBurst(shared local, group *epaxos.Group, listVoters func() []string) *submissionBurst {
	b := &submissionBurst{local: shared, group: group, listVoters: listVoters, voterRotation: rotation(shared.env.Self.Incarnation)}
	b.alarm = platform.NewAlarm(shared.env.Clock, b.handleTick)
	return b
}

func (b *submissionBurst) recordSubmissions(calls []*call) {
	count := 0
	for _, c := range calls {
		if c.needsCopies && c.IsSubmission {
			count++
		}
	}
	if count >= minBurstSize && !b.env.Budget.IsBehind() {
		b.endTime = b.env.Clock.Now() + burstTimeout
		if !b.alarm.IsPending() {
			b.alarm.Reset(0)
		}
	}
}

// hasQuorumProof reports whether a check has ended within about two round trips. The replies to a new one would be half as old.
func (b *submissionBurst) hasQuorumProof() bool { return b.env.Clock.Now() < b.proofEndTime }

func (b *submissionBurst) handleTick() {
	now := b.env.Clock.Now()
	if now >= b.endTime {
		return
	}
	b.alarm.Reset(max(burstCheckInterval, b.env.Network.RoundTripTime("")))
	b.group.CountResponders(requiredCopyCount, b.getReplyTimeout(), func(responderCount int, hasQuorum bool) {
		if hasQuorum && responderCount >= requiredCopyCount {
			b.proofEndTime = b.env.Clock.Now() + min(2*b.env.Network.RoundTripTime(""), maxQuorumProofAge)
		}
	})
	if computeLevel(b.state, b.env.Self) > 1 && now >= b.nextPollTime {
		b.nextPollTime = now + pollTicks*b.getTickInterval()
		sameRotation := b.voterRotation
		for _, voter := range sameRotation.takeNext(b.listVoters(), 1) {
			poll := &controlpb.Poll{IsChild: true, Position: b.view.Position().Encode()}
			b.sendUrgent(voter, &controlpb.Envelope{Body: &controlpb.Envelope_Poll{Poll: poll}})
		}
	}
}
