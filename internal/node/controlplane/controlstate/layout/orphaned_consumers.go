package layout

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A consumer of a retired stage is orphaned if the definition has no output that it would read. The deletion of the stage
// would erase its only cursors, so the history holds it until a stage inherits it, or until it is deleted.

// IsOrphaned reports whether consumer, which has a cursor in the retired stage at stageIndex, is orphaned.
func (g Graph) IsOrphaned(stageIndex int, consumer *controlstatepb.InheritedConsumer) bool {
	outputStages, hasSameName := g.selectByName(g.listOutputStages(consumer.IsDeadLetters), stageIndex)
	return len(outputStages) == 0 || consumer.Scope == furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE && !hasSameName
}

// FindOrphanedConsumer returns the index in stage.OrphanedConsumers of the one with the name and output of consumer, or -1.
func FindOrphanedConsumer(stage *controlstatepb.StageLayout, consumer *controlstatepb.InheritedConsumer) int {
	return slices.IndexFunc(stage.OrphanedConsumers, func(other *controlstatepb.InheritedConsumer) bool {
		return other.Name == consumer.Name && other.IsDeadLetters == consumer.IsDeadLetters
	})
}

// SetOrphanedConsumer returns the history with consumer in the stage at stageIndex, or without it if isDeleted.
func (g Graph) SetOrphanedConsumer(stageIndex int, consumer *controlstatepb.InheritedConsumer, isDeleted bool) *controlstatepb.Layout {
	history := proto.CloneOf(g.Layout)
	stage := history.Stages[stageIndex]
	if index := FindOrphanedConsumer(stage, consumer); index >= 0 {
		stage.OrphanedConsumers = slices.Delete(stage.OrphanedConsumers, index, index+1)
	}
	if !isDeleted {
		stage.OrphanedConsumers = append(stage.OrphanedConsumers, consumer)
	}
	return history
}

// addOrphanedConsumers completes an inheritance of the stage at stageIndex. The tasks of an undeleted stage report instead.
func (g Graph) addOrphanedConsumers(stageIndex int, inheritance *controlstatepb.Inheritance) {
	for index, stage := range g.Stages {
		if stage.IsDeleted {
			addConsumers(inheritance, &controlstatepb.Inheritance_Origin{IsReplaced: g.haveSameName(index, stageIndex)}, stage.OrphanedConsumers)
		}
	}
}

// pruneOrphanedConsumers removes the inherited ones in place, so the history of g must not be shared yet.
func (g Graph) pruneOrphanedConsumers() {
	for index, stage := range g.Stages {
		stage.OrphanedConsumers = slices.DeleteFunc(stage.OrphanedConsumers, func(consumer *controlstatepb.InheritedConsumer) bool {
			return stage.IsDeleted && !g.IsOrphaned(index, consumer)
		})
	}
}
