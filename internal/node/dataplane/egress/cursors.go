package egress

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// openCursor answers with the position from which a consumer subscribes. By then the consumer's cursor has committed,
// so no other consumer's acknowledgement can trim what it is about to read.
func (t *CursorTable) openCursor(c *request.Call, open *proxypb.OpenCursor) {
	edge := steplog.Edge(open.Edge)
	if !checkConsumer(c, edge, open.Consumer) {
		return
	}
	state := t.Appender.State()
	acknowledged, end := state.Acknowledged(edge), state.Output(edge)
	cursor, isRegistered := state.Cursor(edge, open.Consumer)
	if c.Request.MaxStartIndex != 0 && (!isRegistered || cursor.StartIndex > c.Request.MaxStartIndex) {
		c.FailIfOwner(t.newDeletedCursorError(edge, open.Consumer))
		return
	}
	// The task may have reported its consumers to stages that the gateway, or even this owner, does not know.
	if revision := layout.GetRevision(max(t.Env.Graph.Version, state.GetReportedVersion())); !isRegistered && open.Revision != 0 && open.Revision < revision {
		c.Fail(errcode.New(errcode.Unavailable, "the new consumer %q needs a node that has revision %d of the pipeline, but its node has revision %d",
			open.Consumer, revision, open.Revision))
		return
	}
	if !isRegistered && t.isOrphanReportLate(steplog.Cursor{Edge: edge, Consumer: open.Consumer, Scope: open.Scope}) {
		c.Fail(errcode.New(errcode.Unavailable, "the new consumer %q must wait until the release of the removed task %s has committed", open.Consumer, t.Env.ID))
		return
	}
	if !isRegistered && t.deferSubscription(c, edge, open.Consumer, open.Scope) {
		return
	}
	if !isRegistered {
		cursor = steplog.Cursor{Position: acknowledged, MissedCount: acknowledged.Sequence}
		cursor.DeletedCount = t.countDeletedMessages(edge, open.Consumer, open.Scope)
	}
	start := cursor.Position
	after := open.AfterSequence
	if err := t.checkResultsKept(c, edge, open.Consumer, open.GetAfterSequence(), cursor.Sequence); err != nil {
		c.FailIfOwner(err)
		return
	}
	// A late acknowledgement of the consumer's previous run may have released what this one was about to read.
	isReleasedByConsumer := after != nil && cursor.MissedCount <= *after && *after < acknowledged.Sequence
	if after != nil && !isReleasedByConsumer {
		if *after < acknowledged.Sequence {
			c.FailIfOwner(errcode.New(errcode.Conflict, "task %s has released its %s up to sequence %d, and consumer %q has received only %d; "+
				"its cursor was deleted", t.Env.ID, edge, acknowledged.Sequence, open.Consumer, *after))
			return
		}
		if *after > end.Sequence {
			c.FailIfOwner(errcode.New(errcode.DataUnavailable, "task %s cannot serve its %s after sequence %d: it holds those after %d, up to %d",
				t.Env.ID, edge, *after, acknowledged.Sequence, end.Sequence))
			return
		}
		start = t.Outbox.FindPosition(edge, *after, acknowledged, cursor.Position)
	}

	t.registerConsumer(&steplogpb.Cursor{Edge: open.Edge, Consumer: open.Consumer, Scope: open.Scope, DeletedCount: cursor.DeletedCount})
	reply := &proxypb.Reply{Position: start.Encode(), EndSequence: end.Sequence, CursorIndex: t.Appender.GetNextIndex() - 1}
	if cursor.Sequence == cursor.MissedCount || cursor.NoticeIndex != 0 { // Until it acknowledges, the consumer may not have received an earlier reply.
		reply.MissedCount, reply.NoticeIndex = cursor.MissedCount+cursor.DeletedCount, cursor.NoticeIndex
	}
	reply.IsMissedCountPartial = t.Env.Control.State().HasProtocol4() && t.isDeletedCountUnknown(edge, open.Consumer, open.Scope)
	t.Appender.ConfirmOwnership(func() { c.Complete(reply) })
}

