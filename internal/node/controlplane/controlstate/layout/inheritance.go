package layout

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Consumers are registered only in the logs of tasks. So an update that gives a stage results or dead letters records the
// stages that had them before as its origins. Their tasks report their consumers after the update, and after their own
// earlier inheritances. The inheriting tasks release none of that output before all have reported.

// InheritanceProtocolVersion is the first protocol version with inheritances, and with a history of outputs.
const InheritanceProtocolVersion = 3

// HasDeadLetters reports whether any stage with the name of this one has or had dead letters.
func (g Graph) HasDeadLetters(stageIndex int) bool {
	for index, stage := range g.stages {
		if (spec.HasDeadLetters(stage) || g.Stages[index].HadDeadLetters) && g.haveSameName(index, stageIndex) {
			return true
		}
	}
	return false
}

// AddDeadLetters returns the history in which a stage has had dead letters. A first history gets the version that the update
// to revision would have given it.
func (g Graph) AddDeadLetters(stageIndex int, revision uint64) *controlstatepb.Layout {
	history := proto.CloneOf(g.Layout)
	history.Stages[stageIndex].HadDeadLetters, history.Version = true, cmp.Or(history.Version, 2*revision)
	return history
}

func (g Graph) haveSameName(firstIndex, secondIndex int) bool {
	return spec.GetDefinedName(g.stages[firstIndex]) == spec.GetDefinedName(g.stages[secondIndex])
}

