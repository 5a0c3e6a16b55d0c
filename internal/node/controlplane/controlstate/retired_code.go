package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A step is replayed only by the code that ran it. An update therefore retires a stage's code instead of deleting it.
// Once a checkpoint covers the last step of that code, the task's owner raises Task.MinRevision. When all tasks of the
// stage have, the code's artifact is collected, and the next update deletes its spec.

// RetiredCodeProtocolVersion is the protocol version from which updates retain earlier code.
const RetiredCodeProtocolVersion = 2

// GetCodeRevision returns the revision since which the stage is known to have had its current code.
func (p *Pipeline) GetCodeRevision(stageIndex int) uint64 {
	if stageIndex < len(p.CodeRevisions) {
		return p.CodeRevisions[stageIndex]
	}
	return p.Revision
}

// FindCode returns a spec with the code that the stage had at revision, or nil if the record does not hold that code.
func (p *Pipeline) FindCode(stageIndex int, revision uint64) *furrowv1.StageSpec {
	if p.GetCodeRevision(stageIndex) <= revision && revision <= p.Revision {
		return p.Spec.GetStages()[stageIndex]
	}
	for _, code := range p.RetiredCode {
		if int(code.GetStageIndex()) == stageIndex && code.GetFirstRevision() <= revision && revision <= code.GetLastRevision() {
			return code.GetStage()
		}
	}
	return nil
}

// ListNeededCode returns the retired code of pipeline that one of its tasks may still have to run.
func (s *State) ListNeededCode(pipeline *Pipeline) []*controlstatepb.StageCode {
	return slices.DeleteFunc(slices.Clone(pipeline.RetiredCode), func(code *controlstatepb.StageCode) bool {
		return !slices.ContainsFunc(s.TasksOfPipeline(pipeline.ID), func(visible *Task) bool {
			replicated, _ := s.loadTask(visible.ID)
			return replicated.MayNeedCode(code)
		})
	})
}

// MayNeedCode reports whether the task may still have to run retired code of its pipeline.
func (t *Task) MayNeedCode(code *controlstatepb.StageCode) bool {
	return int(code.GetStageIndex()) == t.ID.StageIndex() && code.GetLastRevision() >= t.MinRevision
}

// retireCode sets the CodeRevisions and RetiredCode of updated, which is the revision after previous.
func (s *State) retireCode(previous, updated *Pipeline) {
	updated.CodeRevisions, updated.RetiredCode = nil, slices.Clone(previous.RetiredCode)
	for index, stage := range previous.Spec.GetStages() {
		codeRevision := previous.GetCodeRevision(index)
		// Each per-node task keeps the code that it needs.
		if !spec.HasSameCode(stage, updated.Spec.GetStages()[index]) && !spec.IsPerNode(stage) {
			updated.RetiredCode = append(updated.RetiredCode, &controlstatepb.StageCode{
				StageIndex: uint32(index), FirstRevision: codeRevision, LastRevision: previous.Revision, Stage: stage,
			})
			codeRevision = updated.Revision
		}
		updated.CodeRevisions = append(updated.CodeRevisions, codeRevision)
	}
	for len(updated.CodeRevisions) < len(updated.Spec.GetStages()) {
		updated.CodeRevisions = append(updated.CodeRevisions, updated.Revision)
	}
	for _, id := range previous.listAllTaskIDs() {
		if neverAssigned, result := s.matchTask(id, 0); result == succeeded {
			neverAssigned.MinRevision = updated.Revision
			s.storeTask(neverAssigned)
		}
	}
	updated.RetiredCode = s.ListNeededCode(updated)
}

// SetMinRevision raises the MinRevision of a task whose epoch is Epoch.
type SetMinRevision struct {
	Task     ident.TaskID
	Epoch    uint64
	Revision uint64
}

func (o SetMinRevision) String() string {
	return fmt.Sprintf("set the minimum revision of task %s at epoch %d to %d", o.Task, o.Epoch, o.Revision)
}

func (o SetMinRevision) addKeys(keys *ConflictKeys) {
	keys.addRead(allSecretsKey)
	keys.addTask(o.Task)
}

func (o SetMinRevision) apply(state *State) verdict {
	task, result := state.matchTask(o.Task, o.Epoch)
	if result == succeeded && o.Revision > task.MinRevision {
		task.MinRevision = o.Revision
		state.storeTask(task)
	}
	return result
}
