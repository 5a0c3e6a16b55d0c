package stepper

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// maxMergedBytes keeps a record small, because a reader decodes all of it for each delivery.
const maxMergedBytes = 16 << 10

// collectorOperator runs the replicated task of a per-node stage. Its inputs are the outputs that the nodes upload, each
// with its destination as Message.Stage.
type collectorOperator struct {
	*Stepper
	withoutSnapshot
}

func (*collectorOperator) GetKind() steplogpb.CodeKind { return steplogpb.CodeKind_CODE_KIND_STATELESS }
func (*collectorOperator) Prepare() Readiness          { return ReadyForBatch }
func (*collectorOperator) Close()                      {}

// AcceptState is never called, because a per-node stage cannot be rescaled.
func (*collectorOperator) AcceptState(*Step, *steplogpb.MovedState) {}

// Run logs consecutive messages of one spool as one step, because the position of a producer is larger than a small output.
func (o *collectorOperator) Run(batch []*Step, _ executor.BatchLimit, done func(Outcome)) {
	outputs, firstIndex, mergedBytes, hasDeadLetter := make([]*steplogpb.Output, len(batch)), 0, 0, false
	for index, pending := range batch {
		message := pending.Message
		outputs[index] = &steplogpb.Output{Key: []byte(message.Key), Payload: message.Payload, Routes: o.selectRoutes(message.Stage, message.Key)}
		outputs[index].Metadata = o.addAge(pending, pending.metadata)
		hasDeadLetter = hasDeadLetter || steplog.Edge(outputs[index].Routes[0].Edge) == steplog.DeadLetterEdge
		mergedBytes += stepcodec.GetMessageSize(message)
		pending.isMerged = index+1 < len(batch) && mergedBytes+stepcodec.GetMessageSize(batch[index+1].Message) <= maxMergedBytes && canMerge(pending, batch[index+1])
		if !pending.isMerged {
			pending.Logged.Outputs, pending.Logged.MergedInputCount = outputs[firstIndex:index+1:index+1], uint32(index-firstIndex)
			firstIndex, mergedBytes = index+1, 0
		}
	}
	if done(Outcome{Completed: batch}); hasDeadLetter {
		o.OnDeadLetter()
	}
	o.Env.ScheduleAdvance()
}

// canMerge reports whether the producer's position after next has all that the position after pending would store.
func canMerge(pending, next *Step) bool {
	earlier, later := pending.Logged.GetPublished().GetProducer(), next.Logged.GetPublished().GetProducer()
	return earlier.GetSequence() > 1 && earlier.Name == later.GetName() && earlier.Sequence+1 == later.Sequence &&
		earlier.ClientHash == 0 && len(earlier.ClientHashes) == 0 && !earlier.IsForgotten && !earlier.IsDeleted
}

// selectRoutes leaves out the per-node readers, which have received the output on its node. An output whose readers an
// update has removed since becomes a dead letter.
func (o *collectorOperator) selectRoutes(destination, key string) (routes []*steplogpb.Route) {
	if destination == "" || slices.Contains(o.Router.ListReaders(), destination) {
		o.Router.VisitEdges(destination, key, func(edge steplog.Edge) {
			if edge.IsClientEdge() || !spec.IsPerNode(o.Env.Pipeline.Spec.Stages[edge.Consumer(ident.PipelineID(0)).StageIndex()]) {
				routes = append(routes, &steplogpb.Route{Edge: uint32(edge)})
			}
		})
	}
	switch {
	case len(routes) > 0:
		return routes
	case destination == "" && o.Env.GetStageLayout().HasResults: // The stage has gained a per-node reader since.
		return []*steplogpb.Route{{Edge: uint32(steplog.ResultEdge)}}
	}
	return []*steplogpb.Route{{Edge: uint32(steplog.DeadLetterEdge)}}
}
