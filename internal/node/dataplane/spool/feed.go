package spool

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// indexBits divides a position in a spool into the number of a batch, and an index in that batch.
const indexBits = 8

func splitPosition(position uint64) (batchNumber uint64, index int) {
	return position >> indexBits, int(position % (1 << indexBits))
}

// roundUpToBatch returns the number of the first batch that has no message before position.
func roundUpToBatch(position uint64) uint64 { return (position + 1<<indexBits - 1) >> indexBits }

// Feed connects one per-node task to the spools of its node. It provides the task's input, takes its outputs (outputs.go), and
// tells when those are on three nodes (acknowledgements.go).
//
// The task's log and the spools share a store, whose writes become durable in order. A step is logged first, then its
// outputs are spooled, and then its input is trimmed, so a restart can complete whatever a crash has interrupted.
type Feed struct {
	service *Service
	target  *spoolpb.Target
	// OnChange runs when the task may have new input, or space for outputs.
	OnChange func()
	// Refusal, if not nil, is the error of each new message of a client.
	Refusal error
	// ExplainStall returns why the task takes no input, or "".
	ExplainStall func() string
	// MayHoldMessages reports whether the task can emit anything for events that precede its input.
	MayHoldMessages func() bool
	// HasPendingStep reports whether a step runs, or has not committed.
	HasPendingStep func() bool
	// OnUncertainRelease runs when an operator releases outputs of the task's pipeline that had IsUncertain.
	OnUncertainRelease func()

	// logged is nil unless the task runs. readers then has the spools of which it has read any batch.
	logged  *steplog.State
	readers []*reader
	// queue holds the messages that were read and are not logged. The running instance has been given takenCount of them.
	queue      []*steplogpb.Published
	takenCount int

	acknowledger
}

// reader is the progress of a task in one spool. The task knows that spool as the producer name.
type reader struct {
	spool *spool
	name  string
	// position and sequence are those after the last message that was read.
	position, sequence uint64
	// committedPosition follows the last message whose step has committed.
	committedPosition uint64
	loader            payloadLoader
}

// OpenFeed makes this node accept messages for a per-node stage.
func (s *Service) OpenFeed(pipelineID ident.PipelineID, pipeline, stage string, onChange func()) *Feed {
	f := &Feed{service: s, target: &spoolpb.Target{PipelineId: uint64(pipelineID), Pipeline: pipeline, Stage: stage}, OnChange: onChange}
	f.barrierAlarm = platform.NewAlarm(s.env.Clock, f.startBarrier)
	s.feeds = append(s.feeds, f)
	s.reportAlarm.FireWithin(0)
	f.scheduleBarrier() // An earlier run may have processed messages.
	return f
}

// Close leaves the spools unchanged.
func (f *Feed) Close() {
	f.Stop()
	f.barrierAlarm.Stop()
	f.barriers = nil
	f.service.feeds = slices.DeleteFunc(slices.Clone(f.service.feeds), func(other *Feed) bool { return other == f })
}

// Start provides the messages that follow those in logged. The outputs of all its steps must be spooled.
func (f *Feed) Start(logged *steplog.State) {
	f.logged = logged
	for _, input := range f.listInputs() {
		f.getReader(input)
	}
	f.TrimInput()
}

// Stop follows the end of the task's run, and drops its callbacks.
func (f *Feed) Stop() {
	f.logged, f.readers, f.queue, f.takenCount = nil, nil, nil, 0
	f.dropCallbacks()
}

func findPerNodeStage(pipeline *controlstate.Pipeline, name string) (stageIndex int, found bool) {
	stageIndex, found = spec.FindStage(pipeline.Spec, name)
	return stageIndex, found && spec.IsPerNode(pipeline.Spec.Stages[stageIndex])
}

func (s *spool) isPerNodeInput() bool {
	target := s.state.Target
	pipeline, found := s.control.State().Pipeline(ident.PipelineID(target.GetPipelineId()))
	if found {
		_, found = findPerNodeStage(pipeline, target.GetStage())
	}
	return found
}

