package spool

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
)

const (
	// maxLocalConsumers bounds the cursors of one spool, which each of its state records repeats.
	maxLocalConsumers = 64
	// maxReadBytes bounds the batches that one event reads for a local consumer.
	maxReadBytes = 4 << 20
)

// LocalConsumer names a reader of the outputs that the task of a per-node stage has spooled on this node for their upload.
type LocalConsumer struct {
	PipelineID      ident.PipelineID
	Pipeline, Stage string
	Name            string
	IsDeadLetters   bool
}

// LocalResult is such an output. It is provisional, because only this node may have it.
type LocalResult struct {
	ID, Key string
	Payload []byte
	// Metadata is an encoding of package metadata.
	Metadata []byte
	// PayloadBytes, if not 0, is the size of the whole payload, of which Payload is a range.
	PayloadBytes uint32
}

// localRead is a call of FetchLocal.
type localRead struct {
	consumer LocalConsumer
	position uint64
	maxCount int
	// rangeOffset, if not nil, selects a range of a payload that has its own stream.
	rangeOffset *uint32
	// mayWait means that done needs a result or an error. hasReachedEnd means that position follows all durable batches.
	mayWait, hasReachedEnd bool
	done                   func([]LocalResult, error)
	loader                 payloadLoader
}

func (c LocalConsumer) getRequest() Request {
	return Request{PipelineID: c.PipelineID, Pipeline: c.Pipeline, Stage: c.Stage + outputSuffix}
}

func (s *spool) findCursor(consumer LocalConsumer) *spoolpb.Cursor {
	for _, cursor := range s.state.Cursors {
		if cursor.Consumer == consumer.Name && cursor.IsDeadLetters == consumer.IsDeadLetters {
			return cursor
		}
	}
	return nil
}

// findLocalCursor returns NOT_FOUND for a consumer that has not fetched, or was deleted.
func (s *Service) findLocalCursor(consumer LocalConsumer) (*spool, *spoolpb.Cursor, error) {
	if open := s.findOpenSpool(consumer.PipelineID, consumer.getRequest().Stage); open != nil && open.findCursor(consumer) != nil {
		return open, open.findCursor(consumer), nil
	}
	return nil, nil, errcode.New(errcode.NotFound, "stage %q has no local consumer %q on node %s", consumer.Stage, consumer.Name, s.env.Self.Name)
}

// HasLocalCursor reports whether the consumer has fetched, and was not deleted.
func (s *Service) HasLocalCursor(consumer LocalConsumer) bool {
	_, _, err := s.findLocalCursor(consumer)
	return err == nil
}

// OpenLocalConsumer creates the consumer's cursor, unless it exists, at the oldest output that the node still has. done runs
// when that is durable.
func (s *Service) OpenLocalConsumer(consumer LocalConsumer, done func(error)) {
	err := s.createCursor(consumer)
	s.env.Store.Sync(func() { done(err) })
}

func (s *Service) createCursor(consumer LocalConsumer) error {
	request := consumer.getRequest()
	if s.findOpenSpool(request.PipelineID, request.Stage) == nil {
		if err := s.checkFeed(Request{PipelineID: consumer.PipelineID, Stage: consumer.Stage}); err != nil {
			return err
		}
	}
	switch open := s.ensureOpenSpool(request); {
	case open.findCursor(consumer) != nil:
	case len(open.state.Cursors) >= maxLocalConsumers:
		return errcode.New(errcode.Conflict, "stage %q has %d local consumers on node %s, which is the limit; remove one with `furrow consumer delete --local`",
			consumer.Stage, maxLocalConsumers, s.env.Self.Name)
	default:
		cursor := &spoolpb.Cursor{Consumer: consumer.Name, IsDeadLetters: consumer.IsDeadLetters, Position: open.findFirstStoredBatch() << indexBits}
		open.state.Cursors = append(open.state.Cursors, cursor)
		open.writeState()
	}
	return nil
}

// FetchLocal passes done up to maxCount results. They follow both the cursor and the result afterID, which may be "". If mayWait,
// it waits until there is one. Unless rangeOffset is nil, a large result is the only one, and has a range of its payload.
func (s *Service) FetchLocal(consumer LocalConsumer, afterID string, maxCount int, rangeOffset *uint32, mayWait bool, done func([]LocalResult, error)) (cancel func()) {
	read := &localRead{consumer: consumer, maxCount: maxCount, rangeOffset: rangeOffset, mayWait: mayWait, done: done}
	open, cursor, err := s.findLocalCursor(consumer)
	if err == nil && afterID != "" {
		read.position, err = open.parseResultID(afterID, cursor)
	}
	if err != nil {
		return s.env.Clock.AfterFunc(0, func() { done(nil, err) }).Stop
	}
	open.reads = append(open.reads, read)
	s.progressAlarm.FireWithin(0)
	return func() {
		open.reads = slices.DeleteFunc(open.reads, func(other *localRead) bool { return other == read })
	}
}

