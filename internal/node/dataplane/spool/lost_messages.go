package spool

import (
	"cmp"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// markLost records that the batch in which producer has the message firstSequence is damaged. producer may be nil.
func (s *spool) markLost(producer *spoolpb.Producer, firstSequence uint64) {
	if producer != nil && firstSequence > producer.LostSequence && s.producers[producer.Name] == producer {
		producer.LostSequence, producer.IsLossAccepted = firstSequence, false
		s.writeProducer(producer)
	}
}

// reportDamage precedes the trim of a batch that cannot be read.
func (s *spool) reportDamage(damaged batchInfo) {
	s.reportLoss("damage", s.state.Target, "spooled messages were damaged on the disk of node %s, and the upload has skipped them", s.env.Self.Name)
	if s.markLost(damaged.producer, damaged.firstSequence); s.isPerNodeOutput() || len(s.senders) > 0 {
		s.markLostOutputs(s.state.Target)
	}
}

// markSequenceGaps finds the producers of the batches that were already unreadable at the start.
func (s *spool) markSequenceGaps() {
	ends, damagedCounts, damagedCount := map[*spoolpb.Producer]uint64{}, map[*spoolpb.Producer]int{}, 0
	checkContinuity := func(producer *spoolpb.Producer, nextSequence uint64) {
		if end := cmp.Or(ends[producer], producer.AcknowledgedCount); damagedCount > damagedCounts[producer] && nextSequence > end+1 {
			s.markLost(producer, end+1)
		}
	}
	for _, batch := range s.batches {
		if batch.firstSequence == 0 {
			damagedCount++
		} else if batch.producer != nil {
			checkContinuity(batch.producer, batch.firstSequence)
			ends[batch.producer], damagedCounts[batch.producer] = batch.firstSequence+uint64(batch.messageCount)-1, damagedCount
		}
	}
	for _, producer := range platform.ListSortedValues(s.producers) {
		checkContinuity(producer, producer.Position.GetSequence()+1)
	}
}

// checkLostMessages refuses a client that counts on a damaged message. A new run that appends and knows no count accepts the loss.
func (s *spool) checkLostMessages(request Request, producer *spoolpb.Producer) error {
	switch {
	case producer.LostSequence == 0:
	case request.MayRepeat || !producer.IsLossAccepted && request.MinSpooledCount > 0:
		return errcode.New(errcode.SpoolLost, "message %d of producer %q, and possibly others, were damaged on the disk of node %s; "+
			"append without a minimum spooled count to continue", producer.LostSequence, producer.Name, s.env.Self.Name)
	case !producer.IsLossAccepted:
		producer.IsLossAccepted = true
		s.writeProducer(producer)
	}
	return nil
}
