package spool

import (
	"math"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// reportLostPositions reports a loss after which the positions of producers may be too low. A producer that repeats its
// input could then add duplicates, so its messages from firstBatch are held until the operator has discarded the report.
func (s *spool) reportLostPositions(kind string, firstBatch uint64, format string, arguments ...any) {
	s.reportLoss(kind, s.state.Target, format+"; until this report is discarded, the messages of named producers without --append are held", arguments...)
	s.state.RepetitionRanges = append(
		slices.DeleteFunc(s.state.RepetitionRanges, func(r *spoolpb.BatchRange) bool { return r.End <= s.state.FirstBatch }),
		&spoolpb.BatchRange{Start: firstBatch, End: math.MaxUint64})
	s.writeState()
}

// markUncertainPositions lets the producers that have yet to repeat their input be held after the report has been discarded.
func (s *spool) markUncertainPositions() {
	hasSpooled := map[*spoolpb.Producer]bool{}
	for _, batch := range s.batches {
		hasSpooled[batch.producer] = batch.number >= s.uploader.firstUnsentBatch
	}
	for _, producer := range platform.ListSortedValues(s.producers) {
		if !producer.IsFinished && !hasSpooled[producer] {
			producer.IsPositionUncertain = true
			s.writeProducer(producer)
		}
	}
}

// mayBeRepetition reports whether a task may have received the messages of batch from a disk that this one has replaced.
func (s *spool) mayBeRepetition(number uint64, batch *spoolpb.Batch) bool {
	return batch.MayRepeat && slices.ContainsFunc(s.state.RepetitionRanges, func(r *spoolpb.BatchRange) bool { return r.Start <= number && number < r.End })
}

// endRepetitionRanges lets all later messages for target be uploaded, unless it still has a report.
func (s *Service) endRepetitionRanges(target *spoolpb.Target) {
	open := s.findOpenSpool(ident.PipelineID(target.GetPipelineId()), target.GetStage())
	if open == nil {
		return
	}
	for _, other := range s.spools {
		if state := other.state; state.HoldCause != "" && len(other.batches) == 0 &&
			state.Target.GetPipelineId() == target.PipelineId && state.Target.GetStage() == target.Stage {
			return
		}
	}
	for _, ended := range open.state.RepetitionRanges {
		ended.End = min(ended.End, open.nextBatch)
	}
	open.writeState()
}
