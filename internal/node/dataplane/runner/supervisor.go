package runner

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// The delay before a restart doubles with each consecutive failure, between these bounds.
const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 30 * time.Second
)

// defaultRetryDelay follows the first failed attempt at a message. It quadruples, so that few attempts outlast an outage.
const defaultRetryDelay = time.Second

// supervisor keeps one instance of a task's code running. Each instance is launched, replayed and then processes new
// inputs, until it fails or its code is replaced. Its successor recovers from the log, as after a failover. If the log
// ends with steps of replaced code, an instance of that code first replays them, takes a checkpoint and ends.
type supervisor struct {
	task *ownedTask
	// instance is nil between two instances. Otherwise exactly one of replayer and processor drives it.
	instance  *instance
	replayer  *replayer
	processor *processor
	// trials describes the replays since an instance last processed new inputs.
	trials replayTrials
	// interrupted is the last batch that ended without the checksum that its effects need.
	interrupted interruptedBatch
	// checksumlessRevision is the last revision whose code has failed to compute such a checksum, or 0.
	checksumlessRevision uint64

	restartAlarm *platform.Alarm
	cancelLoad   func()
	// errorCount counts the consecutive instances that failed for another reason than a new message.
	errorCount uint32
	// state and reason describe the last failure, until an instance processes new inputs again.
	state, reason string
	// isHalted prevents any restart.
	isHalted bool
	// isLogOnly is controlstate.Task.IsLogOnly. It keeps the supervisor halted across revisions.
	isLogOnly bool
	// statelessRevision is the last revision whose code was stateless, with no task state in the log, or 0.
	statelessRevision uint64
	// keyedRevision and statefulRevision are the same for keyed and for stateful code.
	keyedRevision, statefulRevision uint64
}

// newSupervisor continues with the instance and the replay that a standby has prepared, if any. The first instance gets
// its history through provideHistory.
func newSupervisor(task *ownedTask, prepared preparation, isLogOnly bool) *supervisor {
	warm := prepared.instance
	s := &supervisor{task: task, cancelLoad: func() {}}
	s.restartAlarm = platform.NewAlarm(task.env.Clock, task.scheduleAdvance)
	if warm != nil && (warm.err != nil || isLogOnly) {
		warm.Close()
		warm = nil
	}
	if s.setLogOnly(isLogOnly); isLogOnly {
		return s
	}
	if warm == nil {
		s.launchCode(getCurrentCode(task.pipeline, task.id))
	} else if s.useInstance(warm); prepared.replayer != nil {
		s.replayer = prepared.replayer
		s.replayer.host, s.replayer.trials = inheritedReplayHost{s}, &s.trials
	}
	return s
}

// setLogOnly stops the task's code on this node, or allows it again.
func (s *supervisor) setLogOnly(isLogOnly bool) {
	if s.isLogOnly == isLogOnly {
		return
	}
	if s.isLogOnly = isLogOnly; isLogOnly {
		s.haltAsUnplaced()
	} else {
		s.retryTask()
	}
}

func (s *supervisor) haltAsUnplaced() {
	s.haltTask(StateUnplaced, fmt.Sprintf("node %q keeps the task's log, but does not meet its requirements", s.task.env.Self.Name))
}

// meetsConstraints is false after an update that requires labels which this node lacks, until the task has moved.
func (t *ownedTask) meetsConstraints() bool {
	if len(t.getStage().GetConstraints()) == 0 {
		return true
	}
	node, found := t.control.State().Node(t.env.Self.Name)
	return !found || node.HasLabels(t.getStage().GetConstraints())
}

func (s *supervisor) launchCode(code stageCode) {
	s.useInstance(s.task.isolation.launchCode(code))
}

func (s *supervisor) useInstance(launched *instance) {
	launched.onLaunch = s.task.scheduleAdvance
	s.instance, s.replayer = launched, &replayer{host: s, id: s.task.id, clock: s.task.env.Clock, inbox: s.task.inbox, instance: launched, trials: &s.trials}
}

// prepareReplayCode makes the instance one that may replay the history, which can take a new launch. It reports false
// if there is no such code.
func (s *supervisor) prepareReplayCode() bool {
	replay, task := s.replayer, s.task
	if s.isPipelineStale() {
		return false
	}
	code, err := selectReplayCode(task.pipeline, task.id, replay.history)
	switch {
	case replay.history.IsContinuous() && (err != nil || !s.instance.adoptCode(code)):
		s.restartReplay()
		return false
	case err != nil && replay.isFinal: // An earlier history may lack the checkpoint that covers its steps.
		s.haltTask(StateFailed, err.Error())
	case err == nil && !s.instance.adoptCode(code):
		s.instance.Close()
		if code.revision < task.pipeline.Revision {
			task.logEvent("retired code launched", "revision", code.revision)
		}
		if s.launchCode(code); replay.history != nil {
			s.replayer.setHistory(replay.history, replay.isFinal)
		}
	}
	return err == nil
}

