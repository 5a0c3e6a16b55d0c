package egress

import (
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListConsumers describes each cursor, and each output whose messages wait for their first consumer.
func (t *CursorTable) ListConsumers() (consumers []taskstatus.Consumer) {
	state := t.Appender.State()
	cursors := listConsumerCursors(state)
	for _, edge := range []steplog.Edge{steplog.ResultEdge, steplog.DeadLetterEdge} {
		hasConsumer := slices.ContainsFunc(cursors, func(cursor steplog.Cursor) bool { return cursor.Edge == edge })
		if acknowledged := state.Acknowledged(edge); !hasConsumer && acknowledged.Sequence < state.Output(edge).Sequence {
			cursors = append(cursors, steplog.Cursor{Edge: edge, Position: acknowledged})
		}
	}
	for _, cursor := range cursors {
		consumers = append(consumers, taskstatus.Consumer{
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

// FindRetainingConsumer returns the consumer that retains the oldest entry of the log, or nil if that is no client.
func (t *CursorTable) FindRetainingConsumer() *taskstatus.Consumer {
	if edge, found := t.Outbox.FindSlowestEdge(); found && edge.IsClientEdge() {
		return taskstatus.FindSlowestConsumer(t.ListConsumers(), edge == steplog.DeadLetterEdge)
	}
	return nil
}

// DescribeRetention says why the log cannot be trimmed, as the end of a sentence.
func (t *CursorTable) DescribeRetention() string {
	edge, found := t.Outbox.FindSlowestEdge()
	switch {
	case !found:
		return "until its next checkpoint"
	case !edge.IsClientEdge():
		return "until " + t.Env.DescribeTask(edge.Consumer(t.Env.ID.Pipeline())) + " has processed its outputs"
	}
	if consumer := t.FindRetainingConsumer(); consumer != nil {
		return "because " + consumer.DescribeBacklog()
	}
	return "until an acknowledgement has committed"
}
