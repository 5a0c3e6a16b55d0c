package spool

import (
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
)

const (
	// messageWeightBytes is what a message counts for in a window beyond its size, because each costs its task a step.
	messageWeightBytes = 1 << 10
	// perNodeWeightBytes replaces that in the spools of a per-node task, which no window limits, or whose collector runs no code. A
	// batch must have fewer than 1<<indexBits messages.
	perNodeWeightBytes = 80
	// maxBatchWeightBytes bounds a batch of several messages, which is the unit of the upload.
	maxBatchWeightBytes = flowcontrol.MinBackgroundWindowBytes
	// maxFinishedProducers is how many finished producers a spool remembers, so that a delayed retry adds no duplicates.
	maxFinishedProducers = 1024
)

// Request is one call of a client. Without messages, it reads the position of its producer.
type Request struct {
	PipelineID      ident.PipelineID
	Pipeline, Stage string
	Producer        string
	// FirstSequence numbers Messages[0] among all messages of the producer in this spool, from 1.
	FirstSequence uint64
	// PreviousHash may be nil. Only the producer's latest request can then be repeated.
	PreviousHash *uint64
	// MinSpooledCount is the number of the producer's messages that the client knows to have been spooled.
	MinSpooledCount uint64
	// MinSpooledPipelineID, if not 0, is the pipeline for which those were spooled.
	MinSpooledPipelineID ident.PipelineID
	// Messages must not be modified afterwards.
	Messages []gateway.Message
	// IsFinal declares that the producer will never spool again.
	IsFinal bool
	// MayRepeat declares that each run of the producer starts with its first message, and skips those that the spool counts.
	MayRepeat bool
	// IsAppending declares that the run continues after the spool's count, and that later runs may use the producer's name.
	IsAppending bool
	// IsBound means that an earlier request of the same run has selected the pipeline.
	IsBound bool
	// IsAnonymous means that this node has drawn the name, so that no other request has it.
	IsAnonymous bool
	// RunID, if not 0, identifies the run of the producer. See runTable.
	RunID uint64
	// Claim may be nil.
	Claim *proxypb.ProducerClaim
}

// Position describes the messages of one producer in a spool.
type Position struct {
	// SpooledCount messages have been fsynced on this node. Hash is their running hash.
	SpooledCount, Hash uint64
	// AcknowledgedCount of them have been fsynced on three nodes or, for a per-node stage, all outputs that derive from them.
	AcknowledgedCount uint64
}

// Append adds those messages of request that the spool of its stage does not have yet. If it refuses the request, it adds
// none. done runs when the position that it reports is durable.
func (s *Service) Append(request Request, done func(Position, error)) {
	position, err := s.appendMessages(request)
	commit := s.commitBatches
	if err != nil || len(request.Messages) == 0 {
		commit = s.env.Store.Sync
	}
	commit(func() { done(position, err) })
}

// commitBatches is Sync with a second commit, because at a start damage to the last commit looks like a torn write.
func (s *Service) commitBatches(done func()) {
	s.env.Store.Sync(func() {
		s.env.Store.Put(nameStream(0, commitMarkerStream), 0, []byte{0})
		s.env.Store.Sync(done)
	})
}

func (s *Service) checkSpooledCount(request Request, spooledCount uint64) error {
	if request.MinSpooledCount <= spooledCount {
		return nil
	}
	const format = "producer %q had spooled %d messages on node %s, whose disk now has only the first %d: it was lost, damaged or " +
		"rolled back; the others are lost unless they were uploaded before"
	arguments := []any{request.Producer, request.MinSpooledCount, s.env.Self.Name, spooledCount}
	s.reportLoss("client", request.getTarget(), format, arguments...)
	return errcode.New(errcode.SpoolLost, format, arguments...)
}

func (r Request) getTarget() *spoolpb.Target {
	return &spoolpb.Target{PipelineId: uint64(r.PipelineID), Pipeline: r.Pipeline, Stage: r.Stage}
}