// AcknowledgeLocal moves the cursor past the result with that id. done runs when that is durable.
func (s *Service) AcknowledgeLocal(consumer LocalConsumer, id string, done func(error)) {
	open, cursor, err := s.findLocalCursor(consumer)
	if err == nil {
		var position uint64
		if position, err = open.parseResultID(id, cursor); err == nil {
			open.advanceCursor(cursor, position)
		}
	}
	s.env.Store.Sync(func() { done(err) })
}

// DeleteLocalConsumer frees the outputs that only the consumer retains. done runs when that is durable.
func (s *Service) DeleteLocalConsumer(consumer LocalConsumer, done func(error)) {
	if open, cursor, err := s.findLocalCursor(consumer); err == nil {
		open.state.Cursors = slices.DeleteFunc(open.state.Cursors, func(other *spoolpb.Cursor) bool { return other == cursor })
		open.writeState()
		open.releaseRetainedBatches()
		s.progressAlarm.FireWithin(0)
	}
	s.env.Store.Sync(func() { done(nil) })
}

func (s *spool) advanceCursor(cursor *spoolpb.Cursor, position uint64) {
	if position > cursor.Position {
		cursor.Position = position
		s.writeState()
		s.releaseRetainedBatches()
	}
}

// formatIDPrefix returns the id of a result without its position. It includes the run that spooled the output, so that a
// rolled-back disk gives no id to another one.
func (s *spool) formatIDPrefix(incarnation uint64) string {
	return fmt.Sprintf("local/%s/%s/%x/", s.env.Self.Name, formatID(s.id), incarnation)
}

// parseResultID returns the position after a result.
func (s *spool) parseResultID(id string, cursor *spoolpb.Cursor) (uint64, error) {
	prefix, suffix := path.Split(id)
	position, err := strconv.ParseUint(suffix, 10, 64)
	if number, count := splitPosition(position); err == nil && count > 0 {
		switch batch := s.readBatch(number); {
		case batch == nil && position <= cursor.Position && strings.HasPrefix(prefix, strings.TrimSuffix(s.formatIDPrefix(0), "0/")):
			return position, nil
		case batch == nil || prefix != s.formatIDPrefix(batch.Incarnation):
		case count == len(batch.Messages):
			return (number + 1) << indexBits, nil
		case count < len(batch.Messages):
			return position, nil
		}
	}
	return 0, errcode.New(errcode.Conflict, "result %.200q is not among the outputs of this stage on node %s, whose disk may have been rolled back or replaced; "+
		"start the consumer again to read from its cursor", id, s.env.Self.Name)
}

func (s *spool) answerReads() {
	for _, read := range slices.Clone(s.reads) {
		var results []LocalResult
		_, cursor, err := s.findLocalCursor(read.consumer)
		if err == nil {
			results, err = s.readResults(read, cursor)
		}
		if err != nil || len(results) > 0 || read.hasReachedEnd && !read.mayWait {
			s.reads = slices.DeleteFunc(s.reads, func(other *localRead) bool { return other == read })
			read.done(results, err)
		}
	}
}

