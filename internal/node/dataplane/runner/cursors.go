package runner

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

type cursorName struct {
	edge     steplog.Edge
	consumer string
}

// openCursor answers with the position from which a consumer subscribes. By then the consumer's cursor has committed,
// so no other consumer's acknowledgement can trim what it is about to read.
func openCursor(task *ownedTask, c *call, request *proxypb.OpenCursor) {
	edge := steplog.Edge(request.Edge)
	if !checkConsumer(c, edge, request.Consumer) {
		return
	}
	state := task.writer.State()
	acknowledged, end := state.Acknowledged(edge), state.Output(edge)
	cursor, isRegistered := state.Cursor(edge, request.Consumer)
	if c.request.MaxStartIndex != 0 && (!isRegistered || cursor.StartIndex > c.request.MaxStartIndex) {
		c.failIfOwner(newDeletedCursorError(task, edge, request.Consumer))
		return
	}
	// The task may have reported its consumers to stages that the gateway, or even this owner, does not know.
	if revision := layout.GetRevision(max(task.router.graph.Version, state.GetReportedVersion())); !isRegistered && request.Revision != 0 && request.Revision < revision {
		c.fail(errcode.New(errcode.Unavailable, "the new consumer %q needs a node that has revision %d of the pipeline, but its node has revision %d",
			request.Consumer, revision, request.Revision))
		return
	}
	if !isRegistered && task.router.isOrphanReportLate(steplog.Cursor{Edge: edge, Consumer: request.Consumer, Scope: request.Scope}) {
		c.fail(errcode.New(errcode.Unavailable, "the new consumer %q must wait until the release of the removed task %s has committed", request.Consumer, task.id))
		return
	}
	if !isRegistered && task.router.deferSubscription(c, edge, request.Consumer, request.Scope) {
		return
	}
	if !isRegistered {
		cursor = steplog.Cursor{Position: acknowledged, MissedCount: acknowledged.Sequence}
		cursor.DeletedCount = task.router.countDeletedMessages(edge, request.Consumer, request.Scope)
	}
	start := cursor.Position
	after := request.AfterSequence
	if state.IsReplaced(edge, request.GetAfterSequence(), c.request.ReceivedEpoch) {
		c.failIfOwner(newReplacedResultsError(task, edge, request.Consumer))
		return
	}
	if mayHaveReplacedResults(task, c, cursorName{edge, request.Consumer}, request.GetAfterSequence(), cursor.Sequence) {
		c.failIfOwner(newUnverifiedResultsError(task, edge, request.Consumer))
		return
	}
	// A late acknowledgement of the consumer's previous run may have released what this one was about to read.
	isReleasedByConsumer := after != nil && cursor.MissedCount <= *after && *after < acknowledged.Sequence
	if after != nil && !isReleasedByConsumer {
		if *after < acknowledged.Sequence {
			c.failIfOwner(errcode.New(errcode.Conflict, "task %s has released its %s up to sequence %d, and consumer %q has received only %d; "+
				"its cursor was deleted", task.id, edge, acknowledged.Sequence, request.Consumer, *after))
			return
		}
		if *after > end.Sequence {
			c.failIfOwner(errcode.New(errcode.DataUnavailable, "task %s cannot serve its %s after sequence %d: it holds those after %d, up to %d",
				task.id, edge, *after, acknowledged.Sequence, end.Sequence))
			return
		}
		start = task.outbox.FindPosition(edge, *after, acknowledged, cursor.Position)
	}

	registerConsumer(task, &steplogpb.Cursor{Edge: request.Edge, Consumer: request.Consumer, Scope: request.Scope, DeletedCount: cursor.DeletedCount})
	task.openedCursors[cursorName{edge, request.Consumer}] = true
	reply := &proxypb.Reply{Position: start.Encode(), EndSequence: end.Sequence, CursorIndex: task.writer.GetNextIndex() - 1}
	if cursor.Sequence == cursor.MissedCount { // Until it acknowledges, the consumer may not have received an earlier reply.
		reply.MissedCount = cursor.MissedCount + cursor.DeletedCount
	}
	task.confirmOwnership(func() { c.complete(reply) })
}