func (s *Service) appendMessages(request Request) (_ Position, err error) {
	var producer *spoolpb.Producer
	open := s.findOpenSpool(request.PipelineID, request.Stage)
	if open != nil {
		producer = open.producers[request.Producer]
	}
	tokenID, err := s.selectToken(request)
	if err != nil {
		return Position{}, err
	}
	mayBeRetry, err := s.runs.checkRequest(request, producer != nil)
	if err != nil {
		return Position{}, err
	}
	s.recordProducerCall(request)
	if producer != nil {
		if s.isCountOfEarlierPipeline(request) {
			request.MinSpooledCount = 0
		}
		err = open.checkLostMessages(request, producer)
	} else if request.MinSpooledCount > 0 {
		producer, err = s.continueEarlierProducer(request)
	}
	if err == nil {
		err = s.checkSpooledCount(request, producer.GetPosition().GetSequence())
	}
	if err != nil {
		return Position{}, err
	}
	isRepeating := request.MayRepeat
	request.MayRepeat = isRepeating || mayBeRetry
	batches, err := s.buildBatches(request, producer)
	if err == nil && len(batches) > 0 {
		err = s.checkFeed(request)
	}
	if err == nil && len(batches) > 0 && batches[0].PayloadId == 0 { // A staging has reserved its space.
		err = s.checkSpace(batches)
	}
	if err != nil {
		return Position{}, err
	}
	for _, batch := range batches {
		s.usage.SpooledCount += uint64(len(batch.Messages))
	}
	if len(batches) > 0 {
		producer = s.ensureOpenSpool(request).appendBatches(batches, isRepeating)
	}
	if producer != nil && producer.TokenId != tokenID {
		producer.TokenId = tokenID
		s.ensureOpenSpool(request).writeProducer(producer)
	}
	if request.IsFinal && producer != nil {
		s.ensureOpenSpool(request).finishProducer(producer)
	}
	return Position{producer.GetPosition().GetSequence(), producer.GetPosition().GetHash(), producer.GetAcknowledgedCount() - producer.GetPendingCount()}, nil
}

func (s *Service) ensureOpenSpool(request Request) *spool {
	open := s.findOpenSpool(request.PipelineID, request.Stage)
	if open == nil {
		open = s.addSpool(s.env.Random.Uint64()>>idShift, &spoolpb.State{
			FormatVersion: formatVersion, Target: request.getTarget(), FirstDiscardableBatch: new(uint64(0)),
		})
		open.writeState()
		s.markAlarm.FireWithin(spoolMarkInterval)
		s.reportAlarm.FireWithin(0)
		s.updateOutputHolds()
	}
	return open
}

// buildBatches returns the messages of request that follow those of producer, which may be nil.
func (s *Service) buildBatches(request Request, producer *spoolpb.Producer) (batches []*spoolpb.Batch, err error) {
	if len(request.Messages) == 0 {
		return nil, nil
	}
	for _, message := range request.Messages {
		if err := gateway.CheckMetadataSupport(s.control.State(), message); err != nil {
			return nil, err
		}
	}
	start, err := findRequestStart(request, producer)
	if err != nil {
		return nil, err
	}
	stored, current := decodePosition(producer.GetPosition()), start
	if request.Messages[0].Staged.Size > 0 {
		return s.buildStagedBatch(request, start, stored)
	}
	repeatedCount := min(stored.sequence-start.sequence, uint64(len(request.Messages)))
	for _, message := range request.Messages[:repeatedCount] {
		current = current.addMessage(message.Key, message.Payload)
	}
	if current != stored {
		return nil, s.newMismatchError(request, current, stored)
	}

	added := make([]*proxypb.Message, len(request.Messages)-int(repeatedCount))
	for index, message := range request.Messages[repeatedCount:] {
		added[index] = encodeMessage(message)
	}
	batches = s.splitIntoBatches(request.getTarget(), added)
	for _, batch := range batches {
		for _, message := range batch.Messages {
			current = current.addMessage(string(message.Key), message.Payload)
		}
		request.labelBatch(batch, start, current)
	}
	return batches, nil
}

func encodeMessage(message gateway.Message) *proxypb.Message {
	return &proxypb.Message{Key: []byte(message.Key), Payload: message.Payload, Metadata: message.Metadata, AgeMs: message.AgeMilliseconds}
}

// labelBatch names the producer of a batch that ends at end. The request follows start.
func (r Request) labelBatch(batch *spoolpb.Batch, start, end position) {
	batch.Producer = &spoolpb.Producer{Name: r.Producer, RequestStart: start.encode(), Position: end.encode()}
	batch.MayRepeat, batch.IsAppending = r.MayRepeat, r.IsAppending
}

func (s *Service) newMismatchError(request Request, repeated, stored position) error {
	return errcode.New(errcode.ProducerMismatch, "messages 1 to %d of producer %q differ from the %d that node %s has spooled",
		repeated.sequence, request.Producer, stored.sequence, s.env.Self.Name)
}

// splitIntoBatches returns batches without a producer.
func (s *Service) splitIntoBatches(target *spoolpb.Target, messages []*proxypb.Message) (batches []*spoolpb.Batch) {
	baseWeight, clockMilliseconds := s.selectBaseWeight(target), s.startAging(target)
	for len(messages) > 0 {
		count, batchWeight := 1, measureWeight(messages[0], baseWeight)
		for ; count < len(messages) && batchWeight+measureWeight(messages[count], baseWeight) <= maxBatchWeightBytes; count++ {
			batchWeight += measureWeight(messages[count], baseWeight)
		}
		batches = append(batches, &spoolpb.Batch{
			Target: target, Incarnation: s.env.Self.Incarnation, UnixMilliseconds: s.env.Clock.WallTime().UnixMilli(), Messages: messages[:count:count],
			ClockMs: clockMilliseconds,
		})
		messages = messages[count:]
	}
	return batches
}

