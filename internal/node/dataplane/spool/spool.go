package spool

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// idShift shortens ids to 48 bits, because operators type them.
	idShift = 16
	// minBatchBytes is the least that a batch counts against the limit: one page of flash. It bounds the memory of batchInfo.
	minBatchBytes = 4 << 10
)

// spool is the queue of one source stage, or the input or the outputs of a per-node task.
type spool struct {
	*Service
	id    uint64
	state *spoolpb.State
	// batches holds those from state.FirstBatch, in order. nextBatch follows all numbers that were used.
	batches             []batchInfo
	nextBatch           uint64
	messageCount, bytes int64
	// trimmedCount counts the messages that were uploaded or processed since the node started.
	trimmedCount uint64

	producers map[string]*spoolpb.Producer
	// finishedProducers holds names, oldest first.
	finishedProducers []string
	uploader          *uploader

	// senders names the per-node stages that are among producers.
	senders []string
	// retained holds the batches before state.FirstBatch that a local consumer has yet to acknowledge. They count only in bytes.
	retained []batchInfo
	// trimWaiters is sorted. reads holds the calls of local consumers that wait for a message.
	trimWaiters []trimWaiter
	reads       []*localRead
	// isEndingHold means that the last of state.RepetitionRanges ends once the present input of the pipeline is processed.
	isEndingHold bool
	// hasUncertainBatch means that any batch of this run has had isUncertain.
	hasUncertainBatch bool
}

// batchInfo is what stays in memory of a stored batch.
type batchInfo struct {
	number              uint64
	unixMilliseconds    int64
	messageCount, bytes int32
	// eventTime is the lowest of its messages, or watermark.None if any has none.
	eventTime int64
	// firstSequence numbers the first message among those of producer. Both are zero if the batch was damaged at the start.
	firstSequence uint64
	producer      *spoolpb.Producer
	payloadID     uint64
	// isAllResults and isAllDeadLetters tell which local consumers can skip the batch. Both are false if it was damaged at the start.
	isAllResults, isAllDeadLetters bool
	isUncertain                    bool
}

func newBatchInfo(number uint64, batch *spoolpb.Batch) batchInfo {
	messages := batch.GetMessages()
	payloadBytes := batch.GetExternalPayloadBytes()
	if len(messages) > 0 {
		payloadBytes += messages[0].StagedBytes
	}
	return batchInfo{
		eventTime:        findLowestEventTime(messages),
		isUncertain:      batch.GetIsUncertain(),
		isAllResults:     batch != nil && !slices.ContainsFunc(messages, isDeadLetter),
		isAllDeadLetters: batch != nil && !slices.ContainsFunc(messages, func(message *proxypb.Message) bool { return !isDeadLetter(message) }),
		number:           number, unixMilliseconds: batch.GetUnixMilliseconds(), messageCount: int32(max(1, len(messages))),
		bytes: int32(max(minBatchBytes, batch.SizeVT()+int(payloadBytes))), payloadID: batch.GetPayloadId(),
	}
}

// endsBefore reports whether the batch has no message from index on. That is unknown if it was damaged at the start.
func (b batchInfo) endsBefore(index int) bool {
	return b.firstSequence != 0 && index >= int(b.messageCount)
}

func (s *Service) addSpool(id uint64, state *spoolpb.State) *spool {
	added := &spool{Service: s, id: id, state: state, nextBatch: state.FirstBatch, producers: map[string]*spoolpb.Producer{}}
	added.uploader = newUploader(added)
	s.spools[id] = added
	return added
}

// findOpenSpool returns the spool that takes the new messages of a stage, or nil.
func (s *Service) findOpenSpool(pipeline ident.PipelineID, stage string) *spool {
	for _, candidate := range platform.ListSortedValues(s.spools) {
		if state := candidate.state; !state.IsClosed && state.Target.GetPipelineId() == uint64(pipeline) && state.Target.GetStage() == stage {
			return candidate
		}
	}
	return nil
}

func computeHeldID(key string) uint64 { return xxhash.Sum64String(key) >> idShift }

// ensureHeldSpool returns the spool that key identifies. It creates that, with the formatted cause, if it does not exist.
func (s *Service) ensureHeldSpool(key string, target *spoolpb.Target, format string, arguments ...any) *spool {
	id := computeHeldID(key)
	if s.spools[id] == nil {
		s.addSpool(id, &spoolpb.State{FormatVersion: formatVersion, Target: target}).hold(fmt.Sprintf(format, arguments...))
	}
	return s.spools[id]
}

