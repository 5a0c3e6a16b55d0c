// Package egress keeps the cursors of the consumers that read a task's results and dead letters. It passes those consumers
// on when the pipeline's graph changes, and releases an ended task whose outputs are consumed.
package egress

import (
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/platform"
)

// Outbox is the part of proxy.Outbox that a CursorTable uses.
type Outbox interface {
	FindPosition(edge steplog.Edge, sequence uint64, known ...steplog.Position) steplog.Position
	FindSlowestEdge() (edge steplog.Edge, found bool)
	HasUnreleasedTaskEdge() bool
	Release(edge steplog.Edge, position steplog.Position)
	RequestRelease(isBlocked bool)
}

// Config connects a CursorTable to its task.
type Config struct {
	Env      *taskenv.Env
	Appender *steplog.Appender
	Outbox   Outbox
	// HasEnded reports whether the task has logged its last step.
	HasEnded func() bool
	// QueueOperation proposes an operation, after the earlier ones.
	QueueOperation func(controlstate.Operation)
}

// CursorTable answers the requests of consumers, whose cursors are records of the task's log.
type CursorTable struct {
	Config

	// isInheritanceComplete means that the pipeline's graph leaves the task no consumers to register or to report.
	isInheritanceComplete bool
	// reported holds the inheritances for which this owner has reported the task's consumers.
	reported []layout.InheritanceID
	// deferredCalls holds the subscriptions and deletions of consumers that wait for an inheritance, in their order.
	deferredCalls []*request.Call
	// deferralAlarm ends the wait of the subscriptions, and sets hasDeferralExpired until the inheritances are complete.
	deferralAlarm      *platform.Alarm
	hasDeferralExpired bool

	// isCheckingRelease means that a check for the release of the task waits for a commit, or has succeeded.
	isCheckingRelease bool
	isReleased        bool
	releaseAlarm      *platform.Alarm
	// adoptedVersion is the logged version at the start of this epoch, if all outputs were acknowledged then, or else 0.
	adoptedVersion uint64
}

// NewCursorTable must precede the first record of the epoch.
func NewCursorTable(config Config) *CursorTable {
	t := &CursorTable{Config: config}
	t.releaseAlarm = platform.NewAlarm(t.Env.Clock, func() {
		t.Outbox.RequestRelease(true)
		t.Env.ScheduleAdvance()
	})
	t.deferralAlarm = platform.NewAlarm(t.Env.Clock, func() {
		t.hasDeferralExpired = true
		t.executeDeferredCalls()
	})
	if t.areOutputsAcknowledged() {
		t.adoptedVersion = t.Appender.State().LayoutVersion()
	}
	return t
}

// Execute answers c, now or later, and reports false if it is no request about cursors.
func (t *CursorTable) Execute(c *request.Call) bool {
	switch operation := c.Request.Operation.(type) {
	case *proxypb.Request_OpenCursor:
		t.openCursor(c, operation.OpenCursor)
	case *proxypb.Request_SetCursor:
		t.setCursor(c, operation.SetCursor)
	default:
		return false
	}
	return true
}

// FollowPipeline follows a change of the pipeline's record.
func (t *CursorTable) FollowPipeline() { t.isInheritanceComplete = false }

// Close stops the table's timers.
func (t *CursorTable) Close() {
	t.releaseAlarm.Stop()
	t.deferralAlarm.Stop()
}
