package epaxos

import (
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

const (
	// The interval between Status messages is minStatusRounds after a commit, and doubles up to maxStatusInterval.
	minStatusRounds   = 8
	maxStatusInterval = 8 * time.Second
	// maxBatchBytes is the size at which a CommitBatch is cut.
	maxBatchBytes = 128 << 10
)

// catchUp repairs missed commits, of which a voter may have seen no trace. Each voter sends its progress to one other
// voter at a time, in rotation, and both send what the other lacks. These are the only messages of an idle group.
type catchUp struct {
	replica  *replica
	alarm    *platform.Alarm
	interval time.Duration
	lastPeer int
}

func newCatchUp(r *replica) *catchUp {
	c := &catchUp{replica: r, lastPeer: r.self.index}
	c.alarm = platform.NewAlarm(r.env.Clock, c.contactNextPeer)
	return c
}

func (c *catchUp) shortenInterval() {
	if len(c.replica.config.Voters) > 1 {
		c.interval = min(minStatusRounds*estimateRound(c.replica.env), maxStatusInterval)
		c.alarm.FireWithin(c.interval)
	}
}

func (c *catchUp) contactNextPeer() {
	voterCount := len(c.replica.config.Voters)
	c.lastPeer = (c.lastPeer + 1) % voterCount
	if c.lastPeer == c.replica.self.index {
		c.lastPeer = (c.lastPeer + 1) % voterCount
	}
	c.sendStatus(c.lastPeer, false)
	c.interval = backoff.DoubleDelay(c.interval, 0, maxStatusInterval)
	c.alarm.Reset(c.interval)
}

func (c *catchUp) sendStatus(to int, isReply bool) {
	status := &epaxospb.Status{Committed: c.replica.log.committed, IsReply: isReply}
	c.replica.sendEnvelope(to, platform.ClassUrgent, &epaxospb.Envelope{Body: &epaxospb.Envelope_Status{Status: status}})
}

func (c *catchUp) handleStatus(from voter, status *epaxospb.Status) {
	r := c.replica
	if len(status.GetCommitted()) != len(r.config.Voters) {
		return
	}
	if batch := collectCommits(r.log, status.GetCommitted()); len(batch.GetCommits()) > 0 {
		class := platform.ClassUrgent
		if batch.GetHasMore() {
			class = platform.ClassBulk
		}
		r.sendEnvelope(from.index, class, &epaxospb.Envelope{Body: &epaxospb.Envelope_CommitBatch{CommitBatch: batch}})
	}
	if !r.isClosed && !status.GetIsReply() && !r.log.committed.containsAll(status.GetCommitted()) {
		c.sendStatus(from.index, true)
	}
}

// collectCommits returns the commits after the given prefixes. It alternates between the coordinators, so that the
// receiver can execute most of a partial batch.
func collectCommits(log *instanceLog, after prefixSet) *epaxospb.CommitBatch {
	batch, size := &epaxospb.CommitBatch{}, 0
	for offset, hasCandidates := uint64(1), true; hasCandidates; offset++ {
		hasCandidates = false
		for coordinator, last := range after {
			limit := min(log.known[coordinator], log.committed[coordinator]+proposalWindow)
			if last >= limit || offset > limit-last {
				continue
			}
			hasCandidates = true
			if size >= maxBatchBytes {
				batch.HasMore = true
				return batch
			}
			if found := log.findCommitted(InstanceID{coordinator, last + offset}); found != nil {
				message := found.newCommitMessage()
				batch.Commits = append(batch.Commits, message)
				size += message.SizeVT()
			}
		}
	}
	return batch
}

func (c *catchUp) handleCommitBatch(from voter, batch *epaxospb.CommitBatch) {
	r, hasLearned := c.replica, false
	for _, message := range batch.GetCommits() {
		if message.GetKind() == epaxospb.Kind_KIND_COMMIT && r.log.isValidMessage(message) &&
			r.learnCommit(from, r.log.getOrCreate(decodeInstanceID(message.GetId())), message) {
			r.counters.CatchUpCommits++
			hasLearned = true
		}
	}
	if !hasLearned {
		return
	}
	if batch.GetHasMore() {
		c.sendStatus(from.index, true)
	}
	r.processCommits()
}
