package spool

import (
	"math"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
)

// reportLostPositions reports a loss after which the positions of producers may be too low. A producer that repeats its
// input could then add duplicates, so its unsent messages are held until the operator has discarded the report.
func (s *spool) reportLostPositions(kind, format string, arguments ...any) {
	s.reportLoss(kind, s.state.Target, format+"; until this report is discarded, the messages of named producers without --append are held", arguments...)
	s.state.RepetitionRanges = append(
		slices.DeleteFunc(s.state.RepetitionRanges, func(r *spoolpb.BatchRange) bool { return r.End <= s.state.FirstBatch }),
		&spoolpb.BatchRange{Start: s.uploader.firstUnsentBatch, End: math.MaxUint64})
	s.writeState()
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