func isSameTarget(first, second *spoolpb.Target) bool {
	return first.GetPipelineId() == second.GetPipelineId() && first.GetStage() == second.GetStage()
}

func (s *Service) findFeed(target *spoolpb.Target) *Feed {
	if index := slices.IndexFunc(s.feeds, func(f *Feed) bool { return isSameTarget(f.target, target) }); index >= 0 {
		return s.feeds[index]
	}
	return nil
}

// checkFeed refuses new messages for a per-node stage whose task would not process them.
func (s *Service) checkFeed(request Request) error {
	if feed := s.findFeed(request.getTarget()); feed != nil {
		return feed.Refusal
	}
	return nil
}

func (s *spool) describeProcessing() (state, cause string) {
	if feed := s.findFeed(s.state.Target); feed != nil && feed.ExplainStall() != "" {
		return StateWaiting, feed.ExplainStall()
	}
	return StateProcessing, ""
}

// listInputs returns the open spool of the stage, and the released ones.
func (f *Feed) listInputs() []*spool {
	return slices.DeleteFunc(platform.ListSortedValues(f.service.spools), func(other *spool) bool {
		return !isSameTarget(other.state.Target, f.target) || other.state.HoldCause != ""
	})
}

// CountBacklog returns the number of messages whose steps have not committed.
func (f *Feed) CountBacklog() (count uint64) {
	for _, input := range f.listInputs() {
		count += uint64(input.messageCount)
		if number, index := splitPosition(input.state.ProcessedPosition); len(input.batches) > 0 && input.batches[0].number == number {
			count -= uint64(min(index, int(input.batches[0].messageCount)-1))
		}
	}
	return count
}

// getReaderName returns the producer name under which a per-node task knows the spool.
func (s *spool) getReaderName() string {
	return ident.SpoolProducerPrefix + s.env.Self.Name + ident.SpoolIDSeparator + formatID(s.id)
}

func (f *Feed) getReader(input *spool) *reader {
	if index := slices.IndexFunc(f.readers, func(r *reader) bool { return r.spool == input }); index >= 0 {
		return f.readers[index]
	}
	added := &reader{spool: input, name: input.getReaderName()}
	last := f.logged.Producer(added.name)
	added.position, added.sequence = input.state.ProcessedPosition, last.GetSequence()
	// A spool that has lost its last batches gives their numbers to others.
	if number, _ := splitPosition(last.GetSpoolPosition()); last.GetSpoolPosition() > added.position {
		if _, found := input.searchBatch(number); found {
			if batch := input.readBatch(number); batch == nil || batch.Incarnation == last.Incarnation {
				added.position = last.SpoolPosition
			}
		}
	}
	added.committedPosition, f.readers = added.position, append(f.readers, added)
	input.uploader.firstDiscardableBatch = roundUpToBatch(added.position)
	if input.state.FirstDiscardableBatch != nil {
		input.state.FirstDiscardableBatch = nil
		input.writeState()
	}
	return added
}

// TakeMessage returns the next message for the instance, or nil. The message stays queued until MarkLogged.
func (f *Feed) TakeMessage() *steplogpb.Published {
	if f.takenCount == len(f.queue) && !slices.ContainsFunc(f.listInputs(), f.readNextBatch) {
		return nil
	}
	f.takenCount++
	return f.queue[f.takenCount-1]
}

