package control

import (
	"bytes"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxRequestBytes leaves room for the framing of a command.
	maxRequestBytes = epaxos.MaxCommandBytes - 1<<10
	// maxBatchBytes ends a batch, so that a failover does not wait for one large command to reach 14 voters.
	maxBatchBytes = 16 << 10
	// maxQueueBytes bounds the requests that wait for a batch, and separately those that a node waits for.
	maxQueueBytes = 8 << 20
	// At maxCommandsInFlight, or at the bytes that the link sends to all voters in a round trip, requests accumulate into batches.
	// minWindowBytes applies to a slow link, and to reports. A failover is exempt.
	maxCommandsInFlight = 4
	minWindowBytes      = 2 << 10

	// The limits of one configuration. Only a barrier frees consensus instances and deduplication records.
	maxEpochInstances = 2048
	maxEpochRequests  = 4096
	maxEpochBytes     = 4 << 20
)

// batcher turns the requests that reach a voter into consensus commands.
//
// Consensus never drops a command, so one that is proposed without a quorum executes when the quorum returns, however
// obsolete it is by then. The batcher therefore proposes nothing while an earlier command is overdue, and drops
// requests that have waited too long. A requester that still needs one sends it again.
type batcher struct {
	local
	group                     *epaxos.Group
	pusher                    *pusher
	flushAlarm, deferralAlarm *platform.Alarm

	failovers, others, reports, deferred requestQueue
	inFlight                             []commandInFlight
	// requestIDs holds the ids of all queued and proposed requests.
	requestIDs map[uint64]bool
	// pendingEpoch is the configuration epoch in which this node has a Reconfigure in flight, or 0.
	pendingEpoch uint64
}

type commandInFlight struct {
	payload    []byte
	requests   []controlstate.Request
	deadline   time.Duration
	isFailover bool
}

func newBatcher(shared local, group *epaxos.Group, pusher *pusher) *batcher {
	b := &batcher{local: shared, group: group, pusher: pusher, requestIDs: map[uint64]bool{}}
	b.flushAlarm = platform.NewAlarm(shared.env.Clock, b.flushRequests)
	b.deferralAlarm = platform.NewAlarm(shared.env.Clock, b.flushDeferred)
	return b
}

func (b *batcher) canPropose() bool { return b.group.IsVoter() && b.findVoterIndex() >= 0 }

// computeDeadline returns when a request that is queued now expires, and a command that is proposed now is overdue.
func (b *batcher) computeDeadline() time.Duration { return b.env.Clock.Now() + 8*b.getReplyTimeout() }

// handleForward replies only if this voter isConnected to a majority, so that the sender otherwise tries another one.
func (b *batcher) handleForward(from string, forward *controlpb.Forward, isConnected bool) {
	request, err := controlstate.DecodeRequest(forward.GetRequest())
	if err != nil || request.ID == 0 {
		b.env.Logger.Warn("malformed control request", "from", from, "request_id", request.ID, "error", err)
		return
	}
	forwarded := newProposal(request)
	forwarded.isDeferred = forward.GetIsDeferred()
	b.enqueueRequest(forwarded)
	if isConnected && b.requestIDs[request.ID] || b.state.HasExecuted(request.ID) {
		b.sendUrgent(from, &controlpb.Envelope{Body: &controlpb.Envelope_ForwardReply{ForwardReply: &controlpb.ForwardReply{RequestId: request.ID}}})
	}
}

func (b *batcher) enqueueRequest(request proposal) {
	if !b.canPropose() || b.requestIDs[request.ID] || b.state.HasExecuted(request.ID) || request.byteCount > maxRequestBytes {
		return
	}
	queue := &b.others
	switch {
	case request.isDeferred:
		queue = &b.deferred
		b.deferralAlarm.FireWithin(b.env.Network.TimeScale().FailureTimeout())
	case request.isFailover():
		queue = &b.failovers
	case request.isReport():
		queue = &b.reports
	}
	if queue.byteCount+request.byteCount <= maxQueueBytes {
		queue.push(request, b.computeDeadline())
		b.requestIDs[request.ID] = true
	}
	b.flushAlarm.FireWithin(0)
}

