package spool

import (
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// Backlog describes a spool that has messages.
type Backlog struct {
	ID       uint64
	Pipeline ident.PipelineID
	Stage    string
	// IsOutput means that the spool has the outputs of the per-node task of Stage. Otherwise it has the stage's inputs.
	IsOutput bool
	// State and Cause are those of furrowv1.Spool.
	State, Cause string
	// CompletedCount counts the messages that have left the spool since the node started.
	MessageCount, CompletedCount uint64
	Bytes                        int64
	// IsDetached means that the upload waits for contact with the cluster.
	IsDetached bool
}

// ListBacklogs returns the spools that have messages, ordered by id.
func (s *Service) ListBacklogs() (backlogs []Backlog) {
	for _, listed := range platform.ListSortedValues(s.spools) {
		if len(listed.batches) == 0 {
			continue
		}
		target, processedCount := listed.state.Target, listed.countBefore(listed.state.ProcessedPosition)
		backlog := Backlog{
			ID: listed.id, Pipeline: ident.PipelineID(target.GetPipelineId()), Bytes: listed.bytes, IsDetached: !s.control.IsConnected() && !listed.isPerNodeInput(),
			MessageCount: uint64(listed.messageCount) - processedCount, CompletedCount: listed.trimmedCount + processedCount,
		}
		backlog.Stage, backlog.IsOutput = strings.CutSuffix(target.GetStage(), outputSuffix)
		backlog.State, backlog.Cause = listed.describeState()
		backlogs = append(backlogs, backlog)
	}
	return backlogs
}

// countBefore returns the number of stored messages that precede position.
func (s *spool) countBefore(position uint64) (count uint64) {
	number, index := splitPosition(position)
	batchIndex, found := s.searchBatch(number)
	for _, batch := range s.batches[:batchIndex] {
		count += uint64(batch.messageCount)
	}
	if found {
		count += uint64(min(index, int(s.batches[batchIndex].messageCount)))
	}
	return count
}

// CountUntaken returns the number of messages that TakeMessage has yet to return.
func (f *Feed) CountUntaken() uint64 {
	count := uint64(len(f.queue) - f.takenCount)
	for _, r := range f.readers {
		if r.spool.state.HoldCause == "" {
			count += uint64(r.spool.messageCount) - r.spool.countBefore(r.position)
		}
	}
	return count
}
