package replay

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
)

// Host is the user of a Replayer: the supervisor of an owner, or the hot replay of a standby.
type Host interface {
	GetPipeline() *controlstate.Pipeline
	ScheduleAdvance()
	LogEvent(event string, attributes ...any)
	// These end the replay. After RestartReplay, another one starts from the last checkpoint.
	RestartReplay()
	HandleInstanceError(operation string, err error)
	HaltTask(taskstatus.Condition)
}

// Inbox is the part of proxy.Inbox that a Replayer reads.
type Inbox interface {
	Seek(steplog.InputPositions)
	TakeFrom(upstream ident.TaskID) (proxy.Input, bool)
	Err() error
}

// Config names what a Replayer drives.
type Config struct {
	Host     Host
	Task     ident.TaskID
	Clock    platform.Clock
	Inbox    Inbox
	Instance *taskcode.Instance
}

// New returns a Replayer that waits for SetHistory. It adds its outcome to trials if the log does not confirm it.
func New(config Config, trials *Trials) *Replayer {
	return &Replayer{
		host: config.Host, id: config.Task, taskName: config.Task.String(), clock: config.Clock, inbox: config.Inbox, instance: config.Instance, trials: trials,
	}
}

// NewContinuous returns a Replayer that follows history while it grows. The inbox must be at the start of its replay.
func NewContinuous(config Config, history *steplog.History) *Replayer {
	history.MakeContinuous()
	r := New(config, nil)
	r.history = history
	return r
}

// Promote passes the replay of a standby to the task's owner.
func (r *Replayer) Promote(host Host, trials *Trials) { r.host, r.trials = host, trials }

// GetHistory returns the history, or nil, and whether it has the last step of the log.
func (r *Replayer) GetHistory() (history *steplog.History, isFinal bool) { return r.history, r.isFinal }

// GetBacklog describes the steps that were replayed.
func (r *Replayer) GetBacklog() Backlog { return r.backlog }

// GetAwaitedUpstream returns the task whose message the next step waits for, or 0.
func (r *Replayer) GetAwaitedUpstream() ident.TaskID { return r.awaitedUpstream }

// FreeSteps removes the steps of the history from memory. The Replayer must be idle.
func (r *Replayer) FreeSteps() { r.history.Steps, r.nextStepIndex = nil, 0 }
