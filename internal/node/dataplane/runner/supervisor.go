package runner

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// The delay before a restart doubles with each consecutive failure, between these bounds.
const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 30 * time.Second
)

// supervisor keeps one instance of a task's code running. Each instance is launched, replayed and then processes new
// inputs, until it fails or its revision is outdated. Its successor recovers from the log, as after a failover.
type supervisor struct {
	task *ownedTask
	// instance is nil between two instances. Otherwise exactly one of replayer and processor drives it.
	instance  *instance
	replayer  *replayer
	processor *processor

	restartAlarm *platform.Alarm
	cancelLoad   func()
	// errorCount counts the consecutive instances that failed for another reason than a new message.
	errorCount uint32
	// state and reason describe the last failure, until an instance processes new inputs again.
	state, reason string
	// isHalted prevents any restart.
	isHalted bool
	// statelessRevision is the last revision whose code was stateless, with no task state in the log, or 0.
	statelessRevision uint64
}

// newSupervisor starts with warm, if it is not nil. The first instance gets its history through provideHistory.
func newSupervisor(task *ownedTask, warm *instance) *supervisor {
	s := &supervisor{task: task, cancelLoad: func() {}}
	s.restartAlarm = platform.NewAlarm(task.env.Clock, task.scheduleAdvance)
	if warm != nil && (warm.err != nil || warm.revision != task.pipeline.Revision) {
		warm.Close()
		warm = nil
	}
	s.startInstance(warm)
	return s
}

func (s *supervisor) startInstance(warm *instance) {
	s.instance = warm
	if warm == nil {
		s.instance = launchInstance(s.task.launcher, s.task.id, s.task.pipeline)
	}
	s.instance.onLaunch = s.task.scheduleAdvance
	s.replayer = &replayer{task: s.task, instance: s.instance}
}

// provideHistory gives the instance a history to replay. Unless isFinal, it may be extended or replaced later.
func (s *supervisor) provideHistory(history *steplog.History, isFinal bool) {
	s.task.scheduleAdvance()
	if isFinal {
		s.haltIfAttemptsExhausted()
	}
	if s.replayer != nil && !s.replayer.setHistory(history, isFinal) {
		s.stop()
	}
}

func (s *supervisor) advanceInstance() {
	task := s.task
	switch {
	case s.isHalted || s.restartAlarm.IsPending():
	case s.instance == nil:
		// A checkpoint in progress is completed first, so that the next instance starts from it.
		if task.writer != nil && !task.checkpointer.hasUnsentChunks() {
			s.restartInstance()
		}
	case s.instance.err != nil:
		s.handleInstanceError("start the task", s.instance.err)
	case !s.instance.isReady:
	case s.processor != nil:
		s.processor.advanceProcessing()
	case s.replayer.advanceReplay():
		if s.instance.traits.IsStateless {
			s.statelessRevision = s.instance.revision
		}
		s.processor = newProcessor(task, s.instance, s.replayer.backlog)
		s.replayer, s.state, s.reason = nil, "", ""
		s.processor.advanceProcessing()
	}
}

func (s *supervisor) restartInstance() {
	s.startInstance(nil)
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

// handleNewRevision retries a stopped task, and replaces an instance that has processed nothing yet. A processor
// replaces its instance by itself, after a checkpoint.
func (s *supervisor) handleNewRevision() {
	if s.processor == nil && s.state != StateDataUnavailable {
		s.stop()
		s.errorCount, s.state, s.reason, s.isHalted = 0, "", "", false
	}
}

// handleMessageFailure follows the record of a failed attempt.
func (s *supervisor) handleMessageFailure(failure *steplogpb.Failure) {
	s.errorCount = 0
	reason := fmt.Sprintf("attempt %d of %d at message %s failed", failure.AttemptCount, s.task.getStage().MaxAttempts, failure.MessageId)
	s.stopAndBackOff(failure.AttemptCount, StateRecovering, appendTaskError(reason, failure.Error))
	s.haltIfAttemptsExhausted()
}

// handleInstanceError handles a failure that no new message has caused. Such failures are retried without a limit.
func (s *supervisor) handleInstanceError(operation string, err error) {
	s.errorCount++
	reason := fmt.Sprintf("attempt %d to %s failed, and will be repeated", s.errorCount, operation)
	s.stopAndBackOff(s.errorCount, StateFailed, appendTaskError(reason, err.Error()))
}

func (s *supervisor) stopAndBackOff(failureCount uint32, state, reason string) {
	s.stop()
	s.state, s.reason = state, reason
	s.task.env.Logger.Warn("task instance failed", "task", s.task.id.String(), "reason", reason)
	s.restartAlarm.Reset(min(maxRestartDelay, minRestartDelay<<min(failureCount-1, 16)))
}

func (s *supervisor) haltIfAttemptsExhausted() {
	stage := s.task.getStage()
	for _, failure := range s.task.writer.State().ListFailures(s.task.pipeline.Revision) {
		if failure.AttemptCount >= stage.MaxAttempts && !stage.DeadLetter {
			reason := fmt.Sprintf("message %s failed %d attempts; update the pipeline with corrected code or with on_failure: dead_letter",
				failure.MessageId, failure.AttemptCount)
			s.haltTask(StateFailed, appendTaskError(reason, failure.Error))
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
