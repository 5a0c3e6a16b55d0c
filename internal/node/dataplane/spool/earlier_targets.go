package spool

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

func hashProducerPath(pipeline, stage, producer string) uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%s/%s/%s", pipeline, stage, producer))
}

// retireProducers keeps the positions of the producers beyond the spool, whose pipeline or stage has been deleted.
func (s *spool) retireProducers() {
	for _, producer := range platform.ListSortedValues(s.producers) {
		if target := s.state.Target; !producer.IsFinished {
			s.env.Store.Put(nameStream(0, retiredProducerStream), hashProducerPath(target.Pipeline, target.Stage, producer.Name), platform.Encode(producer))
		}
	}
}

// findEarlierProducer returns the producer of request in an earlier pipeline or stage of the same name, or nil.
func (s *Service) findEarlierProducer(request Request) *spoolpb.Producer {
	for _, other := range platform.ListSortedValues(s.spools) { // Its deletion may not be confirmed yet.
		if target := other.state.Target; !other.state.IsClosed && target.Pipeline == request.Pipeline && target.Stage == request.Stage &&
			other.producers[request.Producer] != nil {
			return other.producers[request.Producer]
		}
	}
	return readRecord[spoolpb.Producer](s.env.Store, nameStream(0, retiredProducerStream), hashProducerPath(request.Pipeline, request.Stage, request.Producer))
}

// continueEarlierProducer handles an unknown producer whose MinSpooledCount refers to an earlier pipeline or stage. A new
// run that appends continues that count, if it is exact. It returns nil if there is no such count.
func (s *Service) continueEarlierProducer(request Request) (*spoolpb.Producer, error) {
	earlier := s.findEarlierProducer(request)
	if request.MinSpooledCount > earlier.GetPosition().GetSequence() {
		return nil, nil
	}
	if request.IsBound || request.MayRepeat {
		return nil, errcode.New(errcode.NotFound, "producer %q has spooled its %d messages for an earlier stage %q of pipeline %q, which was deleted; "+
			"start it again without a minimum spooled count", request.Producer, earlier.Position.Sequence, request.Stage, request.Pipeline)
	}
	if request.MinSpooledCount < earlier.Position.Sequence {
		return nil, errcode.New(errcode.NotFound, "producer %q has spooled %d messages for a deleted stage %q of pipeline %q, and none for the current one; "+
			"if the minimum spooled count %d refers to that, node %s has lost them; start it again without that count",
			request.Producer, earlier.Position.Sequence, request.Stage, request.Pipeline, request.MinSpooledCount, s.env.Self.Name)
	}
	open := s.ensureOpenSpool(request)
	producer := open.advanceProducer(earlier)
	producer.AcknowledgedCount = earlier.AcknowledgedCount
	open.writeProducer(producer)
	return producer, nil
}
