package client

import (
	"context"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// followGroups opens the streams of the task groups that the Consumer has yet to read, and closes those of the deleted
// ones. groups may be older than an earlier argument. With StopAtEnd, it opens streams only if isSubscribing, or if
// a task was deleted before it confirmed the cursor. It requires the mutex.
func (c *Consumer) followGroups(groups []*furrowv1.TaskGroup, revision uint64, isSubscribing bool) {
	indexes, _ := wire.SelectOutputs(c.config.Pipeline, groups, c.config.Stage, c.config.DeadLetters)
	partitionCount := 0
	for _, index := range indexes {
		partitionCount += int(groups[index].GetParallelism())
	}
	isDeleted := func(partition *partitionConsumer) bool {
		index := int(partition.task.GetGroupIndex())
		return index < len(groups) && groups[index].GetIsDeleted()
	}
	isSubscribing = isSubscribing || slices.ContainsFunc(c.partitions, func(q *partitionConsumer) bool { return isDeleted(q) && !q.isRegistered })
	// A task with an unacknowledged result is not released, so it passes the consumer on to a later stage.
	mayLackCursor := isSubscribing && len(indexes) == 0 && !slices.ContainsFunc(c.partitions, func(q *partitionConsumer) bool { return q.receivedSequence > 0 })
	mayAddGroups := !c.config.StopAtEnd || isSubscribing
	for _, index := range indexes {
		if mayAddGroups && !c.isGroupKnown[index] && c.failure == nil {
			c.isGroupKnown[index] = true
			generation := 0
			for _, earlier := range groups[:index] {
				if earlier.GetStage() == groups[index].GetStage() {
					generation++
				}
			}
			for partition := range groups[index].GetParallelism() {
				c.addPartition(&furrowv1.TaskReference{
					PipelineId: c.pipelineID, Stage: groups[index].GetStage(), Partition: partition, GroupIndex: new(uint32(index)), LayoutRevision: revision,
				}, generation, c.config.WindowBytes/partitionCount)
			}
		}
	}
	c.partitions = slices.DeleteFunc(c.partitions, func(partition *partitionConsumer) bool {
		if isDeleted(partition) { // All its results were acknowledged.
			partition.cancel()
		}
		return isDeleted(partition)
	})
	if len(c.partitions) == 0 && (!c.config.StopAtEnd || mayLackCursor) {
		c.recordFailure(errcode.New(errcode.NotFound, "an update has removed all outputs of pipeline %q that consumer %q reads", c.config.Pipeline, c.config.Name))
	}
	c.orderGroups()
}

func (c *Consumer) addPartition(task *furrowv1.TaskReference, generation, windowBytes int) {
	ctx, cancel := context.WithCancel(c.lifetime)
	partition := &partitionConsumer{
		consumer: c, task: task, generation: generation, cancel: cancel,
		windowBytes: min(max(windowBytes, minPartitionWindowBytes), maxPartitionWindowBytes),
	}
	// An earlier group that has stopped before its end is never drained, so this one would wait for credit without end.
	partition.hasStopped = slices.ContainsFunc(c.partitions, func(q *partitionConsumer) bool {
		return q.task.GetStage() == task.GetStage() && q.hasStopped && !q.hasEnded
	})
	c.partitions = append(c.partitions, partition)
	c.streams.Go(func() { partition.run(ctx) })
}

// orderGroups keeps each key's results in order across a rescale: a task group gets credit only when Receive has returned
// all results of the stage's earlier groups. It requires the mutex.
func (c *Consumer) orderGroups() {
	oldestUnread, newest := map[string]uint32{}, map[string]uint32{}
	for _, partition := range c.partitions {
		stage, index := partition.task.GetStage(), partition.task.GetGroupIndex()
		if oldest, found := oldestUnread[stage]; !partition.isDrained() && (!found || index < oldest) {
			oldestUnread[stage] = index
		}
		newest[stage] = max(newest[stage], index)
	}
	for _, partition := range c.partitions {
		stage, index := partition.task.GetStage(), partition.task.GetGroupIndex()
		oldest, found := oldestUnread[stage]
		partition.awaitsPredecessor, partition.hasSuccessor = found && oldest < index, index < newest[stage]
		partition.sendable.broadcast()
	}
	c.progress.broadcast()
}

// stopStageIfCaughtUp ends the wait for the stage's older task groups to end, if no result of a newer one is waiting
// for that. It requires the mutex.
func (c *Consumer) stopStageIfCaughtUp(stage string) {
	if slices.ContainsFunc(c.partitions, func(q *partitionConsumer) bool { return q.task.GetStage() == stage && !q.hasCaughtUp }) {
		return
	}
	for _, partition := range c.partitions {
		partition.hasStopped = partition.hasStopped || partition.task.GetStage() == stage
	}
}
