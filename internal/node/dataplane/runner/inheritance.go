package runner

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxSubscriptionDeferral allows for a report through consensus, and is below the 2 s that a Fetch waits for a partition.
const maxSubscriptionDeferral = 1500 * time.Millisecond

// placeholderPrefix starts the name of the cursor that retains an output for the consumers of an incomplete
// inheritance. It is longer than any name that the API accepts.
var placeholderPrefix = "inheritance" + strings.Repeat("/", 128)

func getPlaceholder(inheritance *controlstatepb.Inheritance) (edge steplog.Edge, consumer string) {
	if edge = steplog.ResultEdge; inheritance.IsDeadLetters {
		edge = steplog.DeadLetterEdge
	}
	return edge, placeholderPrefix + strconv.FormatUint(inheritance.Version, 10)
}

func listConsumerCursors(state *steplog.State) []steplog.Cursor {
	return slices.DeleteFunc(state.ListCursors(), func(cursor steplog.Cursor) bool { return strings.HasPrefix(cursor.Consumer, placeholderPrefix) })
}

// listPendingInheritances returns those whose consumers the task has yet to register.
func (r *router) listPendingInheritances() []*controlstatepb.Inheritance {
	state := r.task.writer.State()
	return slices.DeleteFunc(slices.Clone(r.getHistory().Inheritances), func(inheritance *controlstatepb.Inheritance) bool {
		_, hasPlaceholder := state.Cursor(getPlaceholder(inheritance))
		return inheritance.Version <= state.LayoutVersion() && !hasPlaceholder
	})
}

// addPlaceholders precedes the record of a new layout version.
func (r *router) addPlaceholders() {
	for _, inheritance := range r.listPendingInheritances() {
		edge, placeholder := getPlaceholder(inheritance)
		registerConsumers(r.task, edge, []string{placeholder})
	}
}

// advanceInheritance registers the consumers that the task inherits, and reports those that other tasks inherit.
func (r *router) advanceInheritance() {
	task := r.task
	for _, inheritance := range r.listPendingInheritances() {
		if len(inheritance.Origins) == 0 && inheritance.Version <= task.writer.State().LayoutVersion() {
			edge, placeholder := getPlaceholder(inheritance)
			for _, consumer := range inheritance.Consumers {
				// The consumer is older than this record, so no prepared deletion may exempt it.
				registerConsumer(task, &steplogpb.Cursor{Edge: uint32(edge), Consumer: consumer.Name, Scope: consumer.Scope, StartIndex: 1})
			}
			r.addDeletedCounts(edge, placeholder)
			appendCursor(task, &steplogpb.Cursor{Edge: uint32(edge), Consumer: placeholder, IsDeleted: true})
		}
	}
	pending := r.listPendingInheritances()
	if len(pending) == 0 {
		r.deferralAlarm.Stop()
		r.hasDeferralExpired = false
		r.executeDeferredCalls()
	}
	missing := r.graph.ListMissingReports(task.id)
	r.isInheritanceComplete = len(pending) == 0 && len(missing) == 0
	for _, target := range missing {
		isEarlier := func(own *controlstatepb.Inheritance) bool {
			return own.Version < target.Version && own.IsDeadLetters == target.IsDeadLetters
		}
		switch {
		case slices.Contains(r.reported, target) || slices.ContainsFunc(pending, isEarlier) || r.graph.AwaitsOtherPartitions(task.id, target):
		case r.lacksLog(int(target.StageIndex)) && (!r.hasEnded() || !r.areOutputsAcknowledged()): // A new consumer can read only here.
			r.releaseAlarm.FireWithin(blockedInterval)
		default:
			r.reportConsumers(target)
		}
	}
}

// deferSubscription delays the creation of a cursor until the task can tell whether its consumer has missed the messages
// of deleted tasks. maxSubscriptionDeferral bounds that, so that consumers continue without a quorum.
func (r *router) deferSubscription(c *call, edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) (isDeferred bool) {
	if r.hasDeferralExpired || !r.awaitsReports(edge) || r.countRepresentedOutputs(edge, consumer, scope) == 0 {
		return false
	}
	r.deferredCalls = append(r.deferredCalls, c)
	r.deferralAlarm.FireWithin(maxSubscriptionDeferral)
	return true
}

func (r *router) executeDeferredCalls() {
	deferred := r.deferredCalls
	r.deferredCalls = nil
	for _, c := range deferred {
		r.task.requests.executeCall(c)
	}
}

