package runner

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
)

// ListTimings returns the measurements of the tasks that this node owns and has recovered, sorted by task.
func (s *Service) ListTimings() (sources []steptiming.Source) {
	for _, owned := range s.listOpenTasks() {
		if running, isRunning := owned.phase.(*runningTask); isRunning {
			sources = append(sources, steptiming.Source{Task: owned.ID, Recorder: running.steps.Timings})
		}
	}
	return sources
}

// ListSpoolNodes names the nodes whose spools have uploaded to this node's tasks of pipeline. A name may repeat.
func (s *Service) ListSpoolNodes(pipeline ident.PipelineID) (names []string) {
	for _, owned := range s.listOpenTasks() {
		if running, isRunning := owned.phase.(*runningTask); isRunning && owned.ID.Pipeline() == pipeline {
			names = append(names, running.producers.ListSpoolNodes()...)
		}
	}
	return names
}
