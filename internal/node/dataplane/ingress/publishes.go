package ingress

import (
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func (p *ProducerTable) acceptPublish(c *request.Call, publish *proxypb.Publish) {
	isCollector := spec.IsPerNode(p.Env.GetStage())
	if isCollector && !p.checkUpload(c, publish) {
		return
	}
	if p.HasUpstream() && !isCollector || publish.Producer == "" || publish.FirstSequence == 0 {
		c.Fail(errcode.New(errcode.InvalidArgument, "publish to stage %q with producer %q and first sequence %d: "+
			"expected a stage without inputs, a producer name and a sequence from 1", p.Env.GetStage().Name, publish.Producer, publish.FirstSequence))
		return
	}
	if err := p.checkProducerFence(publish); err != nil {
		c.FailIfOwner(err)
		return
	}
	state := p.Appender.State()
	isLogged := publish.FirstSequence-1+uint64(len(publish.Messages)) <= state.Producer(publish.Producer).GetSequence()
	last, startIndex := p.findLastAccepted(publish.Producer)
	if !p.checkContinuity(c, publish, last, startIndex) {
		return
	}
	if last == nil && len(publish.Messages) > 0 && p.isProducerLimitReached() {
		c.FailIfOwner(p.newProducerLimitError(publish.Producer))
		return
	}

	if !isLogged && p.endError != nil {
		c.FailIfOwner(p.endError)
		return
	}

	duplicateCount := min(last.GetSequence()+1-publish.FirstSequence, uint64(len(publish.Messages)))
	if duplicateCount == 0 && hasStagedPayload(publish) && !p.resolveStagedPayload(c, publish, publish.Messages[0]) {
		return
	}
	newClientHashes := slices.DeleteFunc(slices.Clone(publish.ClientHashes), func(hash uint32) bool {
		_, isStored := slices.BinarySearch(state.GetClientHashes(publish.Producer), hash)
		return isStored
	})
	for _, message := range publish.Messages[duplicateCount:] {
		hash := producerhash.Extend(last.GetHash(), string(message.Key), message.Payload)
		last = &steplogpb.Producer{
			Name: publish.Producer, Sequence: last.GetSequence() + 1, Hash: hash, RequestStart: publish.RequestStart,
			Incarnation: last.GetIncarnation(), FirstRunId: last.GetFirstRunId(), ClientHash: message.ClientHash, ClientSequence: message.ClientSequence,
			StagedHash: computeStagedHash(last.GetHash(), message),
		}
		last.ClientHashes, newClientHashes = newClientHashes, nil
		if last.Sequence == 1 {
			startIndex = p.Appender.GetNextIndex()
			last.FirstRunId = min(publish.RunId, startIndex)
			last.StartIndex, last.Incarnation = startIndex, state.GetNextIncarnation(publish.Producer)
		}
		published := &steplogpb.Published{Producer: last, Key: message.Key, Payload: message.Payload, Stage: message.Destination, Metadata: message.Metadata}
		if p.Env.MaxTTL > 0 {
			published.Metadata = metadata.AddOrigin(message.Metadata, p.Env.Clock.Now()-time.Duration(message.AgeMs+publish.WaitedMs)*time.Millisecond)
		}
		queued := &queuedMessage{published: published, startIndex: startIndex}
		p.messages = append(p.messages, queued)
		p.newest[publish.Producer] = queued
	}
	if isLogged {
		p.reportLoggedPosition(c, publish.Producer)
		return
	}
	p.reportAcceptedPosition(c, publish.Producer)
	p.acknowledgePrefixOnPoll(c, publish)
	p.Env.ScheduleAdvance()
}

// checkUpload reports whether the collector of a per-node stage may accept publish. If not, it answers c.
func (p *ProducerTable) checkUpload(c *request.Call, publish *proxypb.Publish) bool {
	switch {
	case !strings.HasPrefix(publish.Producer, ident.SpoolProducerPrefix):
		c.Fail(spec.NewPerNodePublishError(p.Env.GetStage()))
	case publish.Revision > p.Env.Pipeline.Revision:
		c.Fail(errcode.New(errcode.Unavailable, "task %s has revision %d of its pipeline, expected %d", p.Env.ID, p.Env.Pipeline.Revision, publish.Revision))
	default:
		return true
	}
	return false
}

// reportAcceptedPosition answers c with the position of producer, once all of its accepted messages have committed.
func (p *ProducerTable) reportAcceptedPosition(c *request.Call, producer string) {
	if newest := p.newest[producer]; newest != nil {
		newest.calls = append(newest.calls, c)
		return
	}
	// The record confirms the ownership, and makes the reply's NextIndex exceed those of earlier replies.
	p.Appender.Append(&steplogpb.Record{})
	p.reportLoggedPosition(c, producer)
}

// reportLoggedPosition acknowledges a duplicate. The task cannot verify one that ends before the position of its
// producer, so the sender compares that position with its own messages.
func (p *ProducerTable) reportLoggedPosition(c *request.Call, producer string) {
	state := p.Appender.State()
	reply := newPositionReply(state.Producer(producer))
	reply.Producer.StartIndex = state.GetProducerStartIndex(producer)
	if c.Request.GetPublish() == nil {
		reply.NextIndex, reply.MaxDeletedRunId = p.Appender.GetNextIndex(), state.GetProducerFence(producer).GetMaxDeletedRunId()
	}
	if c.Request.GetPublish() == nil && strings.HasPrefix(producer, ident.SpoolProducerPrefix) {
		reply.ReleasedCount = state.DescribeClients(producer, producer+ident.SpoolIDSeparator, reply.Producer)
	}
	p.Appender.AfterCommit(func() { c.Complete(reply) })
}

func newPositionReply(producer *steplogpb.Producer) *proxypb.Reply {
	return &proxypb.Reply{Producer: &steplogpb.Producer{
		Sequence: producer.GetSequence(), Hash: producer.GetHash(), RequestStart: producer.GetRequestStart(), StagedHash: producer.GetStagedHash(),
	}}
}

func hasStagedPayload(publish *proxypb.Publish) bool {
	return len(publish.Messages) == 1 && publish.Messages[0].StagedBytes != 0
}

// checkContinuity reports whether publish agrees with the producer's last accepted message. If not, it answers c.
func (p *ProducerTable) checkContinuity(c *request.Call, publish *proxypb.Publish, last *steplogpb.Producer, startIndex uint64) bool {
	lastSequence, state := last.GetSequence(), p.Appender.State()
	// A gateway may remember the acknowledgements of a deleted or evicted producer. The gap is then reported as a mismatch.
	mayBeRemoved := (state.HasDeletedProducers() || state.MayHaveEvictedProducers()) && (startIndex == 0 || startIndex != publish.AcknowledgedStartIndex)
	switch {
	case publish.AcknowledgedSequence > lastSequence && !mayBeRemoved:
		err := errcode.New(errcode.DataUnavailable, "task %s acknowledged sequence %d of producer %q, but its recovered log ends at sequence %d",
			p.Env.ID, publish.AcknowledgedSequence, publish.Producer, lastSequence)
		c.FailIfOwner(err)
		p.Appender.ConfirmOwnership(func() { p.ReportDataLoss(err) })
	case publish.FirstSequence-1 > lastSequence && !publish.IsOldest:
		c.RequestResend()
	case publish.FirstSequence-1 > lastSequence:
		c.FailIfOwner(errcode.New(errcode.ProducerMismatch, "producer %q sent sequence %d to task %s, expected at most %d",
			publish.Producer, publish.FirstSequence, p.Env.ID, lastSequence+1))
	case contradictsHash(publish, last):
		c.FailIfOwner(errcode.New(errcode.ProducerMismatch, "producer %q repeated its sequence numbers up to %d in task %s with other messages",
			publish.Producer, lastSequence, p.Env.ID))
	default:
		return true
	}
	return false
}

// contradictsHash reports whether publish determines the running hash at last, and determines another one.
func contradictsHash(publish *proxypb.Publish, last *steplogpb.Producer) bool {
	duplicateCount := last.GetSequence() + 1 - publish.FirstSequence
	if publish.PreviousHash == nil && publish.FirstSequence > 1 || duplicateCount > uint64(len(publish.Messages)) {
		return false
	}
	hash := publish.GetPreviousHash()
	if duplicateCount == 1 && hasStagedPayload(publish) {
		return last.StagedHash != 0 && last.StagedHash != computeStagedHash(hash, publish.Messages[0])
	}
	for _, message := range publish.Messages[:duplicateCount] {
		hash = producerhash.Extend(hash, string(message.Key), message.Payload)
	}
	return hash != last.GetHash()
}
