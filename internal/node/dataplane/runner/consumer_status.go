package runner

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ConsumerStatus describes one consumer of a task's results or dead letters.
type ConsumerStatus struct {
	// Name is empty in the entry for messages that wait for their first consumer.
	Name          string
	IsDeadLetters bool
	// IsStageScoped means that the consumer has always named the stage that it reads.
	IsStageScoped bool
	// AcknowledgedCount includes MissedCount, the messages that were released before the consumer first subscribed.
	AcknowledgedCount, MissedCount, UnacknowledgedCount uint64
}

// DescribeBacklog says which messages wait for the consumer.
func (c ConsumerStatus) DescribeBacklog() string {
	output := "results"
	if c.IsDeadLetters {
		output = "dead letters"
	}
	if c.Name == "" {
		return fmt.Sprintf("%d %s have no consumer", c.UnacknowledgedCount, output)
	}
	return fmt.Sprintf("consumer %q has not acknowledged %d %s", c.Name, c.UnacknowledgedCount, output)
}

// FindSlowestConsumer returns the consumer of results, or of dead letters, with the most unacknowledged messages, or
// nil if all are acknowledged.
func FindSlowestConsumer(consumers []ConsumerStatus, isDeadLetters bool) (slowest *ConsumerStatus) {
	var maxCount uint64
	for index, consumer := range consumers {
		if consumer.IsDeadLetters == isDeadLetters && consumer.UnacknowledgedCount > maxCount {
			slowest, maxCount = &consumers[index], consumer.UnacknowledgedCount
		}
	}
	return slowest
}

func (t *ownedTask) listConsumers() (consumers []ConsumerStatus) {
	state := t.writer.State()
	cursors := listConsumerCursors(state)
	for _, edge := range []steplog.Edge{steplog.ResultEdge, steplog.DeadLetterEdge} {
		hasConsumer := slices.ContainsFunc(cursors, func(cursor steplog.Cursor) bool { return cursor.Edge == edge })
		if acknowledged := state.Acknowledged(edge); !hasConsumer && acknowledged.Sequence < state.Output(edge).Sequence {
			cursors = append(cursors, steplog.Cursor{Edge: edge, Position: acknowledged})
		}
	}
	for _, cursor := range cursors {
		consumers = append(consumers, ConsumerStatus{
			Name:                cursor.Consumer,
			IsDeadLetters:       cursor.Edge == steplog.DeadLetterEdge,
			IsStageScoped:       cursor.Scope == furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE,
			AcknowledgedCount:   cursor.Sequence + cursor.DeletedCount,
			MissedCount:         cursor.MissedCount + cursor.DeletedCount,
			UnacknowledgedCount: state.Output(cursor.Edge).Sequence - cursor.Sequence,
		})
	}
	return consumers
}

// findRetainingConsumer returns the consumer that retains the oldest entry of the log, or nil if that is no client.
func (t *ownedTask) findRetainingConsumer() *ConsumerStatus {
	if edge, found := t.outbox.FindSlowestEdge(); found && edge.IsClientEdge() {
		return FindSlowestConsumer(t.listConsumers(), edge == steplog.DeadLetterEdge)
	}
	return nil
}
