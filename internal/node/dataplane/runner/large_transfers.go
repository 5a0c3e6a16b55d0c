package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// messageBoundaryTime is how long a task counts as between two large messages, at the base time scale. It exceeds the
// intervals at which moves and changes of followers poll.
const messageBoundaryTime = time.Second

// IsWithinLargeMessage reports whether this node owns a task that a planned change would make repeat a large transfer.
func (s *Service) IsWithinLargeMessage(id ident.TaskID) bool {
	owned := s.tasks[id]
	return owned != nil && owned.IsWithinLargeMessage()
}

// IsWithinLargeMessage implements replog.TransferObserver. It is false just after the commit of a large step, even if the
// next one has started, so that a task with a backlog can move too, and still completes a message on each owner.
func (t *ownedTask) IsWithinLargeMessage() bool {
	running, isRunning := t.phase.(*runningTask)
	if !isRunning || !running.code.IsProcessing() || t.Pipeline.IsPaused {
		return false
	}
	steps := running.steps.GetLargeSteps()
	if steps.CommitTime != 0 && t.Clock.Now()-steps.CommitTime < t.Network.TimeScale().ScaleInterval(messageBoundaryTime) {
		return false
	}
	return steps.UncommittedCount > 0 || running.producers.HasActiveUpload() || t.inbox.HoldsLargeMessage() ||
		slices.ContainsFunc(t.Control.State().UpstreamTasks(t.ID), func(upstream ident.TaskID) bool {
			return steplog.LocalReplica{Replicas: t.node.logs, Task: upstream}.EndsWithinMessage() // Another owner would need a copy of its own.
		})
}