func findRequestStart(request Request, producer *spoolpb.Producer) (position, error) {
	stored, sequence := decodePosition(producer.GetPosition()), request.FirstSequence-1
	switch {
	case sequence == 0:
		return position{}, nil
	case sequence <= stored.sequence && request.PreviousHash != nil:
		return position{sequence, *request.PreviousHash}, nil
	case sequence == stored.sequence:
		return stored, nil
	case sequence == producer.GetRequestStart().GetSequence():
		return decodePosition(producer.RequestStart), nil
	}
	return position{}, errcode.New(errcode.ProducerMismatch, "producer %q has %d messages spooled, so first_sequence %d cannot be "+
		"verified; expected %d", request.Producer, stored.sequence, request.FirstSequence, stored.sequence+1)
}

func (s *Service) selectBaseWeight(target *spoolpb.Target) int {
	if strings.HasSuffix(target.Stage, outputSuffix) || s.findFeed(target) != nil {
		return perNodeWeightBytes
	}
	return messageWeightBytes
}

func measureWeight(message *proxypb.Message, baseWeight int) int64 {
	return int64(len(message.Key) + len(message.Metadata) + len(message.Payload) + int(message.StagedBytes) + baseWeight)
}

// checkSpace leaves the end of the disk to the working sets of logs, and to the steps that upload the largest message.
// Backlogs stop earlier than the spool.
func (s *Service) checkSpace(batches []*spoolpb.Batch) (err error) {
	disk, largestBytes := flowcontrol.MeasureDisk(s.env.Store), s.maxBatchBytes
	var requiredBytes int64
	var messageCount uint64
	for _, batch := range batches {
		batchBytes := int64(newBatchInfo(0, batch).bytes)
		requiredBytes, largestBytes = requiredBytes+batchBytes, max(largestBytes, batchBytes)
		messageCount += uint64(len(batch.Messages))
	}
	if s.usage.UsedBytes == 0 && len(batches) == 1 {
		largestBytes = 0 // Waiting would not help this message, and its task may use other disks.
	}
	switch usedBytes, diskBytes := s.usage.UsedBytes+s.stagedBytes, disk.CountSpoolBytes(largestBytes)-s.stagedBytes; {
	case usedBytes+requiredBytes > s.usage.LimitBytes:
		err = errcode.New(errcode.SpoolFull, "the spools of node %s hold %d bytes, and %d more exceed its --spool-limit of %d",
			s.env.Self.Name, usedBytes, requiredBytes, s.usage.LimitBytes)
	case requiredBytes > diskBytes:
		err = errcode.New(errcode.SpoolFull, "the disk of node %s has %d bytes available for spools, and %d are required",
			s.env.Self.Name, max(0, diskBytes), requiredBytes)
	default:
		return nil
	}
	s.usage.RefusedCount += messageCount
	return err
}

// appendBatches returns the producer of batches.
func (s *spool) appendBatches(batches []*spoolpb.Batch, isRepeating bool) *spoolpb.Producer {
	producer := s.advanceProducer(batches[len(batches)-1].Producer)
	uncertainSequence := producer.UncertainSequence
	if isRepeating {
		s.holdUncertainRepetition(producer, batches[0])
	}
	for _, batch := range batches {
		s.writeBatch(s.nextBatch, batch)
	}
	if producer.UncertainSequence != uncertainSequence {
		s.writeProducer(producer)
	}
	s.control.DiskMarks().NoteWrite()
	s.uploader.syncBatches()
	return producer
}

// advanceProducer applies the position in a batch, unless the producer has a later one.
func (s *spool) advanceProducer(latest *spoolpb.Producer) *spoolpb.Producer {
	producer := s.producers[latest.Name]
	if producer == nil {
		producer = &spoolpb.Producer{Name: latest.Name}
		s.addProducer(producer)
	}
	if latest.Position.Sequence > producer.Position.GetSequence() {
		producer.Position, producer.RequestStart, producer.IsFinished = latest.Position, latest.RequestStart, false
		producer.LastOutput = latest.LastOutput
	}
	return producer
}

func (s *spool) finishProducer(producer *spoolpb.Producer) {
	if producer.IsFinished {
		return
	}
	producer.IsFinished = true
	s.writeProducer(producer)
	if s.finishedProducers = append(s.finishedProducers, producer.Name); len(s.finishedProducers) > maxFinishedProducers {
		if oldest := s.finishedProducers[0]; s.producers[oldest].GetIsFinished() {
			s.deleteProducer(oldest)
			s.runs.endRun(hashProducerPath(s.state.Target.GetPipeline(), s.state.Target.GetStage(), oldest))
		}
		s.finishedProducers = s.finishedProducers[1:]
	}
}