// readResults advances read. If it finds no result, the cursor follows, because nothing else could acknowledge what it has skipped.
// A damaged batch fails the read that would start with it.
func (s *spool) readResults(read *localRead, cursor *spoolpb.Cursor) (results []LocalResult, err error) {
	isAtCursor := read.position <= cursor.Position
	read.position = max(read.position, cursor.Position)
	for byteCount := 0; len(results) < read.maxCount && err == nil; {
		next, found := s.findStoredBatch(read.position >> indexBits)
		if read.hasReachedEnd = !found || next.number >= max(s.state.FirstBatch, s.uploader.durableBatchEnd); read.hasReachedEnd {
			break
		} else if byteCount >= maxReadBytes {
			s.progressAlarm.FireWithin(0)
			break
		}
		if next.payloadID != 0 && len(results) > 0 {
			break
		}
		batch, isLoaded := s.loadBatchForRead(next, read)
		if !isLoaded || batch == nil && len(results) > 0 {
			break
		} else if batch == nil {
			err = errcode.New(errcode.Conflict, "outputs that the local consumer %q has not read are damaged on the disk of node %s; "+
				"start the consumer again to read the later ones", cursor.Consumer, s.env.Self.Name)
		}
		start, prefix := next.number<<indexBits, s.formatIDPrefix(batch.GetIncarnation())
		for index, message := range batch.GetMessages() {
			position := start + uint64(index)
			if position >= read.position && len(results) < read.maxCount && isDeadLetter(message) == read.consumer.IsDeadLetters {
				results = append(results, LocalResult{ID: prefix + strconv.FormatUint(position+1, 10), Key: string(message.Key), Payload: message.Payload, Metadata: message.Metadata})
				if next.payloadID != 0 && read.rangeOffset != nil {
					results[0].PayloadBytes, read.maxCount = message.StagedBytes, 1
				}
			}
		}
		read.position, byteCount = start+1<<indexBits, byteCount+int(next.bytes)
	}
	if len(results) == 0 && isAtCursor {
		s.advanceCursor(cursor, read.position)
	}
	return results, err
}

func (s *spool) loadBatchForRead(next batchInfo, read *localRead) (batch *spoolpb.Batch, isLoaded bool) {
	if next.payloadID == 0 || read.rangeOffset == nil {
		return s.loadBatch(next.number, &read.loader)
	}
	return s.readBatchRange(next.number, *read.rangeOffset), true
}

// findStoredBatch returns the first retained or pending batch whose number is at least number.
func (s *spool) findStoredBatch(number uint64) (_ batchInfo, found bool) {
	for _, batches := range [][]batchInfo{s.retained, s.batches} {
		if index, _ := searchBatches(batches, number); index < len(batches) {
			return batches[index], true
		}
	}
	return batchInfo{}, false
}

// findFirstStoredBatch returns the first batch that the upload or a local consumer needs.
func (s *spool) findFirstStoredBatch() uint64 {
	first := s.state.FirstBatch
	for _, cursor := range s.state.Cursors {
		first = min(first, cursor.Position>>indexBits)
	}
	return first
}

// findFirstUnusedBatch returns the first number after the positions in the spool's state.
func (s *spool) findFirstUnusedBatch() uint64 {
	position := s.state.ProcessedPosition
	for _, cursor := range s.state.Cursors {
		position = max(position, cursor.Position)
	}
	return roundUpToBatch(position)
}

func (s *spool) retainBatches(batches ...batchInfo) {
	if len(s.state.Cursors) > 0 {
		s.retained = append(s.retained, batches...)
		s.countBytes(1, batches...)
	}
}

func isDeadLetter(message *proxypb.Message) bool {
	return message.Destination == ident.DeadLetterDestination
}

// skipOtherOutputs moves each cursor past the retained batches that have nothing for it, because its consumer may not run.
func (s *spool) skipOtherOutputs() {
	for _, cursor := range s.state.Cursors {
		index, _ := searchBatches(s.retained, cursor.Position>>indexBits)
		for _, batch := range s.retained[index:] {
			if cursor.IsDeadLetters && !batch.isAllResults || !cursor.IsDeadLetters && !batch.isAllDeadLetters {
				break
			}
			cursor.Position = (batch.number + 1) << indexBits
		}
	}
}

// releaseRetainedBatches deletes the batches that nothing needs. It follows the write of the state that allows that.
func (s *spool) releaseRetainedBatches() {
	first := s.findFirstStoredBatch()
	count, _ := searchBatches(s.retained, first)
	s.countBytes(-1, s.retained[:count]...)
	s.retained = s.retained[count:]
	s.deleteBatches(0, first)
}

// describeRetention names the local consumer that retains the oldest uploaded outputs, or returns "".
func (s *spool) describeRetention() string {
	for _, cursor := range s.state.Cursors {
		if len(s.retained) > 0 && cursor.Position>>indexBits <= s.retained[0].number {
			flags := "--local --stage " + strings.TrimSuffix(s.state.Target.Stage, outputSuffix)
			if cursor.IsDeadLetters {
				flags += " --dead-letters"
			}
			return fmt.Sprintf("the local consumer %q has yet to acknowledge uploaded outputs; run it, or remove it with `furrow consumer delete %s`", cursor.Consumer, flags)
		}
	}
	return ""
}
