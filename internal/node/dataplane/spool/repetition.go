package spool

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// The tasks have no position (client_positions.go) for the messages of unnamed runs, for those from before protocol version 4, and
// for all but the latest clients. After a fault, this file holds every message that may repeat one of those.

// reportLostPositions reports a loss after which the positions of producers may be too low. A producer that repeats its
// input could then add duplicates, so its messages from firstBatch are held until the operator has discarded the report.
func (s *spool) reportLostPositions(kind string, firstBatch uint64, format string, arguments ...any) {
	if s.isPerNodeOutput() {
		s.reportLoss(kind, s.state.Target, format, arguments...)
		return
	}
	s.reportLoss(kind, s.state.Target, format+"; until this report is discarded, the messages of named producers without --append are held", arguments...)
	s.startRepetitionRange(firstBatch)
}

func (s *spool) startRepetitionRange(firstBatch uint64) {
	s.state.RepetitionRanges = append(
		slices.DeleteFunc(s.state.RepetitionRanges, func(r *spoolpb.BatchRange) bool { return r.End <= s.state.FirstBatch }),
		&spoolpb.BatchRange{Start: firstBatch, End: math.MaxUint64})
	s.writeState()
}

// markUncertainPositions lets repetitions be held after the report has been discarded. Any producer may have sent all
// uncertainCount messages that the tasks have beyond the trimmed batches or from released spools, also one that only their clientHashes identify.
func (s *spool) markUncertainPositions(uncertainCount uint64, clientHashes []uint32) {
	s.state.UncertainCount = max(s.state.UncertainCount, uncertainCount)
	s.state.UncertainClientHashes = steplog.MergeClientHashes(s.state.UncertainClientHashes, clientHashes)
	firstSequences := map[*spoolpb.Producer]uint64{}
	for _, batch := range slices.Backward(s.batches) {
		firstSequences[batch.producer] = batch.firstSequence
	}
	for _, producer := range platform.ListSortedValues(s.producers) {
		if !producer.IsFinished {
			trimmedCount := cmp.Or(firstSequences[producer], producer.Position.GetSequence()+1) - 1
			producer.UncertainSequence = max(producer.UncertainSequence, trimmedCount+uncertainCount)
			s.writeProducer(producer)
		}
	}
}

// holdUncertainRepetition precedes the write of first, which starts a request of producer.
func (s *spool) holdUncertainRepetition(producer *spoolpb.Producer, first *spoolpb.Batch) {
	previousSequence := first.Producer.Position.Sequence - uint64(len(first.Messages))
	isHeld := s.mayBeRepetition(s.nextBatch, first)
	if previousSequence == 0 && (isHeld || s.mayPrecedeDiskFault(producer.Name)) {
		producer.UncertainSequence = s.state.UncertainCount
	}
	if !isHeld && first.MayRepeat && previousSequence < producer.UncertainSequence {
		s.reportLostPositions("repetition", s.nextBatch, "producer %q may repeat input from before a fault of the disk of node %s, "+
			"until you release one of its held spools", producer.Name, s.env.Self.Name)
	}
}

// mayPrecedeDiskFault reports whether the tasks may have messages of a repeating producer that this disk does not know.
// They store no hashes of unnamed runs, but a repetition can have such a run's name only if that run existed.
func (s *spool) mayPrecedeDiskFault(name string) bool {
	return strings.HasPrefix(name, ident.UnnamedProducerPrefix) || slices.Contains(s.state.UncertainClientHashes, steplog.ShortenClientHash(hashClientName(name)))
}

// confirmPosition takes the release of held as proof that the last of its producers has reached new input.
func (s *spool) confirmPosition(held *spool) {
	last := held.readBatch(held.batches[len(held.batches)-1].number)
	if producer := s.producers[last.GetProducer().GetName()]; producer.GetUncertainSequence() != 0 {
		producer.UncertainSequence = 0
		s.writeProducer(producer)
	}
}

// mayBeRepetition reports whether a task may have received the messages of batch from a disk that this one has replaced.
func (s *spool) mayBeRepetition(number uint64, batch *spoolpb.Batch) bool {
	return batch.IsUncertain && !s.state.IsClosed || batch.MayRepeat && slices.ContainsFunc(s.state.RepetitionRanges, func(r *spoolpb.BatchRange) bool { return r.Start <= number && number < r.End })
}

// endRepetitionRanges lets all later messages for target be uploaded, unless it still has a report.
func (s *Service) endRepetitionRanges(target *spoolpb.Target) {
	open := s.findOpenSpool(ident.PipelineID(target.GetPipelineId()), target.GetStage())
	if open == nil || open.isPerNodeOutput() {
		return
	}
	for _, other := range s.spools {
		if state := other.state; state.HoldCause != "" && len(other.batches) == 0 &&
			state.Target.GetPipelineId() == target.PipelineId && state.Target.GetStage() == target.Stage {
			return
		}
	}
	open.closeRepetitionRanges()
}

func (s *spool) closeRepetitionRanges() {
	for _, ended := range s.state.RepetitionRanges {
		ended.End = min(ended.End, s.nextBatch)
	}
	s.writeState()
}
