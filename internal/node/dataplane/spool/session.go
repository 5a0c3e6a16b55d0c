package spool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/task"
)

const (
	// groupsPerWindow keeps a part of the window in flight while another is acknowledged.
	groupsPerWindow = 4
	// maxGroupBytes bounds the work of one event, unless a single message is larger.
	maxGroupBytes = 256 << 10
)

// session is one attempt to upload a spool. It reads the positions of the tasks, compares them, and then sends groups.
// Its slices are indexed by partition.
type session struct {
	*uploader
	tasks    []ident.TaskID
	producer string

	positionReads []func()
	// stored holds the positions that the tasks had at the start.
	stored []position
	// origins holds the runs of this node that accepted the last of those messages, or 0 where that is unknown.
	origins []uint64
	// storedClientHashes is the union of the tasks' ClientHashes at the start. It is not indexed by partition.
	storedClientHashes []uint32
	// releasedCount is the sum of the tasks' ReleasedCount at the start.
	releasedCount uint64
	// clientSequences holds the tasks' client positions at the start, by name hash and partition. They cover coveredCount messages.
	clientSequences map[uint32][]uint64
	coveredCount    uint64
	comparison      *comparison
	// damagedBatches holds those that the comparison has left out.
	damagedBatches []uint64

	// sent holds the positions after the last group. It is nil until the outcome of the comparison is durable.
	sent []position
	// sentHashes holds the running hash after each message of groups.
	sentHashes     [][]uint64
	groups         []*group
	sentBatchCount int
	sentBytes      int64
	window         flowcontrol.BackgroundWindow
	isSyncing      bool
	// hashed is nil until a batch has a payload with its own stream.
	hashed *payloadHash
}

// group is consecutive batches of one run of the node, which are sent and trimmed together.
type group struct {
	batches []sentBatch
	// ends holds the positions after the group.
	ends        []position
	weightBytes int64
	sendTime    time.Duration
	cancels     []func()
	replyCount  int
}

type sentBatch struct {
	number uint64
	// content is nil if the batch is damaged. It has only the messages that were not sent, because a task may have them.
	content   *spoolpb.Batch
	sentCount uint64
}

func startSession(u *uploader, tasks []ident.TaskID) *session {
	s := &session{uploader: u, tasks: tasks, producer: u.spool.getProducerName(), stored: make([]position, len(tasks)), origins: make([]uint64, len(tasks))}
	s.clientSequences = map[uint32][]uint64{}
	s.readStoredPositions()
	return s
}

func (s *session) cancelRequests() {
	for _, cancel := range s.positionReads {
		cancel()
	}
	for _, pending := range slices.Backward(s.groups) {
		for _, cancel := range pending.cancels {
			cancel()
		}
	}
}

// advance does a bounded amount of work, and sets the alarm if there may be more.
func (s *session) advance() {
	switch {
	case s.comparison != nil && s.comparison.compareNextBatch():
		s.alarm.Reset(0)
	case s.comparison != nil:
		s.comparison.resolveDifferences()
		s.comparison = nil
		s.spool.env.Store.Sync(func() {
			if s.session == s {
				s.sent, s.sentHashes = s.listTrimmedPositions(), make([][]uint64, len(s.tasks))
				s.advance()
			}
		})
	case s.sent == nil || s.isSyncing || !s.hasUnsentBatch() || s.sentBytes >= s.window.ComputeLimitBytes():
	case s.spool.state.FirstDiscardableBatch != nil:
		s.spool.state.FirstDiscardableBatch = nil
		s.spool.writeState()
		s.advanceAfterSync()
	case s.markRepeatedMessages():
		s.advanceAfterSync()
	case !s.hashPayload(s.spool.batches[s.sentBatchCount], s.sent):
		s.alarm.Reset(0)
	default:
		if err := s.sendGroup(); err != nil {
			s.retryAfter(err)
		} else {
			s.completeGroups()
		}
	}
}

func (s *session) advanceAfterSync() {
	s.isSyncing = true
	s.spool.env.Store.Sync(func() {
		if s.isSyncing = false; s.session == s {
			s.advance()
		}
	})
}

func (s *session) hasUnsentBatch() bool {
	return s.sentBatchCount < len(s.spool.batches) && s.spool.batches[s.sentBatchCount].number < s.durableBatchEnd
}

// routeMessage returns the partition of the message at index, and false if that task may have it from another disk.
func (s *session) routeMessage(batchNumber uint64, batch *spoolpb.Batch, index int) (partition int, isCertain bool) {
	partition = task.SelectPartition(string(batch.Messages[index].Key), len(s.tasks))
	_, isRepeated := slices.BinarySearch(batch.RepeatedIndexes, uint32(index))
	return partition, batchNumber >= s.spool.state.Partitions[partition].FirstCertainBatch && !s.spool.mayBeRepetition(batchNumber, batch) &&
		(!isRepeated || s.spool.state.IsClosed)
}