// reportLoss tells the operator, once per run of the node, kind and target, that messages may be missing.
func (s *Service) reportLoss(kind string, target *spoolpb.Target, format string, arguments ...any) {
	s.ensureHeldSpool(fmt.Sprint(kind, s.env.Self.Incarnation, target.GetPipelineId(), target.GetStage()), target, format, arguments...)
	s.updateOutputHolds()
}

// hold closes the spool, and stops its upload until an operator's command.
func (s *spool) hold(cause string) {
	s.env.Logger.Error(OperatorLogMessage, "spool", formatID(s.id), "pipeline", s.state.Target.GetPipeline(), "cause", cause)
	s.uploader.stop()
	s.state.IsClosed, s.state.HoldCause, s.state.Cursors = true, cause, nil
	s.holdCount++
	s.writeState()
	s.releaseRetainedBatches()
	s.env.Store.Sync(func() {})
}

// getProducerName returns the name under which tasks know the spool. That of an open spool is the same on every disk of
// the node, so that a new disk finds the position of its predecessor.
func (s *spool) getProducerName() string {
	if s.state.IsClosed {
		return ident.SpoolProducerPrefix + s.env.Self.Name + ident.SpoolIDSeparator + formatID(s.id)
	}
	return ident.SpoolProducerPrefix + s.env.Self.Name
}

// addBatch accepts a nil batch, which is damaged.
func (s *spool) addBatch(number uint64, batch *spoolpb.Batch) {
	added := newBatchInfo(number, batch)
	if batch != nil {
		added.firstSequence, added.producer = batch.Producer.Position.Sequence+1-uint64(added.messageCount), s.producers[batch.Producer.Name]
	}
	s.batches, s.nextBatch = append(s.batches, added), added.number+1
	s.hasUncertainBatch = s.hasUncertainBatch || added.isUncertain
	s.countBatches(1, added)
}

func (s *spool) countBatches(sign int64, counted ...batchInfo) {
	for _, batch := range counted {
		s.messageCount += sign * int64(batch.messageCount)
	}
	s.countBytes(sign, counted...)
}

func (s *spool) countBytes(sign int64, counted ...batchInfo) {
	s.scheduleProgress()
	for _, batch := range counted {
		s.addPayloadReferences(batch.payloadID, sign)
		s.bytes += sign * int64(batch.bytes)
		s.usage.UsedBytes += sign * int64(batch.bytes)
		if s.maxBatchBytes = max(s.maxBatchBytes, int64(batch.bytes)); s.usage.UsedBytes == 0 {
			s.maxBatchBytes = 0
			s.scheduleRecordUpdate()
		}
	}
}

// searchBatch returns the index of the first batch whose number is at least number, and whether it is equal.
func (s *spool) searchBatch(number uint64) (index int, found bool) {
	return searchBatches(s.batches, number)
}

func searchBatches(batches []batchInfo, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(batches, number, func(batch batchInfo, number uint64) int { return cmp.Compare(batch.number, number) })
}

// trimBatches deletes the first count batches. The caller has advanced the partitions past them.
func (s *spool) trimBatches(count int) {
	s.state.FirstBatch = s.batches[count-1].number + 1
	s.trimmedCount += s.countBefore(s.state.FirstBatch << indexBits)
	s.countBatches(-1, s.batches[:count]...)
	s.retainBatches(s.batches[:count]...)
	s.batches = s.batches[count:]
	s.skipOtherOutputs()
	s.writeState()
	s.releaseRetainedBatches()
}

// truncateBatches deletes all but the first count batches.
func (s *spool) truncateBatches(count int) {
	if count < len(s.batches) {
		s.deleteBatches(s.batches[count].number, s.nextBatch)
		s.countBatches(-1, s.batches[count:]...)
		s.batches = s.batches[:count]
		for _, producer := range platform.ListSortedValues(s.producers) { // The batches held their latest positions.
			s.writeProducer(producer)
		}
	}
}

func (s *spool) remove() {
	s.uploader.stop()
	s.countBatches(-1, s.batches...)
	s.countBytes(-1, s.retained...)
	s.batches, s.retained = nil, nil
	delete(s.spools, s.id)
	s.env.Clock.AfterFunc(0, s.notifyWaiters)
	for _, kind := range []uint64{batchStream, producerStream, stateStream} {
		s.env.Store.Delete(nameStream(s.id, kind), 0, math.MaxUint64)
	}
}