// awaitsReports reports whether other tasks have yet to name consumers of edge that the task inherits.
func (r *router) awaitsReports(edge steplog.Edge) bool {
	return slices.ContainsFunc(r.listPendingInheritances(), func(inheritance *controlstatepb.Inheritance) bool {
		return len(inheritance.Origins) > 0 && inheritance.IsDeadLetters == (edge == steplog.DeadLetterEdge)
	})
}

// lacksLog reports whether a task of the stage has yet to create its log.
func (r *router) lacksLog(stageIndex int) bool {
	return slices.ContainsFunc(r.graph.ListTasks(stageIndex), func(id ident.TaskID) bool {
		record, found := r.task.control.State().Task(id)
		return found && record.Witnesses.Generation == 0
	})
}

func (r *router) reportConsumers(target layout.InheritanceID) {
	report := controlstate.ReportConsumers{Task: r.task.id, Inheritance: target}
	for _, cursor := range listConsumerCursors(r.task.writer.State()) {
		report.Consumers = append(report.Consumers, encodeConsumer(cursor))
	}
	r.reported = append(r.reported, target)
	r.task.writer.Append(&steplogpb.Record{ReportedVersion: target.Version})
	r.task.writer.AfterCommit(func() { r.task.releaser.queueOperation(report) })
}

func encodeConsumer(cursor steplog.Cursor) *controlstatepb.InheritedConsumer {
	return &controlstatepb.InheritedConsumer{Name: cursor.Consumer, IsDeadLetters: cursor.Edge == steplog.DeadLetterEdge, Scope: cursor.Scope}
}

// needsOrphanReport reports whether this owner has released the task, or an earlier one may have, and the consumer of cursor is orphaned.
func (r *router) needsOrphanReport(cursor steplog.Cursor) bool {
	endVersion := r.getHistory().EndVersion
	return (r.isReleased || endVersion != 0 && r.adoptedVersion >= endVersion) && r.graph.IsOrphaned(r.task.id.StageIndex(), encodeConsumer(cursor))
}

// reportIfOrphaned copies a cursor of a released task, or its deletion, to the pipeline's record.
func (r *router) reportIfOrphaned(cursor steplog.Cursor, isDeleted bool) {
	if r.needsOrphanReport(cursor) {
		r.task.releaser.queueOperation(controlstate.SetOrphanedConsumer{Task: r.task.id, Consumer: encodeConsumer(cursor), IsDeleted: isDeleted})
	}
}

// isOrphanReportLate reports whether the report of a new cursor would follow an uncommitted release, which may delete the stage.
// If the stage outlasts that release, a later partition either reports the consumer before its own release, or refuses it.
func (r *router) isOrphanReportLate(cursor steplog.Cursor) bool {
	return r.needsOrphanReport(cursor) && !slices.Contains(r.getHistory().ReleasedPartitions, uint32(r.task.id.Partition()))
}

// addDeletedCounts completes the cursors that were created after placeholder, while their consumers might have been inherited.
func (r *router) addDeletedCounts(edge steplog.Edge, placeholder string) {
	state := r.task.writer.State()
	start, _ := state.Cursor(edge, placeholder)
	for _, cursor := range listConsumerCursors(state) {
		isNew := cursor.StartIndex > start.StartIndex || start.Sequence == 0 && len(r.getHistory().Inheritances) == 1
		if count := r.countDeletedMessages(edge, cursor.Consumer, cursor.Scope); cursor.Edge == edge && isNew && count > cursor.DeletedCount {
			appendCursor(r.task, &steplogpb.Cursor{Edge: uint32(edge), Consumer: cursor.Consumer, Position: cursor.Encode(), DeletedCount: count})
		}
	}
}

// countDeletedMessages returns the messages of deleted tasks that a consumer without a cursor has missed.
func (r *router) countDeletedMessages(edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) uint64 {
	isInherited := slices.ContainsFunc(r.listPendingInheritances(), func(inheritance *controlstatepb.Inheritance) bool {
		return slices.ContainsFunc(inheritance.Consumers, func(inherited *controlstatepb.InheritedConsumer) bool { return inherited.Name == consumer })
	})
	if isInherited || r.awaitsReports(edge) {
		return 0
	}
	return r.countRepresentedOutputs(edge, consumer, scope)
}

// countRepresentedOutputs includes the counts of the tasks that will inherit consumer from this one. They report none to it.
func (r *router) countRepresentedOutputs(edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) (count uint64) {
	subscriber := encodeConsumer(steplog.Cursor{Edge: edge, Consumer: consumer, Scope: scope})
	for _, id := range r.graph.ListRepresentedTasks(r.task.id, subscriber, r.reported) {
		count += r.graph.CountDeletedOutputs(id, subscriber.IsDeadLetters, scope)
	}
	return count
}