// setCursor advances or deletes a consumer's cursor. A cursor never moves back.
func setCursor(task *ownedTask, c *call, request *steplogpb.Cursor) {
	edge, sequence := steplog.Edge(request.Edge), request.Position.GetSequence()
	if !checkConsumer(c, edge, request.Consumer) {
		return
	}
	end := task.writer.State().Output(edge)
	cursor, isRegistered := task.writer.State().Cursor(edge, request.Consumer)
	switch {
	case request.IsDeleted && len(task.router.listPendingInheritances()) > 0: // They could register the consumer again.
		task.router.deferredCalls = append(task.router.deferredCalls, c)
		return
	case request.IsDeleted:
		if cursor.StartIndex <= getMaxStartIndex(task, c) {
			appendCursor(task, request)
			delete(task.openedCursors, cursorName{edge, request.Consumer})
			if isRegistered {
				task.router.reportIfOrphaned(cursor, true)
			}
		}
	case !isRegistered:
		c.failIfOwner(errcode.New(errcode.NotFound, "consumer %q has not subscribed to the %s of task %s", request.Consumer, edge, task.id))
		return
	case cursor.StartIndex > getMaxStartIndex(task, c):
		c.failIfOwner(newDeletedCursorError(task, edge, request.Consumer))
		return
	case task.writer.State().IsReplaced(edge, sequence, c.request.ReceivedEpoch):
		c.failIfOwner(newReplacedResultsError(task, edge, request.Consumer))
		return
	case mayHaveReplacedResults(task, c, cursorName{edge, request.Consumer}, sequence, cursor.Sequence):
		c.failIfOwner(newUnverifiedResultsError(task, edge, request.Consumer))
		return
	case sequence > end.Sequence:
		c.failIfOwner(errcode.New(errcode.InvalidArgument, "consumer %q acknowledged sequence %d, but the %s of task %s end at %d",
			request.Consumer, sequence, edge, task.id, end.Sequence))
		return
	case sequence > cursor.Sequence:
		request.Position = task.outbox.FindPosition(edge, sequence, cursor.Position).Encode()
		appendCursor(task, request)
	}
	c.completeAfterCommit()
}

func newDeletedCursorError(task *ownedTask, edge steplog.Edge, consumer string) error {
	return errcode.New(errcode.Conflict, "consumer %q cannot continue to read the %s of task %s; its cursor was deleted", consumer, edge, task.id)
}

func newReplacedResultsError(task *ownedTask, edge steplog.Edge, consumer string) error {
	return errcode.New(errcode.Conflict, "consumer %q has received %s of task %s that a forced recovery has replaced; start it again to read the new ones",
		consumer, edge, task.id)
}

// mayHaveReplacedResults reports whether a consumer that sends no epoch may have read up to sequence from a discarded log.
func mayHaveReplacedResults(task *ownedTask, c *call, name cursorName, sequence, cursorSequence uint64) bool {
	state, history := task.writer.State(), task.router.getHistory()
	_, isRegistered := state.Cursor(name.edge, name.consumer)
	// An update creates cursors without a subscription, also when it repeats one that a recovery has undone.
	hasSubscribed := isRegistered && len(history.Inheritances) == 0 && history.Consumers == nil
	return c.request.ReceivedEpoch == 0 && !task.openedCursors[name] && state.MayBeReplaced(name.edge, sequence, cursorSequence, hasSubscribed)
}

func newUnverifiedResultsError(task *ownedTask, edge steplog.Edge, consumer string) error {
	return errcode.New(errcode.Conflict, "consumer %q sent no received_epoch, and may have %s of task %s that a forced recovery has replaced; "+
		"start it again to read from its cursor", consumer, edge, task.id)
}

// checkConsumer reports whether a request names a consumer of a client edge. If not, it answers c.
func checkConsumer(c *call, edge steplog.Edge, consumer string) bool {
	isValid := edge.IsClientEdge() && consumer != ""
	if !isValid {
		c.fail(errcode.New(errcode.InvalidArgument, "consumer %q of edge %s: expected a consumer name, and results or dead letters", consumer, edge))
	}
	return isValid
}

// registerConsumer creates cursor at the first retained message, or raises the scope of the existing one.
func registerConsumer(task *ownedTask, cursor *steplogpb.Cursor) {
	state, edge := task.writer.State(), steplog.Edge(cursor.Edge)
	existing, isRegistered := state.Cursor(edge, cursor.Consumer)
	if !isRegistered {
		existing.Position = state.Acknowledged(edge)
	}
	if !isRegistered || cursor.Scope > existing.Scope {
		cursor.Position = existing.Encode()
		appendCursor(task, cursor)
		task.router.reportIfOrphaned(steplog.Cursor{Edge: edge, Consumer: cursor.Consumer, Scope: cursor.Scope}, false)
	}
}

func appendCursor(task *ownedTask, cursor *steplogpb.Cursor) {
	task.writer.Append(&steplogpb.Record{Cursor: cursor})
	releaseClientEdge(task, steplog.Edge(cursor.Edge))
}

// releaseClientEdge lets the log be trimmed as far as a client edge allows, once the last record has committed.
func releaseClientEdge(task *ownedTask, edge steplog.Edge) {
	released := task.writer.State().FindReleased(edge)
	task.writer.AfterCommit(func() { task.outbox.Release(edge, released) })
}
