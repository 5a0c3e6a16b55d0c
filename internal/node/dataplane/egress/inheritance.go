package egress

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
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
func (t *CursorTable) listPendingInheritances() []*controlstatepb.Inheritance {
	state := t.Appender.State()
	return slices.DeleteFunc(slices.Clone(t.Env.GetStageLayout().Inheritances), func(inheritance *controlstatepb.Inheritance) bool {
		_, hasPlaceholder := state.Cursor(getPlaceholder(inheritance))
		return inheritance.Version <= state.LayoutVersion() && !hasPlaceholder
	})
}

// PrepareSwitch precedes the record of a new layout version. It retains the outputs of that version for their consumers.
func (t *CursorTable) PrepareSwitch() {
	if history := t.Env.GetStageLayout(); history.ConsumersVersion > t.Appender.State().LayoutVersion() {
		t.registerConsumers(steplog.ResultEdge, history.Consumers.GetResults())
		t.registerConsumers(steplog.DeadLetterEdge, history.Consumers.GetDeadLetters())
	}
	for _, inheritance := range t.listPendingInheritances() {
		edge, placeholder := getPlaceholder(inheritance)
		t.registerConsumers(edge, []string{placeholder})
	}
}

// AdvanceInheritance registers the consumers that the task inherits, and reports those that other tasks inherit.
func (t *CursorTable) AdvanceInheritance() {
	if t.isInheritanceComplete {
		return
	}
	for _, inheritance := range t.listPendingInheritances() {
		if len(inheritance.Origins) == 0 && inheritance.Version <= t.Appender.State().LayoutVersion() {
			edge, placeholder := getPlaceholder(inheritance)
			for _, consumer := range inheritance.Consumers {
				// The consumer is older than this record, so no prepared deletion may exempt it.
				t.registerConsumer(&steplogpb.Cursor{Edge: uint32(edge), Consumer: consumer.Name, Scope: consumer.Scope, StartIndex: 1})
			}
			t.addDeletedCounts(edge, placeholder)
			t.appendCursor(&steplogpb.Cursor{Edge: uint32(edge), Consumer: placeholder, IsDeleted: true})
		}
	}
	pending := t.listPendingInheritances()
	if len(pending) == 0 {
		t.deferralAlarm.Stop()
		t.hasDeferralExpired = false
		t.executeDeferredCalls()
	}
	missing := t.Env.Graph.ListMissingReports(t.Env.ID)
	t.isInheritanceComplete = len(pending) == 0 && len(missing) == 0
	for _, target := range missing {
		isEarlier := func(own *controlstatepb.Inheritance) bool {
			return own.Version < target.Version && own.IsDeadLetters == target.IsDeadLetters
		}
		switch {
		case slices.Contains(t.reported, target) || slices.ContainsFunc(pending, isEarlier) || t.Env.Graph.AwaitsOtherPartitions(t.Env.ID, target):
		case t.lacksLog(int(target.StageIndex)) && (!t.HasEnded() || !t.areOutputsAcknowledged()): // A new consumer can read only here.
			t.releaseAlarm.FireWithin(taskenv.RetryInterval)
		default:
			t.reportConsumers(target)
		}
	}
}

// deferSubscription delays the creation of a cursor until the task can tell whether its consumer has missed the messages
// of deleted tasks. maxSubscriptionDeferral bounds that, so that consumers continue without a quorum.
func (t *CursorTable) deferSubscription(c *request.Call, edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) (isDeferred bool) {
	if t.hasDeferralExpired || !t.isDeletedCountUnknown(edge, consumer, scope) {
		return false
	}
	t.deferredCalls = append(t.deferredCalls, c)
	t.deferralAlarm.FireWithin(maxSubscriptionDeferral)
	return true
}

// isDeletedCountUnknown reports whether a pending report decides if the task counts any deleted messages for consumer.
func (t *CursorTable) isDeletedCountUnknown(edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) bool {
	return t.awaitsReports(edge) && t.countRepresentedOutputs(edge, consumer, scope) > 0
}

func (t *CursorTable) executeDeferredCalls() {
	deferred := t.deferredCalls
	t.deferredCalls = nil
	for _, c := range deferred {
		t.Execute(c)
	}
}

