package nodetask

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/nodetask/nodetaskpb"
	"furrow.example/furrow/internal/platform"
)

// deletionRetryInterval separates the checks whether the pipeline of a stored log was deleted, or its report discarded.
const deletionRetryInterval = 30 * time.Second

// deleteOrphanedStorages deletes the state of removed stages and deleted pipelines.
func (s *Service) deleteOrphanedStorages() {
	for _, orphan := range platform.ListSortedValues(s.storages) {
		if s.tasks[orphan.task] != nil || !s.Control.IsMember() {
			continue
		}
		if _, found := s.Control.State().Pipeline(orphan.task.Pipeline()); found {
			s.releaseOrphan(orphan)
			continue
		}
		s.deletionAlarm.FireWithin(deletionRetryInterval)
		s.Control.ConfirmDeleted(orphan.task.Pipeline(), func(isDeleted bool) {
			if isDeleted && s.tasks[orphan.task] == nil && s.storages[orphan.task] == orphan {
				s.releaseOrphan(orphan)
			}
		})
	}
}

// releaseOrphan deletes orphan, unless a forced recovery may have undone its stage. It then waits until the report of that is discarded.
func (s *Service) releaseOrphan(orphan *storage) {
	if definition := orphan.readDefinition(); s.mayBeUndone(orphan, definition) {
		s.reportUndoneStage(orphan, definition)
	}
	if s.Spools.HasStateReport(orphan.logID) {
		s.deletionAlarm.FireWithin(deletionRetryInterval)
	} else {
		s.deleteStorage(orphan)
	}
}

// mayBeUndone reports whether a forced recovery has followed definition, and the view has no record of a removal of the stage.
func (s *Service) mayBeUndone(orphan *storage, definition *nodetaskpb.Definition) bool {
	state, index := s.Control.State(), orphan.task.StageIndex()
	if definition == nil || definition.Generation >= state.Generation() {
		return false
	}
	pipeline, found := state.Pipeline(orphan.task.Pipeline())
	if !found || index >= len(pipeline.Spec.Stages) {
		return true
	}
	stage := pipeline.Spec.Stages[index]
	return !spec.IsRetired(stage) || spec.GetDefinedName(stage) != definition.Spec.Stages[index].Name
}

// reportUndoneStage reports once, also across restarts.
func (s *Service) reportUndoneStage(undone *storage, definition *nodetaskpb.Definition) {
	if undone.readNumber(progressStream, reportRecord) != 0 {
		return
	}
	stageName := definition.Spec.Stages[undone.task.StageIndex()].Name
	s.Spools.ReportState(undone.logID, definition.Spec.Name, stageName, fmt.Sprintf("a forced recovery has undone stage %q, or preceded the deletion of "+
		"its pipeline; its state and timers on node %s are lost, unless you repeat the undone updates in their order before you discard this report",
		stageName, s.env.Self.Name))
	undone.writeNumber(progressStream, reportRecord, 1)
}

// withdrawReport follows the return of an undone stage.
func (s *Service) withdrawReport(resumed *storage) {
	s.env.Store.Delete(resumed.nameStream(progressStream), reportRecord, reportRecord+1)
	s.Spools.RemoveStateReport(resumed.logID)
}

func (s *Service) deleteStorage(deleted *storage) {
	if s.storages[deleted.task] == deleted {
		delete(s.storages, deleted.task)
		deleted.deleteStreams()
	}
}
