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
// suspensionTime has put the outcome in this node's view. The pipeline 0 releases the suspension, even before it arrives.
func (s *Service) SuspendPublishing(suspensionID uint64, pipeline ident.PipelineID) {
	_, isKnown := s.suspensions[suspensionID]
	if !isKnown {
		_, wasListed := s.control.State().Pipeline(pipeline)
		s.env.Clock.AfterFunc(suspensionTime, func() { s.endSuspension(suspensionID, wasListed) })
	}
	if !isKnown || pipeline == 0 {
		s.suspensions[suspensionID] = pipeline
	}
}

// endSuspension needs no read if the view has shown the deletion, by losing a pipeline that wasListed at the suspension.
func (s *Service) endSuspension(id uint64, wasListed bool) {
	if _, isListed := s.control.State().Pipeline(s.suspensions[id]); s.suspensions[id] == 0 || wasListed && !isListed {
		delete(s.suspensions, id)
		return
	}
	s.control.Propose(0, []controlstate.Operation{controlstate.ReadPipeline{ID: s.suspensions[id]}}, suspensionReadTimeout, func(_ []error, err error) {
		if err != nil {
			s.env.Clock.AfterFunc(suspensionReadTimeout, func() { s.endSuspension(id, wasListed) })
		} else {
			delete(s.suspensions, id)
		}
	})
}

func (d *dependencies) checkSuspension(task ident.TaskID) error {
	for _, pipeline := range d.suspensions {
		if pipeline == task.Pipeline() {
			return errcode.New(errcode.Backpressure, "task %s accepts no message until it knows the outcome of a deletion of its pipeline", task)
		}
	}
	return nil
}