// setCursor advances or deletes a consumer's cursor. A cursor never moves back.
func (t *CursorTable) setCursor(c *request.Call, change *steplogpb.Cursor) {
	edge, sequence := steplog.Edge(change.Edge), change.Position.GetSequence()
	if !checkConsumer(c, edge, change.Consumer) {
		return
	}
	end := t.Appender.State().Output(edge)
	cursor, isRegistered := t.Appender.State().Cursor(edge, change.Consumer)
	switch replacementError := t.checkResultsKept(c, edge, change.Consumer, sequence, cursor.Sequence); {
	case change.IsDeleted && len(t.listPendingInheritances()) > 0: // They could register the consumer again.
		t.deferredCalls = append(t.deferredCalls, c)
		return
	case change.IsDeleted:
		if cursor.StartIndex <= c.GetMaxStartIndex() {
			t.appendCursor(change)
			if isRegistered {
				t.reportIfOrphaned(cursor, true)
			}
		}
	case !isRegistered:
		c.FailIfOwner(errcode.New(errcode.NotFound, "consumer %q has not subscribed to the %s of task %s", change.Consumer, edge, t.Env.ID))
		return
	case cursor.StartIndex > c.GetMaxStartIndex():
		c.FailIfOwner(t.newDeletedCursorError(edge, change.Consumer))
		return
	case c.Request.MaxStartIndex == 0 && sequence > cursor.Sequence && t.Appender.State().MayHaveDeletedCursor(edge, change.Consumer):
		c.FailIfOwner(errcode.New(errcode.InvalidArgument, "cursor_index is required, because the request may come from a deleted consumer %q; "+
			"acknowledge with the cursors of Fetch", change.Consumer))
		return
	case replacementError != nil:
		c.FailIfOwner(replacementError)
		return
	case sequence > end.Sequence:
		c.FailIfOwner(errcode.New(errcode.InvalidArgument, "consumer %q acknowledged sequence %d, but the %s of task %s end at %d",
			change.Consumer, sequence, edge, t.Env.ID, end.Sequence))
		return
	case sequence > cursor.Sequence:
		change.Position = t.Outbox.FindPosition(edge, sequence, cursor.Position).Encode()
		change.HasReceivedNotice = cursor.NoticeIndex != 0 && cursor.NoticeIndex <= c.GetMaxStartIndex()
		t.appendCursor(change)
	}
	c.CompleteAfterCommit()
}

func (t *CursorTable) newDeletedCursorError(edge steplog.Edge, consumer string) error {
	return errcode.New(errcode.Conflict, "consumer %q cannot continue to read the %s of task %s; its cursor was deleted", consumer, edge, t.Env.ID)
}

// checkResultsKept returns an error if the sender of c may have read up to sequence from a log that a forced recovery has discarded.
func (t *CursorTable) checkResultsKept(c *request.Call, edge steplog.Edge, consumer string, sequence, cursorSequence uint64) error {
	switch epoch := c.Request.ReceivedEpoch; {
	case !t.Appender.State().IsReplaced(edge, sequence, epoch):
	case epoch != 0:
		return errcode.New(errcode.Conflict, "consumer %q has received %s of task %s that a forced recovery has replaced; start it again to read the new ones",
			consumer, edge, t.Env.ID)
	case sequence > cursorSequence:
		return errcode.New(errcode.Conflict, "consumer %q sent neither result_id nor received_epoch, and may have %s of task %s that a forced recovery "+
			"has replaced; read them again, and acknowledge with the cursors of Fetch", consumer, edge, t.Env.ID)
	}
	return nil
}

// checkConsumer reports whether a request names a consumer of a client edge. If not, it answers c.
func checkConsumer(c *request.Call, edge steplog.Edge, consumer string) bool {
	isValid := edge.IsClientEdge() && consumer != ""
	if !isValid {
		c.Fail(errcode.New(errcode.InvalidArgument, "consumer %q of edge %s: expected a consumer name, and results or dead letters", consumer, edge))
	}
	return isValid
}

// registerConsumer creates cursor at the first retained message, or raises the scope of the existing one.
func (t *CursorTable) registerConsumer(cursor *steplogpb.Cursor) {
	state, edge := t.Appender.State(), steplog.Edge(cursor.Edge)
	existing, isRegistered := state.Cursor(edge, cursor.Consumer)
	if !isRegistered {
		existing.Position = state.Acknowledged(edge)
	}
	if !isRegistered || cursor.Scope > existing.Scope {
		cursor.Position = existing.Encode()
		t.appendCursor(cursor)
		t.reportIfOrphaned(steplog.Cursor{Edge: edge, Consumer: cursor.Consumer, Scope: cursor.Scope}, false)
	}
}

func (t *CursorTable) appendCursor(cursor *steplogpb.Cursor) {
	t.Appender.Append(&steplogpb.Record{Cursor: cursor})
	t.ReleaseEdge(steplog.Edge(cursor.Edge))
}

// ReleaseEdge lets the log be trimmed as far as a client edge allows, once the last record has committed.
func (t *CursorTable) ReleaseEdge(edge steplog.Edge) {
	released := t.Appender.State().FindReleased(edge)
	t.Appender.AfterCommit(func() { t.Outbox.Release(edge, released) })
}
