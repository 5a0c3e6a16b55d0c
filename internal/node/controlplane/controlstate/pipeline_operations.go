package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// CreatePipeline creates a pipeline and its unplaced tasks, if both its id and its name are unused.
type CreatePipeline struct {
	ID   ident.PipelineID
	Spec *furrowv1.PipelineSpec
}

func (o CreatePipeline) String() string { return fmt.Sprintf("create pipeline %q", o.Spec.GetName()) }

func (o CreatePipeline) addKeys(keys *ConflictKeys) {
	keys.addRead(allPipelineNamesKey)
	keys.addRead(allSecretsKey)
	keys.addWrite(hashPipelineName(o.Spec.GetName()))
	keys.addWrite(hashPipeline(o.ID))
}

func (o CreatePipeline) apply(state *State) verdict {
	pipeline := Pipeline{ID: o.ID, Spec: state.interner.internSpec(o.Spec), Revision: 1}
	if result := state.checkNewPipeline(&pipeline); result != succeeded {
		return result
	}
	if state.CheckSecretsExist(o.Spec) != nil {
		return secretMissing
	}
	state.storePipeline(pipeline)
	for _, id := range pipeline.listAllTaskIDs() {
		state.storeTask(Task{ID: id})
	}
	return succeeded
}

func (s *State) checkNewPipeline(pipeline *Pipeline) verdict {
	_, isIDUsed := s.Pipeline(pipeline.ID)
	_, isNameUsed := s.PipelineByName(pipeline.Spec.GetName())
	switch {
	case !pipeline.isAddressable():
		return invalidArgument
	case isIDUsed || isNameUsed:
		return pipelineExists
	}
	return succeeded
}

// UpdatePipeline replaces the definition of a pipeline whose revision is Revision, and creates the unplaced tasks of
// its added and rescaled stages.
type UpdatePipeline struct {
	ID       ident.PipelineID
	Revision uint64
	Spec     *furrowv1.PipelineSpec
	// Consumers is layout.Update.Consumers. Only stored commands of protocol version 2 have it.
	Consumers []*controlstatepb.Consumers
	// KeptStages is layout.Update.KeptStages.
	KeptStages []uint32
}

func (o UpdatePipeline) String() string {
	return fmt.Sprintf("update pipeline %q at revision %d", o.Spec.GetName(), o.Revision)
}

func (o UpdatePipeline) addKeys(keys *ConflictKeys) {
	keys.addRead(allSecretsKey)
	keys.addWrite(hashPipeline(o.ID))
}

func (o UpdatePipeline) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.ID)
	switch {
	case !found:
		return pipelineNotFound
	case pipeline.Revision != o.Revision:
		return revisionChanged
	case state.CheckSecretsExist(o.Spec) != nil:
		return secretMissing
	}
	updated := *pipeline
	updated.Spec, updated.Layout, updated.Revision = o.Spec, nil, o.Revision+1
	changesOutputs := state.ProtocolVersion() >= layout.InheritanceProtocolVersion &&
		!slices.EqualFunc(pipeline.Spec.GetStages(), o.Spec.GetStages(), func(a, b *furrowv1.StageSpec) bool { return a.GetDeadLetter() == b.GetDeadLetter() })
	if pipeline.Layout != nil || !hasSameTopology(pipeline.Spec, o.Spec) || changesOutputs {
		if state.ProtocolVersion() < layout.ProtocolVersion || o.Spec.GetName() != pipeline.Spec.GetName() || !updated.isAddressable() {
			return topologyChanged
		}
		var err error
		updated.Spec, updated.Layout, err = pipeline.GetGraph().ApplyUpdate(layout.Update{
			Definition: o.Spec, Revision: updated.Revision, Consumers: o.Consumers, KeptStages: o.KeptStages, ProtocolVersion: state.ProtocolVersion(),
			IsNeverAssigned: func(id ident.TaskID) bool {
				_, result := state.matchTask(id, 0)
				return result == succeeded
			},
		})
		if err != nil {
			return topologyChanged
		}
	}
	updated.Spec = state.interner.internSpec(updated.Spec)
	if state.ProtocolVersion() >= RetiredCodeProtocolVersion {
		state.retireCode(pipeline, &updated)
	}
	state.storePipeline(updated)
	for _, id := range updated.listAllTaskIDs() {
		if id.StageIndex() >= len(pipeline.Spec.GetStages()) {
			state.storeTask(Task{ID: id, MinRevision: updated.Revision})
		}
	}
	return succeeded
}

