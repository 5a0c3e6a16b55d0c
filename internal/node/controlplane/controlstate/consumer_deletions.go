package controlstate

import (
	"fmt"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// A task refuses the requests of a consumer whose cursor it has deleted. The pipeline's record does the same for a consumer
// whose tasks are all gone or unavailable, which would otherwise subscribe to those of a later update.

// A pipeline keeps its latest deletions within these limits, and always the last one.
const (
	maxConsumerDeletionCount = 64
	maxDeletedCursorCount    = 2048
)

// RecordConsumerDeletion follows the deletion of a consumer's cursors. It needs protocol version 4.
type RecordConsumerDeletion struct {
	ID            ident.PipelineID
	Consumer      string
	IsDeadLetters bool
	// LogIndexes and DeletedGroups are those of furrowv1.DeletionScope.
	LogIndexes    map[ident.TaskID]uint64
	DeletedGroups []uint32
}

func (o RecordConsumerDeletion) String() string {
	return fmt.Sprintf("record the deletion of consumer %q of pipeline %d", o.Consumer, o.ID)
}

func (o RecordConsumerDeletion) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.ID)) }

func (o RecordConsumerDeletion) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.ID)
	if !found {
		return pipelineNotFound
	}
	updated := *pipeline
	updated.ConsumerDeletions = slices.DeleteFunc(slices.Clone(pipeline.ConsumerDeletions), func(earlier *controlstatepb.ConsumerDeletion) bool {
		isSame := earlier.Consumer == o.Consumer && earlier.IsDeadLetters == o.IsDeadLetters
		if isSame && earlier.Generation == state.Generation() {
			o = o.merge(decodeConsumerDeletion(earlier)) // o may be a late copy of a still earlier deletion.
		}
		return isSame
	})
	added := o.encode().GetRecordConsumerDeletion()
	added.Pipeline, added.Generation = 0, state.Generation()
	firstIndex, cursorCount := len(updated.ConsumerDeletions), len(added.Tasks)
	for ; firstIndex > max(0, len(updated.ConsumerDeletions)+1-maxConsumerDeletionCount); firstIndex-- {
		if cursorCount += len(updated.ConsumerDeletions[firstIndex-1].Tasks); cursorCount > maxDeletedCursorCount {
			break
		}
	}
	updated.ConsumerDeletions = append(updated.ConsumerDeletions[firstIndex:], added)
	state.storePipeline(updated)
	return succeeded
}

func (o RecordConsumerDeletion) merge(other RecordConsumerDeletion) RecordConsumerDeletion {
	for task, index := range o.LogIndexes {
		other.LogIndexes[task] = max(other.LogIndexes[task], index)
	}
	o.LogIndexes, o.DeletedGroups = other.LogIndexes, sortUnique(slices.Concat(o.DeletedGroups, other.DeletedGroups))
	maps.DeleteFunc(o.LogIndexes, func(task ident.TaskID, _ uint64) bool {
		return slices.Contains(o.DeletedGroups, uint32(task.StageIndex()))
	})
	return o
}

func (o RecordConsumerDeletion) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.ConsumerDeletion{Pipeline: uint64(o.ID), Consumer: o.Consumer, IsDeadLetters: o.IsDeadLetters, DeletedGroups: o.DeletedGroups}
	for _, task := range slices.Sorted(maps.Keys(o.LogIndexes)) {
		encoded.Tasks, encoded.LogIndexes = append(encoded.Tasks, uint64(task)), append(encoded.LogIndexes, o.LogIndexes[task])
	}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_RecordConsumerDeletion{RecordConsumerDeletion: encoded}}
}

func decodeConsumerDeletion(encoded *controlstatepb.ConsumerDeletion) RecordConsumerDeletion {
	logIndexes := map[ident.TaskID]uint64{}
	for index, task := range encoded.GetTasks()[:min(len(encoded.GetTasks()), len(encoded.GetLogIndexes()))] {
		logIndexes[ident.TaskID(task)] = encoded.GetLogIndexes()[index]
	}
	return RecordConsumerDeletion{ident.PipelineID(encoded.GetPipeline()), encoded.GetConsumer(), encoded.GetIsDeadLetters(), logIndexes, encoded.GetDeletedGroups()}
}

// IsCursorDeleted reports whether a recorded deletion covers the cursor that existed in task at cursorIndex, which is 0 if it is unknown.
func (p *Pipeline) IsCursorDeleted(generation uint64, consumer string, isDeadLetters bool, task ident.TaskID, cursorIndex uint64) bool {
	return cursorIndex != 0 && slices.ContainsFunc(p.ConsumerDeletions, func(deletion *controlstatepb.ConsumerDeletion) bool {
		if deletion.Consumer != consumer || deletion.IsDeadLetters != isDeadLetters || deletion.Generation != generation {
			return false
		}
		index, found := slices.BinarySearch(deletion.Tasks, uint64(task))
		return found && cursorIndex < deletion.LogIndexes[index] || slices.Contains(deletion.DeletedGroups, uint32(task.StageIndex()))
	})
}

// ListTasksOfDeletions returns the tasks that the recorded deletions of consumer cover. The first task stands for a deleted group.
func (p *Pipeline) ListTasksOfDeletions(consumer string) (tasks []ident.TaskID) {
	for _, deletion := range p.ConsumerDeletions {
		if deletion.Consumer != consumer {
			continue
		}
		for _, task := range deletion.Tasks {
			tasks = append(tasks, ident.TaskID(task))
		}
		for _, group := range deletion.DeletedGroups {
			tasks = append(tasks, ident.NewTaskID(p.ID, int(group), 0))
		}
	}
	return tasks
}