// isPipelineStale reports, during a replay, whether the task has run a revision that this node has yet to learn of.
// An assignment can arrive before an earlier update.
func (s *supervisor) isPipelineStale() bool {
	history, revision := s.replayer.history, s.task.pipeline.Revision
	return revision < s.task.minRevision || history != nil && revision < history.MaxRevision
}

// provideHistory gives the instance a history to replay. Unless isFinal, it may be extended or replaced later.
func (s *supervisor) provideHistory(history *steplog.History, isFinal bool) {
	s.task.scheduleAdvance()
	if isFinal {
		s.haltIfAttemptsExhausted()
	}
	s.applyIsolation(history, isFinal)
	if s.replayer != nil && !s.replayer.setHistory(history, isFinal) {
		s.stop()
	}
}

// applyIsolation replaces a deferred instance, and one of a standby that must not replay in this process.
func (s *supervisor) applyIsolation(history *steplog.History, isFinal bool) {
	isolation := s.task.isolation
	switch isolation.followHistory(history, isFinal); {
	case s.instance == nil || !isolation.isDecided:
	case s.instance.isDeferred:
		s.launchCode(s.instance.stageCode)
	case isolation.isIsolated && !s.instance.isIsolated && s.task.findIsolatedLauncher(s.instance.stage.Handler) != nil:
		s.stop()
	}
}

func (s *supervisor) advanceInstance() {
	task := s.task
	if s.state == StateReplayDiverged && task.writer != nil && task.writer.State().GetDivergedRevision() < task.pipeline.Revision {
		task.writer.Append(steplog.NewDivergenceRecord(task.pipeline.Revision))
	}
	switch {
	case task.router.hasEnded() && s.state != StateDataUnavailable:
		if s.state, s.reason, s.isHalted = "", "", false; s.instance != nil {
			s.stop()
		}
	case s.isHalted || s.restartAlarm.IsPending():
	case task.writer != nil && task.awaitsImport():
		s.haltTask(StateFailed, IncompleteImportReason)
	case !task.meetsConstraints() && (s.instance == nil || spec.HasSameCode(s.instance.stage, task.getStage())):
		// Replaced code first takes its checkpoint, so that the next owner need not run it.
		s.haltAsUnplaced()
	case s.instance == nil:
		// A checkpoint in progress is completed first, so that the next instance starts from it.
		if task.writer != nil && !task.checkpointer.hasUnsentChunks() && !task.writer.HasQueuedEntries() {
			s.restartInstance()
		}
	case s.replayer != nil && !s.prepareReplayCode():
	case s.instance.err != nil:
		// Other nodes try only the current code, and without isolation.
		if describeRetiredCode(s.instance, getCurrentCode(task.pipeline, task.id)) == "" && !errors.Is(s.instance.err, executor.ErrFatalStart) {
			task.onLaunchFailure(task.id)
		}
		s.handleInstanceError("start the task", s.instance.err)
	case !s.instance.isReady:
	case !s.instance.traits.IsKeyed && task.keyed != nil && task.keyed.CountLiveBytes() > 0 && !task.router.isForwarding():
		s.statelessRevision, s.statefulRevision = 0, 0 // Moved entries can arrive after the code has started.
		s.haltTask(StateFailed, fmt.Sprintf("the code of revision %d is not keyed, %s; the state is kept: "+
			"update the pipeline with keyed code to resume, or submit a new pipeline to run without it", s.instance.revision, KeyedStateReason))
	case s.processor != nil:
		s.processor.advanceProcessing()
	case s.replayer.advanceReplay():
		s.processor = newProcessor(task, s.instance, s.replayer.backlog)
		s.replayer, s.trials, s.state, s.reason = nil, replayTrials{}, "", ""
		s.processor.advanceProcessing()
	}
	// The repetition of an undone change is accepted only with the kind of the code.
	if s.processor != nil || task.router.awaitsUndoneChange() && s.instance != nil && s.instance.isReady {
		s.recordCodeKind(s.instance.revision, s.instance.traits.IsKeyed, s.instance.traits.IsStateless)
	}
}

// recordCodeKind requires that the code of revision has reached the end of the log, or waits for an undone change of stages.
func (s *supervisor) recordCodeKind(revision uint64, isKeyed, isStateless bool) {
	switch {
	case isKeyed:
		s.keyedRevision = revision
	case isStateless:
		s.statelessRevision = revision
	default:
		s.statefulRevision = revision
	}
}