// listOutputStages returns the stages of the definition that have results, or dead letters.
func (g Graph) listOutputStages(isDeadLetters bool) (indexes []int) {
	if !isDeadLetters {
		return spec.ListFinals(&furrowv1.PipelineSpec{Stages: g.stages})
	}
	for index, stage := range g.stages {
		if !spec.IsRetired(stage) && g.HasDeadLetters(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listFormerOutputStages returns the stages that are no longer in listOutputStages, but whose tasks may still have consumers.
func (g Graph) listFormerOutputStages(isDeadLetters bool) (indexes []int) {
	current := g.listOutputStages(isDeadLetters)
	for index, stage := range g.Stages {
		hasOutput := stage.HasResults
		if isDeadLetters {
			hasOutput = g.HasDeadLetters(index)
		}
		if hasOutput && !stage.IsDeleted && !slices.Contains(current, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// selectByName returns the candidate with the name of the stage at stageIndex, or all if there is none.
func (g Graph) selectByName(candidates []int, stageIndex int) (selected []int, found bool) {
	if index := slices.IndexFunc(candidates, func(candidate int) bool { return g.haveSameName(candidate, stageIndex) }); index >= 0 {
		return candidates[index : index+1], true
	}
	return candidates, false
}

// recordOutputs follows all other parts of the change from previous.
func (c *change) recordOutputs(previous Graph) {
	for index, stage := range previous.stages {
		if spec.HasDeadLetters(stage) && !spec.HasDeadLetters(c.spec.Stages[index]) {
			c.history.Stages[index].HadDeadLetters, c.history.Version = true, c.version
		}
	}
	updated := NewGraph(previous.id, c.spec, c.history)
	for _, isDeadLetters := range []bool{false, true} {
		before, after := previous.listOutputStages(isDeadLetters), updated.listOutputStages(isDeadLetters)
		former := previous.listFormerOutputStages(isDeadLetters)
		for _, index := range after {
			if slices.Contains(before, index) {
				continue
			}
			inheritance := &controlstatepb.Inheritance{Version: c.version, IsDeadLetters: isDeadLetters}
			if updated.addOrphanedConsumers(index, inheritance); len(before)+len(former)+len(inheritance.Consumers) == 0 {
				continue
			}
			origins, isRescaled := updated.selectByName(before, index)
			for _, origin := range origins {
				_, isKept := updated.selectByName(after, origin)
				c.addOrigin(previous, inheritance, origin, isRescaled || !isKept)
			}
			for _, origin := range former {
				// Any stage of before has the consumers that name no stage, and one with the same name has all.
				if hasSameName := updated.haveSameName(origin, index); origin != index && !isRescaled && (hasSameName || len(before) == 0) {
					c.addOrigin(previous, inheritance, origin, hasSameName)
				}
			}
			c.history.Stages[index].Inheritances, c.history.Version = append(c.history.Stages[index].Inheritances, inheritance), c.version
		}
	}
	updated.pruneOrphanedConsumers()
}

// addOrigin requires no report from a task that never had an owner. It has no consumers but those that it inherits.
func (c *change) addOrigin(previous Graph, inheritance *controlstatepb.Inheritance, stageIndex int, isReplaced bool) {
	origin, tasks := &controlstatepb.Inheritance_Origin{StageIndex: uint32(stageIndex), IsReplaced: isReplaced}, previous.ListTasks(stageIndex)
	for _, id := range tasks {
		if c.IsNeverAssigned(id) {
			origin.ReportedPartitions = append(origin.ReportedPartitions, uint32(id.Partition()))
		}
	}
	if previous.Stages[stageIndex].Consumers != nil && len(origin.ReportedPartitions) == len(tasks) { // Only its tasks register these.
		origin.ReportedPartitions = nil
	}
	if len(origin.ReportedPartitions) < len(tasks) {
		inheritance.Origins = append(inheritance.Origins, origin)
		return
	}
	for _, earlier := range previous.Stages[stageIndex].Inheritances {
		if earlier.IsDeadLetters != inheritance.IsDeadLetters {
			continue
		}
		addConsumers(inheritance, origin, earlier.Consumers)
		for _, indirect := range proto.CloneOf(earlier).Origins {
			indirect.IsReplaced = indirect.IsReplaced && isReplaced
			if !slices.ContainsFunc(inheritance.Origins, func(other *controlstatepb.Inheritance_Origin) bool { return proto.Equal(other, indirect) }) {
				inheritance.Origins = append(inheritance.Origins, indirect)
			}
		}
	}
}

// removeOrigin follows the deletion of a stage. An update can make it an origin after its tasks have submitted their release.
func removeOrigin(history *controlstatepb.Layout, stageIndex int) {
	for _, stage := range history.Stages {
		for _, inheritance := range stage.Inheritances {
			for _, origin := range inheritance.Origins {
				if int(origin.StageIndex) == stageIndex {
					addConsumers(inheritance, origin, history.Stages[stageIndex].OrphanedConsumers)
				}
			}
			inheritance.Origins = slices.DeleteFunc(inheritance.Origins, func(origin *controlstatepb.Inheritance_Origin) bool {
				return int(origin.StageIndex) == stageIndex
			})
		}
	}
}

// InheritanceID names one inheritance of the stage at StageIndex.
type InheritanceID struct {
	StageIndex    uint32
	Version       uint64
	IsDeadLetters bool
}

func newInheritanceID(stageIndex int, inheritance *controlstatepb.Inheritance) InheritanceID {
	return InheritanceID{StageIndex: uint32(stageIndex), Version: inheritance.Version, IsDeadLetters: inheritance.IsDeadLetters}
}

// ListMissingReports returns the inheritances for which a task has yet to report its consumers.
func (g Graph) ListMissingReports(id ident.TaskID) (missing []InheritanceID) {
	for index, stage := range g.Stages {
		for _, inheritance := range stage.Inheritances {
			if findUnreportedOrigin(inheritance, id) >= 0 {
				missing = append(missing, newInheritanceID(index, inheritance))
			}
		}
	}
	return missing
}

func findUnreportedOrigin(inheritance *controlstatepb.Inheritance, id ident.TaskID) int {
	return slices.IndexFunc(inheritance.Origins, func(origin *controlstatepb.Inheritance_Origin) bool {
		return int(origin.StageIndex) == id.StageIndex() && !slices.Contains(origin.ReportedPartitions, uint32(id.Partition()))
	})
}

// AddReport returns the history after a task has reported its consumers for target.
func (g Graph) AddReport(id ident.TaskID, target InheritanceID, consumers []*controlstatepb.InheritedConsumer) *controlstatepb.Layout {
	history := proto.CloneOf(g.Layout)
	for stageIndex, stage := range history.Stages {
		for _, inheritance := range stage.Inheritances {
			if newInheritanceID(stageIndex, inheritance) != target {
				continue
			}
			for index := findUnreportedOrigin(inheritance, id); index >= 0; index = findUnreportedOrigin(inheritance, id) {
				origin := inheritance.Origins[index]
				addConsumers(inheritance, origin, consumers)
				origin.ReportedPartitions = append(origin.ReportedPartitions, uint32(id.Partition()))
				if len(origin.ReportedPartitions) == len(g.ListTasks(id.StageIndex())) {
					inheritance.Origins = slices.Delete(inheritance.Origins, index, index+1)
				}
			}
		}
	}
	return history
}

func addConsumers(inheritance *controlstatepb.Inheritance, origin *controlstatepb.Inheritance_Origin, consumers []*controlstatepb.InheritedConsumer) {
	for _, consumer := range consumers {
		if consumer.IsDeadLetters == inheritance.IsDeadLetters && (origin.IsReplaced || consumer.Scope != furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE) {
			addConsumer(inheritance, consumer)
		}
	}
}

func addConsumer(inheritance *controlstatepb.Inheritance, added *controlstatepb.InheritedConsumer) {
	for _, consumer := range inheritance.Consumers {
		if consumer.Name == added.Name {
			consumer.Scope = max(consumer.Scope, added.Scope)
			return
		}
	}
	inheritance.Consumers = append(inheritance.Consumers, proto.CloneOf(added))
}

// CountDeletedOutputs returns the results, or dead letters, of the deleted stages that a task reports as missed to a new
// consumer. One task reports each: the first of the stage with the same name, or else of the first with that output.
func (g Graph) CountDeletedOutputs(id ident.TaskID, isDeadLetters bool, scope furrowv1.ConsumerScope) (count uint64) {
	outputStages := g.listOutputStages(isDeadLetters)
	if id.Partition() != 0 || len(outputStages) == 0 {
		return 0
	}
	for index, stage := range g.Stages {
		reporters, hasSameName := g.selectByName(outputStages, index)
		switch {
		case !stage.IsDeleted || reporters[0] != id.StageIndex() || !hasSameName && scope == furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE:
		case isDeadLetters:
			count += stage.DeadLetterCount
		default:
			count += stage.ResultCount
		}
	}
	return count
}

// ListRepresentedTasks returns the tasks whose CountDeletedOutputs the task id reports to its new consumer: itself, and
// those that will inherit consumer from it, directly or indirectly. It has already reported to the inheritances in reported.
func (g Graph) ListRepresentedTasks(id ident.TaskID, consumer *controlstatepb.InheritedConsumer, reported []InheritanceID) []ident.TaskID {
	return slices.Compact(slices.Sorted(slices.Values(g.listRepresentedTasksAfter(0, id, consumer, reported))))
}

func (g Graph) listRepresentedTasksAfter(version uint64, id ident.TaskID, consumer *controlstatepb.InheritedConsumer, reported []InheritanceID) []ident.TaskID {
	tasks := []ident.TaskID{id}
	for index, stage := range g.Stages {
		for _, inheritance := range stage.Inheritances {
			if inheritance.Version > version && !slices.Contains(reported, newInheritanceID(index, inheritance)) && g.isCountingOrigin(id, index, inheritance, consumer) {
				tasks = append(tasks, g.listRepresentedTasksAfter(inheritance.Version, ident.NewTaskID(g.id, index, id.Partition()), consumer, nil)...)
			}
		}
	}
	return tasks
}

// isCountingOrigin selects one origin of an inheritance of the stage at stageIndex: the first that consumer reads. Removed
// stages come last, and may have reported long before the others.
func (g Graph) isCountingOrigin(id ident.TaskID, stageIndex int, inheritance *controlstatepb.Inheritance, consumer *controlstatepb.InheritedConsumer) bool {
	first := slices.IndexFunc(inheritance.Origins, func(origin *controlstatepb.Inheritance_Origin) bool {
		return consumer.Scope != furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE || g.haveSameName(int(origin.StageIndex), stageIndex)
	})
	// An origin that has reported consumer may have counted for it.
	isReported := slices.ContainsFunc(inheritance.Consumers, func(other *controlstatepb.InheritedConsumer) bool { return other.Name == consumer.Name })
	return inheritance.IsDeadLetters == consumer.IsDeadLetters && first >= 0 && findUnreportedOrigin(inheritance, id) == first && !isReported
}

// AwaitsOtherPartitions reports whether the task id counts for target, and so must report after the unreleased tasks of its stage.
// Otherwise they would pass on a new consumer for which no task has counted.
func (g Graph) AwaitsOtherPartitions(id ident.TaskID, target InheritanceID) bool {
	heir := ident.NewTaskID(g.id, int(target.StageIndex), id.Partition())
	return g.CountDeletedOutputs(heir, target.IsDeadLetters, furrowv1.ConsumerScope_CONSUMER_SCOPE_PIPELINE) > 0 &&
		slices.ContainsFunc(g.ListTasks(id.StageIndex()), func(other ident.TaskID) bool {
			isReleased := slices.Contains(g.Stages[id.StageIndex()].ReleasedPartitions, uint32(other.Partition()))
			return other != id && !isReleased && slices.Contains(g.ListMissingReports(other), target)
		})
}
