package supervisor

import (
	"cmp"
	"fmt"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/rescale"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/stepper"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// defaultRetryDelay follows the first failed attempt at a message. It quadruples, so that few attempts outlast an outage.
const defaultRetryDelay = time.Second

// Log is the part of replog.Log that Running uses.
type Log interface {
	steplog.Reader
	LastIndex() uint64
	Ballot() uint64
	HasCheckpointCapacity() bool
}

// RunningConfig connects Running to the parts of a task that need its log.
type RunningConfig struct {
	Appender *steplog.Appender
	Log      Log
	Router   *rescale.Router
	Stepper  *stepper.Stepper
	// HasUnsentChunks reports whether a checkpoint is in progress, and CountKeyedBytes returns the size of the keyed state.
	HasUnsentChunks func() bool
	CountKeyedBytes func() int64
	// AwaitsImport reports whether an import of the state is incomplete.
	AwaitsImport func() bool
	// ReleaseCode follows the append of a checkpoint, after whose commit the task needs no code from before revision.
	ReleaseCode func(revision uint64)
}

// Running is the Supervisor of a task whose log has been read. It implements stepper.Host.
type Running struct {
	*Supervisor
	RunningConfig
	// machine is nil unless it drives the instance.
	machine    *stepper.Machine
	cancelLoad func()
	revisions  taskstatus.CodeRevisions
}

// NewRunning continues s. The instance waits for ProvideHistory.
func NewRunning(s *Supervisor, config RunningConfig) *Running {
	r := &Running{Supervisor: s, RunningConfig: config, cancelLoad: func() {}}
	s.onStop = func() {
		if r.cancelLoad(); r.machine != nil {
			r.machine.Close()
		}
		r.machine = nil
	}
	return r
}

// ProvideHistory gives the instance the history of the whole log.
func (r *Running) ProvideHistory(history *steplog.History) {
	r.Env.ScheduleAdvance()
	r.haltIfAttemptsExhausted()
	r.applyHistory(history, true)
}

// Advance starts whatever the instance, or its replacement, can do now.
func (r *Running) Advance() {
	if revision := r.Env.Pipeline.Revision; r.failure.State == taskstatus.ReplayDiverged && r.Appender.State().GetDivergedRevision() < revision {
		r.Appender.Append(steplog.NewDivergenceRecord(revision))
	}
	switch {
	case r.Router.HasEnded() && !r.HasLostData():
		if r.failure, r.isHalted = (taskstatus.Condition{}), false; r.instance != nil {
			r.RestartInstance()
		}
	case r.isWaiting():
	case r.AwaitsImport():
		r.HaltTask(taskstatus.DescribeIncompleteImport())
	case !r.checkConstraints():
	case r.instance == nil:
		// A checkpoint in progress is completed first, so that the next instance starts from it.
		if !r.HasUnsentChunks() && !r.Appender.HasQueuedEntries() {
			r.launchSuccessor()
		}
	case !r.checkInstance() || !r.checkKeyedState():
	case r.machine != nil:
		r.advanceMachine()
	case r.replayer.Advance():
		r.machine = r.Stepper.StartMachine(r, r.instance, r.replayer.GetBacklog())
		r.replayer, r.trials, r.failure = nil, replay.Trials{}, taskstatus.Condition{}
		r.advanceMachine()
	}
	// The repetition of an undone change is accepted only with the kind of the code.
	if traits, isReady := r.IsInstanceReady(); r.machine != nil || isReady && r.Router.AwaitsUndoneChange() {
		r.recordCodeKind(r.instance.Revision, traits.IsKeyed, traits.IsStateless)
	}
}

func (r *Running) advanceMachine() {
	if r.machine.IsWithinBatch() {
		r.machine.AdvanceBatch()
		return
	}
	isOutdated := !r.instance.Adopt(r.getCurrentCode())
	if !isOutdated && !r.checkCodeKind() {
		return
	}
	requiresCheckpoint := r.machine.RequiresCheckpoint(isOutdated)
	if !isOutdated && !requiresCheckpoint && !r.HasUnsentChunks() {
		r.releaseCode()
	}
	r.machine.Advance(requiresCheckpoint, func() bool { return isOutdated || r.isolation.needsOtherInstance(r.instance, r.logStability) })
}

// logStability tells later owners that this one has outlived the first steps of an in-process handler.
func (r *Running) logStability() {
	if r.Appender.State().StableBallot() < r.Log.Ballot() && r.Log.HasCheckpointCapacity() {
		r.Appender.Append(&steplogpb.Record{StableBallot: r.Log.Ballot()})
	}
}

// releaseCode requires that the task runs its current code, and that a checkpoint in its log covers all steps of retired code.
func (r *Running) releaseCode() {
	if revision := r.Env.Pipeline.GetCodeRevision(r.Env.ID.StageIndex()); revision > r.minRevision {
		r.minRevision = revision
		r.ReleaseCode(revision)
	}
}

func (r *Running) launchSuccessor() {
	r.launchCode(r.getCurrentCode())
	r.cancelLoad = steplog.LoadHistory(r.Env.Clock, r.Log, r.Log.LastIndex(), nil, func(history *steplog.History, err error) {
		r.cancelLoad = func() {} // Frees the loader and its history.
		if err != nil {
			r.ReportDataLoss(err)
			return
		}
		r.ProvideHistory(history)
	})
}

// HandleCheckpoint ends a series of failures.
func (r *Running) HandleCheckpoint() { r.errorCount = 0 }

// HandleMessageFailure follows the record of a failed attempt.
func (r *Running) HandleMessageFailure(failure *steplogpb.Failure) {
	r.errorCount = 0
	r.isolation.noteFailure()
	stage, delay := r.Env.GetStage(), time.Duration(0)
	reason := fmt.Sprintf("attempt %d of %d at a message failed", failure.AttemptCount, stage.MaxAttempts)
	if failure.AttemptCount < stage.MaxAttempts {
		firstDelay := cmp.Or(time.Duration(stage.RetryDelayMs)*time.Millisecond, defaultRetryDelay)
		delay = backoff.ComputeDelay(firstDelay, maxRestartDelay, 2*int(failure.AttemptCount-1))
		reason += fmt.Sprintf(", and the next follows after %v", delay)
	}
	r.restartAfter(delay, taskstatus.Recovering, appendMessageFailure(reason, failure))
	r.haltIfAttemptsExhausted()
}

func (r *Running) haltIfAttemptsExhausted() {
	stage := r.Env.GetStage()
	for _, failure := range r.Appender.State().ListFailures(r.Env.Pipeline.Revision) {
		if failure.AttemptCount >= stage.MaxAttempts && !stage.DeadLetter {
			if failure.IsKeyed || failure.IsStateless { // A stored failure of protocol version 2 has no kind.
				r.recordCodeKind(failure.Revision, failure.IsKeyed, failure.IsStateless)
			}
			reason := fmt.Sprintf("a message failed %d attempts; update the pipeline with corrected code or with on_failure: dead_letter",
				failure.AttemptCount)
			r.HaltTask(taskstatus.NewCondition(taskstatus.Failed, appendMessageFailure(reason, failure)))
		}
	}
}

// appendMessageFailure treats the message's id as confidential too, because it has the name of a timer or a producer.
func appendMessageFailure(reason string, failure *steplogpb.Failure) string {
	return taskstatus.AppendTaskError(reason, "message "+failure.MessageId+": "+failure.Error)
}

// IsProcessing reports whether an instance has reached the end of the log.
func (r *Running) IsProcessing() bool { return r.machine != nil }

// LogsInputs reports whether the running instance is stateful, so that its steps log their published payloads.
func (r *Running) LogsInputs() bool {
	return r.machine != nil && r.machine.GetKind() == steplogpb.CodeKind_CODE_KIND_STATEFUL
}

// IsWithinBatch reports whether steps have started that are not logged yet.
func (r *Running) IsWithinBatch() bool { return r.machine != nil && r.machine.IsWithinBatch() }

// GetFailure returns why the code cannot run, if it is halted or its last instance has failed by itself.
func (r *Running) GetFailure() (failure taskstatus.Condition, isStopped bool) {
	return r.failure, r.isHalted || r.failure.State == taskstatus.Failed
}

// AddStatus completes status with what only the instance knows.
func (r *Running) AddStatus(status *taskstatus.Status) {
	if status.CodeRevisions = r.revisions; r.machine != nil {
		status.CallTime = r.machine.GetCallTime()
	}
}