// ReleaseTask reports that a task of a retired stage has ended, and that nothing needs its log any more. The last
// release deletes the tasks of the stage.
type ReleaseTask struct {
	Task ident.TaskID
	// ResultCount and DeadLetterCount must be 0 before layout.InheritanceProtocolVersion.
	ResultCount, DeadLetterCount uint64
}

func (o ReleaseTask) String() string { return fmt.Sprintf("release task %s", o.Task) }

func (o ReleaseTask) addKeys(keys *ConflictKeys) {
	keys.addRead(allSecretsKey)
	keys.addWrite(hashPipeline(o.Task.Pipeline()))
}

func (o ReleaseTask) apply(state *State) verdict {
	if _, found := state.Task(o.Task); !found {
		return taskNotFound
	}
	pipeline, _ := state.Pipeline(o.Task.Pipeline())
	graph := pipeline.GetGraph()
	if graph.Stages[o.Task.StageIndex()].EndVersion == 0 {
		return invalidArgument
	}
	updated := *pipeline
	updated.Spec = &furrowv1.PipelineSpec{Name: pipeline.Spec.GetName(), Priority: pipeline.Spec.GetPriority()}
	updated.Spec.Stages, updated.Layout = graph.ReleaseTask(o.Task, o.ResultCount, o.DeadLetterCount, state.ProtocolVersion())
	if updated.IsStageDeleted(o.Task.StageIndex()) {
		for _, id := range graph.ListTasks(o.Task.StageIndex()) {
			state.deleteTask(id)
		}
	}
	state.storePipeline(updated)
	return succeeded
}

// SetPaused pauses or resumes a pipeline.
type SetPaused struct {
	ID       ident.PipelineID
	IsPaused bool
}

func (o SetPaused) String() string {
	return fmt.Sprintf("set paused=%t on pipeline %x", o.IsPaused, o.ID)
}
func (o SetPaused) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.ID)) }

func (o SetPaused) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.ID)
	if !found {
		return pipelineNotFound
	}
	if updated := *pipeline; updated.IsPaused != o.IsPaused {
		updated.IsPaused = o.IsPaused
		state.storePipeline(updated)
	}
	return succeeded
}

// DeletePipeline deletes a pipeline and its tasks.
type DeletePipeline struct{ ID ident.PipelineID }

func (o DeletePipeline) String() string { return fmt.Sprintf("delete pipeline %x", o.ID) }

func (o DeletePipeline) addKeys(keys *ConflictKeys) {
	keys.addWrite(allPipelineNamesKey)
	keys.addWrite(hashPipeline(o.ID))
}

func (o DeletePipeline) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.ID)
	if !found {
		return pipelineNotFound
	}
	state.deletePipeline(pipeline)
	return succeeded
}

// ReadPipeline changes nothing, and succeeds if the pipeline exists. Through consensus it is a linearizable read.
type ReadPipeline struct{ ID ident.PipelineID }

func (o ReadPipeline) String() string             { return fmt.Sprintf("read pipeline %x", o.ID) }
func (o ReadPipeline) addKeys(keys *ConflictKeys) { keys.addRead(hashPipeline(o.ID)) }

func (o ReadPipeline) apply(state *State) verdict {
	if _, found := state.Pipeline(o.ID); !found {
		return pipelineNotFound
	}
	return succeeded
}