func (s *supervisor) restartInstance() {
	s.launchCode(getCurrentCode(s.task.pipeline, s.task.id))
	log := s.task.log
	s.cancelLoad = steplog.LoadHistory(s.task.env.Clock, log, log.LastIndex(), nil, func(history *steplog.History, err error) {
		s.cancelLoad = func() {} // Frees the loader and its history.
		if err != nil {
			s.task.reportDataLoss(err)
			return
		}
		s.provideHistory(history, true)
	})
}

// retryTask restarts a stopped task. A live instance is replaced at its next advance, if its code has changed.
func (s *supervisor) retryTask() {
	s.trials = replayTrials{}
	if s.instance == nil && s.state != StateDataUnavailable && !s.isLogOnly {
		s.stop()
		s.errorCount, s.state, s.reason, s.isHalted = 0, "", "", false
	}
}

// withholdBatch ends the instance without logging results, which no checksum covers.
func (s *supervisor) withholdBatch(steps []executor.Step, results []executor.Result, err error) {
	if err == nil {
		s.checksumlessRevision = s.instance.revision
	}
	s.interrupted = newInterruptedBatch(s.instance.revision, steps, results, err)
	s.task.logEvent("batch withheld", "steps", len(results))
	s.stop()
}

// lacksChecksums reports whether each step of running needs a snapshot instead of a checksum.
func (s *supervisor) lacksChecksums(running *instance) bool {
	return s.checksumlessRevision == running.revision
}

// handleMessageFailure follows the record of a failed attempt.
func (s *supervisor) handleMessageFailure(failure *steplogpb.Failure) {
	s.errorCount = 0
	s.task.isolation.noteFailure()
	stage, delay := s.task.getStage(), time.Duration(0)
	reason := fmt.Sprintf("attempt %d of %d at a message failed", failure.AttemptCount, stage.MaxAttempts)
	if failure.AttemptCount < stage.MaxAttempts {
		firstDelay := cmp.Or(time.Duration(stage.RetryDelayMs)*time.Millisecond, defaultRetryDelay)
		delay = backoff.ComputeDelay(firstDelay, maxRestartDelay, 2*int(failure.AttemptCount-1))
		reason += fmt.Sprintf(", and the next follows after %v", delay)
	}
	s.stopAndWait(delay, StateRecovering, appendMessageFailure(reason, failure))
	s.haltIfAttemptsExhausted()
}

// handleInstanceError handles a failure that no new message has caused. Such failures are retried without a limit.
func (s *supervisor) handleInstanceError(operation string, err error) {
	s.errorCount++
	s.task.isolation.noteFailure()
	reason := fmt.Sprintf("attempt %d to %s failed, and will be repeated%s", s.errorCount, operation,
		describeRetiredCode(s.instance, getCurrentCode(s.task.pipeline, s.task.id)))
	s.stopAndBackOff(s.errorCount, StateFailed, appendTaskError(reason, err.Error()))
}

func (s *supervisor) stopAndBackOff(failureCount uint32, state, reason string) {
	s.stopAndWait(backoff.ComputeDelay(minRestartDelay, maxRestartDelay, int(failureCount-1)), state, reason)
}

func (s *supervisor) stopAndWait(delay time.Duration, state, reason string) {
	s.stop()
	s.state, s.reason = state, reason
	s.task.env.Logger.Warn("task instance failed", "task", s.task.id.String(), "reason", reason)
	s.restartAlarm.Reset(delay)
}

func (s *supervisor) haltIfAttemptsExhausted() {
	stage := s.task.getStage()
	for _, failure := range s.task.writer.State().ListFailures(s.task.pipeline.Revision) {
		if failure.AttemptCount >= stage.MaxAttempts && !stage.DeadLetter {
			if failure.IsKeyed || failure.IsStateless { // A stored failure of protocol version 2 has no kind.
				s.recordCodeKind(failure.Revision, failure.IsKeyed, failure.IsStateless)
			}
			reason := fmt.Sprintf("a message failed %d attempts; update the pipeline with corrected code or with on_failure: dead_letter",
				failure.AttemptCount)
			s.haltTask(StateFailed, appendMessageFailure(reason, failure))
		}
	}
}

// haltTask stops the task until a new revision, or, for StateDataUnavailable, for the rest of this epoch.
func (s *supervisor) haltTask(state, reason string) {
	if s.state == StateDataUnavailable {
		return
	}
	s.stop()
	s.state, s.reason, s.isHalted = state, reason, true
	s.task.env.Logger.Error("task stopped", "task", s.task.id.String(), "state", state, "reason", reason)
}

// stop ends the instance. Unless the supervisor is halted, its next advance starts another.
func (s *supervisor) stop() {
	s.cancelLoad()
	s.restartAlarm.Stop()
	if s.processor != nil {
		s.processor.close()
	}
	if s.instance != nil {
		s.instance.Close()
	}
	s.instance, s.replayer, s.processor = nil, nil, nil
	s.task.scheduleAdvance()
}
