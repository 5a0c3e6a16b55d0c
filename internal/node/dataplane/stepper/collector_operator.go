package stepper

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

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

func (o *collectorOperator) Run(batch []*Step, _ executor.BatchLimit, done func(Outcome)) {
	for _, pending := range batch {
		message := pending.Message
		pending.Logged.Outputs = []*steplogpb.Output{{Key: []byte(message.Key), Payload: message.Payload, Routes: o.selectRoutes(message.Stage, message.Key)}}
	}
	done(Outcome{Completed: batch})
	if slices.ContainsFunc(batch, isDeadLetter) {
		o.OnDeadLetter()
	}
	o.Env.ScheduleAdvance()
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

func isDeadLetter(pending *Step) bool {
	return steplog.Edge(pending.Logged.Outputs[0].Routes[0].Edge) == steplog.DeadLetterEdge
}