// readNextBatch reports whether it has queued a message of input. A task must not have one that a power loss can remove.
func (f *Feed) readNextBatch(input *spool) bool {
	r := f.getReader(input)
	number, firstIndex := splitPosition(r.position)
	batchIndex, found := input.searchBatch(number)
	if found && input.batches[batchIndex].endsBefore(firstIndex) {
		batchIndex, found = batchIndex+1, false
	}
	if batchIndex == len(input.batches) || input.batches[batchIndex].number >= input.uploader.durableBatchEnd {
		return false
	}
	if number = input.batches[batchIndex].number; !found {
		firstIndex = 0
	}
	batch, isLoaded := input.loadBatch(number, &r.loader)
	if batch == nil {
		if isLoaded && batchIndex == 0 { // Otherwise the trim of the earlier batches causes another call.
			input.reportDamage(input.batches[0])
			input.trimBatches(1)
		}
		return false
	}
	input.uploader.firstDiscardableBatch = number + 1
	messages, sender := batch.Messages[firstIndex:], findSender(batch.Producer.Name)
	published, producers := make([]steplogpb.Published, len(messages)), make([]steplogpb.Producer, len(messages))
	for index, message := range messages {
		r.position, r.sequence = number<<indexBits+uint64(firstIndex+index+1), r.sequence+1
		// The run that spooled the message is a part of its id, which is therefore new after a rollback.
		producers[index] = steplogpb.Producer{Name: r.name, Sequence: r.sequence, Incarnation: batch.Incarnation, SpoolPosition: r.position}
		published[index] = steplogpb.Published{Producer: &producers[index], Key: message.Key, Payload: message.Payload, Stage: sender, Metadata: message.Metadata}
		if batch.ClockMs != 0 {
			published[index].Metadata = metadata.AddOrigin(message.Metadata, input.env.Clock.Now()-time.Duration(input.measureAge(batch, message))*time.Millisecond)
		}
		f.queue = append(f.queue, &published[index])
	}
	return true
}

// HasPendingMessage reports whether any per-node stage of the pipeline has a backlog on this node.
func (f *Feed) HasPendingMessage(string) bool {
	return slices.ContainsFunc(f.service.feeds, func(other *Feed) bool {
		return other.target.PipelineId == f.target.PipelineId && other.CountBacklog() > 0
	})
}

// Rewind returns the messages that a failed instance had taken.
func (f *Feed) Rewind() { f.takenCount = 0 }

// MarkLogged removes the oldest message, whose step is the last record of the log.
func (f *Feed) MarkLogged() { f.queue[0], f.queue, f.takenCount = nil, f.queue[1:], f.takenCount-1 }

// MarkCommitted follows the commit of the step whose input has producer.
func (f *Feed) MarkCommitted(producer *steplogpb.Producer) {
	for _, r := range f.readers {
		if r.name == producer.GetName() {
			r.committedPosition = producer.SpoolPosition
		}
	}
}

// TrimInput deletes the messages whose steps have committed. Their outputs must be spooled.
func (f *Feed) TrimInput() {
	for _, r := range f.readers {
		if r.spool.uploader.isActive() && r.committedPosition > r.spool.state.ProcessedPosition {
			r.spool.trimProcessed(r.committedPosition)
			f.scheduleBarrier()
		}
	}
	f.readers = slices.DeleteFunc(f.readers, func(r *reader) bool { return f.service.spools[r.spool.id] != r.spool })
}

func (s *spool) trimProcessed(position uint64) {
	s.state.ProcessedPosition = position
	number, index := splitPosition(position)
	count, found := s.searchBatch(number)
	if found && s.batches[count].endsBefore(index) {
		count++
	}
	if count == 0 {
		s.writeState()
		return
	}
	var counted []*spoolpb.Producer
	for _, batch := range s.batches[:count] {
		if producer := batch.producer; producer != nil && s.producers[producer.Name] == producer && batch.number >= producer.CountedBatchEnd {
			producer.AcknowledgedCount, producer.CountedBatchEnd = producer.AcknowledgedCount+uint64(batch.messageCount), batch.number+1
			producer.PendingCount += uint64(batch.messageCount)
			counted = append(counted, producer)
		}
	}
	for _, producer := range slices.Compact(counted) {
		s.writeProducer(producer)
	}
	if s.trimBatches(count); s.state.IsClosed {
		s.uploader.retryNow() // It removes a released spool that is empty.
	}
}

// scheduleProgress follows any change of a spool's batches.
func (s *Service) scheduleProgress() {
	if len(s.feeds) > 0 {
		s.progressAlarm.FireWithin(0)
	}
}

func (s *Service) announceProgress() {
	for _, changed := range platform.ListSortedValues(s.spools) {
		changed.notifyWaiters()
	}
	for _, feed := range s.feeds {
		feed.resumeBarriers()
		feed.OnChange()
	}
}