func (s *session) sendGroup() error {
	added := &group{sendTime: s.spool.env.Clock.Now()}
	messages, starts := make([][]gateway.Message, len(s.tasks)), slices.Clone(s.sent)
	baseWeight := s.spool.selectBaseWeight(s.spool.state.Target)
	var origin uint64
	var clientHashes []uint32
	for limitBytes := min(s.window.ComputeLimitBytes()/groupsPerWindow, maxGroupBytes); added.weightBytes < limitBytes && s.hasUnsentBatch(); {
		next := s.spool.batches[s.sentBatchCount]
		if len(added.batches) > 0 && (s.mayRepeatClientPosition(next) || next.payloadID != 0 || s.spool.batches[s.sentBatchCount-1].payloadID != 0) {
			break
		}
		batch := sentBatch{number: next.number}
		batch.content = s.readBatch(batch.number)
		if batch.content == nil && !s.hasReachedStored(s.sent) && !slices.Contains(s.damagedBatches, batch.number) {
			return errcode.New(errcode.DataUnavailable, "batch %d was damaged after its comparison", batch.number)
		}
		if origin = cmp.Or(origin, batch.content.GetIncarnation()); batch.content != nil && batch.content.Incarnation != origin {
			break
		}
		var uncertain []*proxypb.Message
		client, shortHashes := s.describeClient(batch.content)
		clientHashes = steplog.MergeClientHashes(clientHashes, shortHashes)
		for index, message := range batch.content.GetMessages() {
			added.weightBytes += measureWeight(message, baseWeight)
			partition, isCertain := s.routeMessage(batch.number, batch.content, index)
			if !isCertain {
				uncertain = append(uncertain, message)
				continue
			}
			batch.sentCount++
			s.sent[partition] = s.addMessage(s.sent[partition], message)
			s.sentHashes[partition] = append(s.sentHashes[partition], s.sent[partition].hash)
			if s.sent[partition].sequence <= s.stored[partition].sequence {
				starts[partition] = s.sent[partition]
			} else {
				messages[partition] = append(messages[partition], client.labelMessage(s.describeMessage(batch.content, message), index))
			}
		}
		if batch.content != nil {
			batch.content.Messages, batch.content.RepeatedIndexes = uncertain, nil
		}
		added.batches = append(added.batches, batch)
		s.sentBatchCount, s.firstUnsentBatch = s.sentBatchCount+1, max(s.firstUnsentBatch, batch.number+1)
		s.firstDiscardableBatch = max(s.firstDiscardableBatch, batch.number+1)
	}
	s.stallAlarm.Reset(stallTimeout)
	added.ends = slices.Clone(s.sent)
	s.groups, s.sentBytes = append(s.groups, added), s.sentBytes+added.weightBytes

	for partition, id := range s.tasks {
		if start := starts[partition]; len(messages[partition]) > 0 {
			added.cancels = append(added.cancels, s.spool.gateway.PublishInBackground(
				id, s.producer, gateway.ProducerPosition{Sequence: start.sequence, Hash: start.hash}, origin, clientHashes, messages[partition],
				func(stored gateway.ProducerPosition, err error) { s.handleReply(added, partition, stored, err) }))
		}
	}
	return nil
}

func (s *session) handleReply(answered *group, partition int, stored gateway.ProducerPosition, err error) {
	// A task acknowledges sequence numbers, which a delayed request of an earlier run may have used for other messages.
	if err == nil && !s.hasSent(partition, position{stored.Sequence, stored.Hash}) {
		err = errcode.New(errcode.Conflict, "task %s has messages of an earlier run of this node", s.tasks[partition])
	}
	if err != nil {
		s.retryAfter(err)
		return
	}
	answered.replyCount++
	s.completeGroups()
}

func (s *session) hasSent(partition int, stored position) bool {
	hashes, last := s.sentHashes[partition], s.sent[partition].sequence
	return stored.sequence <= last && last-stored.sequence < uint64(len(hashes)) && hashes[len(hashes)-1-int(last-stored.sequence)] == stored.hash
}

func (s *session) completeGroups() {
	for len(s.groups) > 0 && s.groups[0].replyCount == len(s.groups[0].cancels) {
		oldest := s.groups[0]
		s.groups[0], s.groups = nil, s.groups[1:]
		if oldest.replyCount > 0 {
			s.window.RecordAcknowledgement(oldest.weightBytes, oldest.sendTime, s.spool.env.Clock.Now())
		}
		s.trimGroup(oldest)
	}
	s.alarm.Reset(0)
}

func (s *session) trimGroup(trimmed *group) {
	spool := s.spool
	var counted []*spoolpb.Producer
	for index, batch := range trimmed.batches {
		spool.usage.AcknowledgedCount += batch.sentCount
		if batch.content == nil {
			spool.reportDamage(spool.batches[index])
			continue
		}
		if producer := spool.producers[batch.content.Producer.Name]; producer != nil && batch.number >= producer.CountedBatchEnd {
			producer.AcknowledgedCount, producer.CountedBatchEnd = producer.AcknowledgedCount+batch.sentCount, batch.number+1
			counted = append(counted, producer)
		}
		if len(batch.content.Messages) > 0 {
			s.holdMessages(batch)
		}
	}
	for _, producer := range slices.Compact(counted) {
		spool.writeProducer(producer)
	}
	for index, partition := range spool.state.Partitions {
		s.sentHashes[index] = s.sentHashes[index][trimmed.ends[index].sequence-partition.Position.GetSequence():]
		partition.Position = trimmed.ends[index].encode()
	}
	spool.trimBatches(len(trimmed.batches))
	s.sentBatchCount, s.sentBytes = s.sentBatchCount-len(trimmed.batches), s.sentBytes-trimmed.weightBytes
	s.retryDelay, s.lastError = 0, nil
}

// holdMessages moves the uncertain messages of batch to a held spool. A task has all or none of those of one run of the
// node, so each run gets its own. The id is the same when a crash repeats the move.
func (s *session) holdMessages(batch sentBatch) {
	key := fmt.Sprint(s.spool.id, batch.content.Incarnation+s.spool.state.ReleaseCount)
	for _, partition := range s.spool.state.Partitions {
		key += fmt.Sprint(" ", batch.number < partition.FirstCertainBatch)
	}
	held := s.spool.ensureHeldSpool(key, s.spool.state.Target, "the pipeline may already have these messages: its record of this "+
		"spool and the disk of node %s disagree", s.spool.env.Self.Name)
	if batch.number >= held.nextBatch {
		held.writeBatch(batch.number, batch.content)
		held.uploader.syncBatches()
	}
}
