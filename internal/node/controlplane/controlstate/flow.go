package controlstate

import "furrow.example/furrow/internal/model/ident"

// GetPriority returns the priority of a pipeline, which is normal for an unknown one.
func (s *State) GetPriority(id ident.PipelineID) ident.Priority {
	if pipeline, found := s.Pipeline(id); found {
		return ident.DecodePriority(uint32(pipeline.Spec.GetPriority()))
	}
	return ident.PriorityNormal
}

// GetFlow returns the flow on which the payloads of task travel. It is the zero flow while a member lacks protocol version 4.
func (s *State) GetFlow(task ident.TaskID) ident.Flow {
	if task == 0 || !s.HasProtocol4() {
		return ident.Flow{}
	}
	return ident.Flow{Task: task, Priority: s.GetPriority(task.Pipeline())}
}
