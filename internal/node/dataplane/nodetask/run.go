package nodetask

import (
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/locallog"
	"furrow.example/furrow/internal/node/dataplane/rescale"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/stepper"
	"furrow.example/furrow/internal/node/dataplane/supervisor"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// run is one epoch of a task. It first reads the log, and then has its parts.
type run struct {
	*taskenv.Env
	*parts
	task       *task
	log        *locallog.Log
	supervisor *supervisor.Supervisor
	directory  *keyedstate.Directory
	cancelLoad func()
	// routedRevision is the revision whose readers the router has.
	routedRevision uint64
	startTime      time.Duration
}

// parts is what needs the log's history. None of it is nil.
type parts struct {
	appender  *steplog.Appender
	outputs   *outputs
	router    *rescale.Router
	retention *retention.Controller
	throttle  *admission.Throttle
	code      *supervisor.Running
}

// emptyControl keeps the parts from taking the record of the collector, which has the same id, for that of their task.
type emptyControl struct{ state *controlstate.State }

func (c emptyControl) State() *controlstate.State { return c.state }

// computeNextEpoch numbers the runs as the owners of a replicated task after its first. A handler that ends its node soon after
// each start is therefore isolated in the next run.
func computeNextEpoch(lastEpoch uint64) uint64 {
	return controlstate.ComputeNextRange(max(lastEpoch, controlstate.BallotRange))
}

func startRun(owner *task, pipeline *controlstate.Pipeline) *run {
	node := owner.node
	r := &run{task: owner, directory: node.Pages.NewDirectory(), startTime: node.env.Clock.Now()}
	r.log = locallog.Open(node.env, owner.getStorage().nameStream(entryStream), computeNextEpoch, r.handleCommit)
	record := &controlstate.Task{ID: owner.id, Epoch: r.log.Epoch(), HasClaims: true}
	r.Env = taskenv.New(node.env, emptyControl{controlstate.NewState()}, record, pipeline, r.advance)
	r.LogEvent("per-node task started", "pipeline", pipeline.Spec.Name, "stage", owner.stageName)
	config := supervisor.Config{Env: r.Env, Inbox: noUpstream{}, Launcher: node.Launcher, OnLaunchFailure: func(ident.TaskID, *furrowv1.StageSpec) {}}
	r.supervisor = supervisor.New(config, record, nil, nil)
	r.cancelLoad = steplog.LoadHistory(r.Clock, r.log, r.log.LastIndex(), nil, func(history *steplog.History, err error) {
		if err != nil {
			r.reportDataLoss(err)
			return
		}
		r.cancelLoad = r.directory.Load(r.Clock, r.log, history.State.KeyedStartIndex(), history.LastIndex, func(err error) { r.finishRecovery(history, err) })
	})
	return r
}

func (r *run) reportDataLoss(err error) {
	r.supervisor.ReportDataLoss(err)
	r.task.restartRun(r, err)
}

func (r *run) finishRecovery(history *steplog.History, err error) {
	r.cancelLoad = func() {} // Frees the loader and its history.
	spooled := newOutputs(r)
	if err == nil {
		err = spooled.spoolLoggedOutputs()
	}
	if _, codeErr := taskcode.SelectForReplay(r.Pipeline, r.ID, history); err == nil && codeErr != nil && history.MaxRevision <= r.Pipeline.Revision {
		err = errors.New("the record of the code that must replay its steps cannot be read")
	}
	if err != nil {
		r.reportDataLoss(err)
		return
	}
	r.connectParts(history, spooled)
	r.directory.OnDamage = func() {
		r.code.HaltTask(taskstatus.NewCondition(taskstatus.Recovering, "the directory of keyed state is damaged on disk, and will be rebuilt"))
		r.task.restartRun(r, nil)
	}
	r.task.feed.Start(history.State)
	r.appender.Append(&steplogpb.Record{}) // It stores the epoch before any step can use that as a fencing token.
	r.retention.ReleaseAfterCommit(history.CheckpointIndex, nil)
	r.appender.AfterCommit(func() { r.IsLogOpen = true })
	r.code.ProvideHistory(history)
}

func (r *run) connectParts(history *steplog.History, spooled *outputs) {
	env, feed := r.Env, r.task.feed
	r.parts = &parts{outputs: spooled}
	r.appender = steplog.NewAppender(r.Clock, r.log, history, spooled.addRecord)
	r.appender.GetMaxTTL = func() time.Duration { return r.MaxTTL }
	keyed := keyedstate.NewStore(r.directory, r.log, r.appender, r.reportDataLoss)
	r.router = rescale.NewRouter(rescale.Config{Env: env, Appender: r.appender, SetReadable: func([]ident.TaskID) {}})
	r.retention = retention.NewController(retention.Config{
		Env: env, Appender: r.appender, Keyed: keyed, Log: r.log, Inbox: noUpstream{}, Outbox: spooled,
		IsBlocked: func() bool { return r.throttle.IsBlocked() }, ReportDataLoss: r.reportDataLoss, ReportCheckpointError: r.supervisor.HandleCheckpointError,
	}, history.CheckpointBytes)
	r.throttle = admission.NewThrottle(admission.Config{
		Env: env, Log: r.log, Retention: r.retention, Keyed: keyed, Outbox: spooled,
		FreesInput: func() bool { return feed.CountBacklog() > 0 }, IsOutputFull: func() bool { return !r.IsLogOpen || feed.IsOutputFull() },
	})
	steps := stepper.New(stepper.Config{
		Env: env, Appender: r.appender, Log: r.log, Inbox: noUpstream{}, Publishes: feed, Keyed: keyed,
		Router: r.router, Retention: r.retention, Throttle: r.throttle, OnDeadLetter: func() {},
		AfterAcknowledged: func(callback func()) { r.appender.AfterCommit(func() { feed.AfterAcknowledged(callback) }) },
		GetDamageCount:    r.task.node.Spools.GetDamageCount,
		SpoolLimitBytes:   r.task.node.Spools.GetUsage().LimitBytes,
		TimerScope:        fmt.Sprintf("%s/%x/%d", r.Self.Name, r.Self.Incarnation, r.Epoch),
	})
	r.code = supervisor.NewRunning(r.supervisor, supervisor.RunningConfig{
		Appender: r.appender, Log: r.log, Router: r.router, Stepper: steps,
		HasUnsentChunks: r.retention.HasUnsentChunks, CountKeyedBytes: keyed.CountLiveBytes, AwaitsImport: func() bool { return false },
		ReleaseCode: func(revision uint64) { r.appender.AfterCommit(func() { r.task.releaseCode(revision) }) },
	})
}

func (r *run) advance() {
	if r.parts == nil {
		return
	}
	if failure, _ := r.supervisor.GetLastFailure(); r.code.HasLostData() {
		r.task.restartRun(r, errors.New(failure.Reason))
		return
	}
	if r.routedRevision != r.Pipeline.Revision && !r.code.IsWithinBatch() { // A batch is routed to the readers that its handler was given.
		r.routedRevision = r.Pipeline.Revision
		r.router.FollowPipeline()
	}
	r.retention.AdvanceCompaction()
	r.code.Stepper.ObserveQueue(r.task.feed.CountUntaken())
	r.code.Advance()
	r.retention.AppendChunks()
}

func (r *run) handleCommit(commitIndex uint64) {
	if r.parts != nil {
		r.appender.Commit(commitIndex)
		r.outputs.finishCommit()
		r.ScheduleAdvance()
	}
}

func (r *run) updatePipeline(pipeline *controlstate.Pipeline) {
	isNewRevision := pipeline.Revision != r.Pipeline.Revision
	if r.SetPipeline(pipeline); r.parts != nil {
		r.throttle.FollowPipeline()
	}
	if isNewRevision {
		r.supervisor.RetryTask()
	}
	r.ScheduleAdvance()
}

// close spools the outputs of all logged steps, which their fsync will precede.
func (r *run) close() {
	r.EndEpoch()
	r.cancelLoad()
	r.supervisor.RestartInstance()
	if r.parts != nil {
		r.throttle.Close()
		r.appender.Close()
		r.retention.Close()
		if err := r.outputs.spoolLoggedOutputs(); err != nil {
			r.Logger.Warn("outputs of a per-node task are unreadable", "task", r.ID.String(), "error", err) // The next run reports the loss.
		}
	}
	r.task.feed.Stop()
	r.log.Close()
	r.directory.Close()
}