// awaitsReports reports whether other tasks have yet to name consumers of edge that the task inherits.
func (t *CursorTable) awaitsReports(edge steplog.Edge) bool {
	return slices.ContainsFunc(t.listPendingInheritances(), func(inheritance *controlstatepb.Inheritance) bool {
		return len(inheritance.Origins) > 0 && inheritance.IsDeadLetters == (edge == steplog.DeadLetterEdge)
	})
}

// lacksLog reports whether a task of the stage has yet to create its log.
func (t *CursorTable) lacksLog(stageIndex int) bool {
	return slices.ContainsFunc(t.Env.Graph.ListTasks(stageIndex), func(id ident.TaskID) bool {
		record, found := t.Env.Control.State().Task(id)
		return found && record.Witnesses.Generation == 0
	})
}

func (t *CursorTable) reportConsumers(target layout.InheritanceID) {
	report := controlstate.ReportConsumers{Task: t.Env.ID, Inheritance: target}
	for _, cursor := range listConsumerCursors(t.Appender.State()) {
		report.Consumers = append(report.Consumers, encodeConsumer(cursor))
	}
	t.reported = append(t.reported, target)
	t.Appender.Append(&steplogpb.Record{ReportedVersion: target.Version})
	t.Appender.AfterCommit(func() { t.QueueOperation(report) })
}

func encodeConsumer(cursor steplog.Cursor) *controlstatepb.InheritedConsumer {
	return &controlstatepb.InheritedConsumer{Name: cursor.Consumer, IsDeadLetters: cursor.Edge == steplog.DeadLetterEdge, Scope: cursor.Scope}
}

// addDeletedCounts completes the cursors that were created after placeholder, while their consumers might have been inherited.
func (t *CursorTable) addDeletedCounts(edge steplog.Edge, placeholder string) {
	state := t.Appender.State()
	start, _ := state.Cursor(edge, placeholder)
	for _, cursor := range listConsumerCursors(state) {
		isNew := cursor.StartIndex > start.StartIndex || start.Sequence == 0 && len(t.Env.GetStageLayout().Inheritances) == 1
		if count := t.countDeletedMessages(edge, cursor.Consumer, cursor.Scope); cursor.Edge == edge && isNew && count > cursor.DeletedCount {
			raised := &steplogpb.Cursor{Edge: uint32(edge), Consumer: cursor.Consumer, Position: cursor.Encode(), DeletedCount: count}
			if t.Env.Control.State().HasProtocol4() {
				raised.NoticeIndex = t.Appender.GetNextIndex()
			}
			t.appendCursor(raised)
		}
	}
}

// countDeletedMessages returns the messages of deleted tasks that a consumer without a cursor has missed.
func (t *CursorTable) countDeletedMessages(edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) uint64 {
	isInherited := slices.ContainsFunc(t.listPendingInheritances(), func(inheritance *controlstatepb.Inheritance) bool {
		return slices.ContainsFunc(inheritance.Consumers, func(inherited *controlstatepb.InheritedConsumer) bool { return inherited.Name == consumer })
	})
	if isInherited || t.awaitsReports(edge) {
		return 0
	}
	return t.countRepresentedOutputs(edge, consumer, scope)
}

// countRepresentedOutputs includes the counts of the tasks that will inherit consumer from this one. They report none to it.
func (t *CursorTable) countRepresentedOutputs(edge steplog.Edge, consumer string, scope furrowv1.ConsumerScope) (count uint64) {
	subscriber := encodeConsumer(steplog.Cursor{Edge: edge, Consumer: consumer, Scope: scope})
	for _, id := range t.Env.Graph.ListRepresentedTasks(t.Env.ID, subscriber, t.reported) {
		count += t.Env.Graph.CountDeletedOutputs(id, subscriber.IsDeadLetters, scope)
	}
	return count
}

func (t *CursorTable) registerConsumers(edge steplog.Edge, consumers []string) {
	for _, consumer := range consumers {
		t.registerConsumer(&steplogpb.Cursor{Edge: uint32(edge), Consumer: consumer})
	}
}
