package runner

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// suspensionTime exceeds the time from SuspendPublishing to the timeout of the deletion's proposal.
	suspensionTime = 8 * time.Second
	// suspensionReadTimeout bounds one attempt to learn the outcome.
	suspensionReadTimeout = 3 * time.Second
)

// SuspendPublishing refuses the publishes to a pipeline that is about to be deleted, until a linearizable read after
// suspensionTime has put the outcome in this node's view.
func (s *Service) SuspendPublishing(id ident.PipelineID) {
	s.suspensionCounts[id]++
	s.env.Clock.AfterFunc(suspensionTime, func() { s.endSuspension(id) })
}

func (s *Service) endSuspension(id ident.PipelineID) {
	s.control.Propose(0, []controlstate.Operation{controlstate.ReadPipeline{ID: id}}, suspensionReadTimeout, func(_ []error, err error) {
		if err != nil {
			s.env.Clock.AfterFunc(suspensionReadTimeout, func() { s.endSuspension(id) })
		} else if s.suspensionCounts[id]--; s.suspensionCounts[id] == 0 {
			delete(s.suspensionCounts, id)
		}
	})
}

func (d *dependencies) checkSuspension(task ident.TaskID) error {
	if d.suspensionCounts[task.Pipeline()] > 0 {
		return errcode.New(errcode.Backpressure, "task %s accepts no message until it knows the outcome of a deletion of its pipeline", task)
	}
	return nil
}
