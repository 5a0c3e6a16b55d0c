package spool

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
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
		if target := other.state.Target; !other.state.IsClosed && target.PipelineId != uint64(request.PipelineID) &&
			target.Pipeline == request.Pipeline && target.Stage == request.Stage && other.producers[request.Producer] != nil {
			return other.producers[request.Producer]
		}
	}
	return readRecord[spoolpb.Producer](s.env.Store, nameStream(0, retiredProducerStream), hashProducerPath(request.Pipeline, request.Stage, request.Producer))
}

// isCountOfEarlierPipeline reports whether the request's MinSpooledCount names a deleted pipeline, and this disk has those messages.
func (s *Service) isCountOfEarlierPipeline(request Request) bool {
	return request.MinSpooledPipelineID != 0 && request.MinSpooledPipelineID != request.PipelineID &&
		request.MinSpooledCount <= s.findEarlierProducer(request).GetPosition().GetSequence()
}

// isCountOfCurrentStage reports whether the request's MinSpooledCount names its pipeline, which has had no other stage of that name.
func (s *Service) isCountOfCurrentStage(request Request) bool {
	pipeline, found := s.control.State().Pipeline(request.MinSpooledPipelineID)
	return found && pipeline.ID == request.PipelineID && !slices.ContainsFunc(pipeline.Spec.GetStages(), func(stage *furrowv1.StageSpec) bool {
		return spec.IsRetired(stage) && spec.GetDefinedName(stage) == request.Stage
	})
}

// mayPrecedeThisRun reports whether an earlier run of the node may have spooled for the request's stage, on a disk that was then rolled back.
func (s *Service) mayPrecedeThisRun(request Request) bool {
	pipeline, found := s.control.State().Pipeline(request.PipelineID)
	return !s.hasJoined || !found || slices.ContainsFunc(listSourceTasks(pipeline, request.Stage), func(id ident.TaskID) bool {
		return slices.Contains(s.initialSources, id)
	})
}

// continueEarlierProducer handles an unknown producer whose MinSpooledCount refers to an earlier pipeline or stage. A new
// run that appends continues that count, if no lost messages can explain it. It returns nil if there is no such count.
func (s *Service) continueEarlierProducer(request Request) (*spoolpb.Producer, error) {
	earlier := s.findEarlierProducer(request)
	if request.MinSpooledCount > earlier.GetPosition().GetSequence() || s.isCountOfCurrentStage(request) {
		return nil, nil
	}
	if request.IsBound || request.MayRepeat {
		return nil, errcode.New(errcode.NotFound, "producer %q has spooled its %d messages for an earlier stage %q of pipeline %q, which was deleted; "+
			"start it again without a minimum spooled count", request.Producer, earlier.Position.Sequence, request.Stage, request.Pipeline)
	}
	if request.MinSpooledCount < earlier.Position.Sequence && !s.isCountOfEarlierPipeline(request) {
		return nil, errcode.New(errcode.NotFound, "producer %q has spooled %d messages for a deleted stage %q of pipeline %q, and none for the current one; "+
			"if the minimum spooled count %d refers to that, node %s has lost them; start it again without that count",
			request.Producer, earlier.Position.Sequence, request.Stage, request.Pipeline, request.MinSpooledCount, s.env.Self.Name)
	}
	if !s.isCountOfEarlierPipeline(request) && s.mayPrecedeThisRun(request) {
		return nil, errcode.New(errcode.NotFound, "producer %q has spooled %d messages for a deleted stage %q of pipeline %q, and none for the current one; "+
			"if the minimum spooled count refers to that, node %s has lost them; pass the count with its pipeline's id, or start without it",
			request.Producer, earlier.Position.Sequence, request.Stage, request.Pipeline, s.env.Self.Name)
	}
	open := s.ensureOpenSpool(request)
	producer := open.advanceProducer(earlier)
	producer.AcknowledgedCount = earlier.AcknowledgedCount - earlier.PendingCount
	open.writeProducer(producer)
	return producer, nil
}
