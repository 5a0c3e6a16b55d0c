package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// GetImport returns the last import of state into a task, or nil.
func (p *Pipeline) GetImport(id ident.TaskID) *controlstatepb.StateImport {
	for _, stateImport := range p.Imports {
		if ident.TaskID(stateImport.GetTask()) == id {
			return stateImport
		}
	}
	return nil
}

// HasIncompleteImport reports whether the import into any task of the stage is incomplete. None of them may start then.
func (p *Pipeline) HasIncompleteImport(stageIndex int) bool {
	return slices.ContainsFunc(p.Imports, func(stateImport *controlstatepb.StateImport) bool {
		return !stateImport.GetIsComplete() && ident.TaskID(stateImport.GetTask()).StageIndex() == stageIndex
	})
}

// SetImport records the start or the end of an import into a task, if its pipeline has Revision. A start requires a
// paused pipeline.
type SetImport struct {
	Task                 ident.TaskID
	TransferID, Revision uint64
	IsComplete           bool
}

func (o SetImport) String() string {
	return fmt.Sprintf("set complete=%t on the import into task %s at revision %d", o.IsComplete, o.Task, o.Revision)
}
func (o SetImport) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.Task.Pipeline())) }

func (o SetImport) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.Task.Pipeline())
	if !found {
		return pipelineNotFound
	}
	previous := pipeline.GetImport(o.Task)
	isKnown := previous != nil && previous.GetTransferId() == o.TransferID
	switch {
	case isKnown && (previous.GetIsComplete() || !o.IsComplete):
		return succeeded
	case pipeline.Revision != o.Revision:
		return revisionChanged
	case !isKnown && (o.IsComplete || !pipeline.IsPaused):
		return importSuperseded
	}
	updated := *pipeline
	updated.Imports = slices.DeleteFunc(slices.Clone(pipeline.Imports), func(other *controlstatepb.StateImport) bool { return other == previous })
	updated.Imports = append(updated.Imports, o.encode().GetSetImport())
	state.storePipeline(updated)
	return succeeded
}

func (o SetImport) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.StateImport{Task: uint64(o.Task), TransferId: o.TransferID, Revision: o.Revision, IsComplete: o.IsComplete}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetImport{SetImport: encoded}}
}