func (b *batcher) flushRequests() {
	now := b.env.Clock.Now()
	isStalled := len(b.inFlight) > 0 && now >= b.inFlight[0].deadline
	for _, queue := range []*requestQueue{&b.failovers, &b.others, &b.reports} {
		for !queue.isEmpty() && now >= queue.requests[0].deadline {
			delete(b.requestIDs, queue.pop().ID)
		}
		for !queue.isEmpty() && !isStalled && (queue == &b.failovers || b.hasWindowCapacity(queue == &b.reports)) {
			b.proposeBatch(queue.popBatch(maxBatchBytes))
		}
	}
}

func (b *batcher) hasWindowCapacity(isReport bool) bool {
	byteCount := 0
	for _, command := range b.inFlight {
		if !command.isFailover {
			byteCount += len(command.payload)
		}
	}
	sendTime := b.env.Network.MeasureUplink().ComputeSendTime(int64(byteCount * (len(b.state.Voters()) - 1)))
	return len(b.inFlight) < maxCommandsInFlight && (byteCount < minWindowBytes || !isReport && sendTime < b.env.Network.RoundTripTime(""))
}

func (b *batcher) proposeBatch(proposals []proposal) {
	var batch controlstatepb.Batch
	var requests []controlstate.Request
	for _, request := range proposals {
		if b.state.HasExecuted(request.ID) { // Another voter has proposed it too.
			delete(b.requestIDs, request.ID)
			continue
		}
		batch.Requests, requests = append(batch.Requests, request.encoded), append(requests, request.Request)
	}
	if len(requests) == 0 {
		return
	}
	keys := controlstate.ListConflictKeys(requests...)
	command := epaxos.Command{Payload: platform.Encode(&batch), Reads: keys.Reads, Writes: keys.Writes}
	b.inFlight = append(b.inFlight, commandInFlight{
		payload: command.Payload, requests: requests, deadline: b.computeDeadline(), isFailover: proposals[0].isFailover(),
	})
	if err := b.group.Propose(command); err != nil {
		b.env.Logger.Debug("control command refused", "request_count", len(requests), "error", err)
		b.finishCommand(command)
	}
}

// finishCommand must be called for every command that consensus executes or abandons.
func (b *batcher) finishCommand(command epaxos.Command) {
	if len(command.Voters) > 0 {
		b.pendingEpoch = 0
		return
	}
	b.limitEpoch()
	index := slices.IndexFunc(b.inFlight, func(own commandInFlight) bool { return bytes.Equal(own.payload, command.Payload) })
	if index < 0 {
		return
	}
	var operations []controlstate.Operation
	for _, request := range b.inFlight[index].requests {
		delete(b.requestIDs, request.ID)
		operations = append(operations, request.Operations...)
	}
	b.pusher.pushAssignments(operations)
	b.inFlight = slices.Delete(b.inFlight, index, index+1)
	b.flushAlarm.FireWithin(0)
}

// limitEpoch proposes a barrier with the same voters when the configuration is full, or the last node has been upgraded.
// The limits rise with the voter's index, so that normally only one voter proposes.
func (b *batcher) limitEpoch() {
	usage := max(
		float64(b.group.InstanceCount())/maxEpochInstances,
		float64(b.state.CountEpochRequests())/maxEpochRequests,
		float64(b.group.LogBytes())/maxEpochBytes,
	)
	if usage >= 1+float64(b.findVoterIndex())/8 || b.state.CanRaiseProtocolVersion() {
		b.reconfigureVoters(b.state.Voters())
	}
}

func (b *batcher) reconfigureVoters(voters []ident.Member) {
	epoch := b.state.ConfigEpoch()
	if !b.canPropose() || b.group.Config().Epoch != epoch || b.pendingEpoch == epoch {
		return
	}
	if len(voters) == 0 {
		panic("reconfigure: voters is empty")
	}
	if err := b.group.Propose(epaxos.Command{Voters: voters}); err != nil {
		b.env.Logger.Warn("reconfiguration refused", "voters", listNames(voters), "error", err)
		return
	}
	b.pendingEpoch = epoch
}
