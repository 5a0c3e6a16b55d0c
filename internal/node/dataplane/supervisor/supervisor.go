// Package supervisor keeps one instance of a task's code running. Each instance is launched, replayed and then processes new
// inputs, until it fails or its code is replaced. Its successor recovers from the log, as after a failover. If the log
// ends with steps of replaced code, an instance of that code first replays them, takes a checkpoint and ends.
//
// A Supervisor starts with the epoch, and can only replay. Once the log has been read, Running continues it.
package supervisor

import (
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The delay before a restart doubles with each consecutive failure, between these bounds.
const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 30 * time.Second
)

// Config connects a Supervisor to its task.
type Config struct {
	Env      *taskenv.Env
	Inbox    replay.Inbox
	Launcher executor.Launcher
	// OnLaunchFailure follows a failure to start the task's code that another node might not have.
	OnLaunchFailure func(task ident.TaskID, failed *furrowv1.StageSpec)
}

// Supervisor launches the instances of one epoch, and replays the part of the log that this node holds.
type Supervisor struct {
	Config
	// instance is nil between two instances. replayer is nil unless it drives the instance.
	instance *taskcode.Instance
	replayer *replay.Replayer
	// trials describes the replays since an instance last processed new inputs.
	trials    replay.Trials
	isolation handlerIsolation
	// onStop ends whatever else drives or prepares the instance.
	onStop       func()
	restartAlarm *platform.Alarm

	// minRevision is the MinRevision of the task's record, or the higher one that this owner is about to propose.
	minRevision uint64
	// errorCount counts the consecutive instances that failed for another reason than a new message.
	errorCount uint32
	// failure is the last one, until an instance processes new inputs again.
	failure taskstatus.Condition
	// isHalted prevents any restart.
	isHalted bool
	// isLogOnly is controlstate.Task.IsLogOnly. It keeps the supervisor halted across revisions.
	isLogOnly bool
}

// New continues with the instance and the replay that a standby has prepared, which may be nil.
func New(config Config, record *controlstate.Task, warm *taskcode.Instance, hot *replay.Replayer) *Supervisor {
	s := &Supervisor{Config: config, minRevision: record.MinRevision, onStop: func() {}}
	s.isolation = handlerIsolation{env: s.Env, launcher: s.Launcher, previousBallot: record.GetPreviousBaseBallot()}
	s.restartAlarm = platform.NewAlarm(s.Env.Clock, s.Env.ScheduleAdvance)
	if warm != nil && (warm.Err != nil || record.IsLogOnly) {
		warm.Close()
		warm = nil
	}
	if s.SetLogOnly(record.IsLogOnly); record.IsLogOnly {
		return s
	}
	if warm == nil {
		s.launchCode(s.getCurrentCode())
	} else if s.useInstance(warm); hot != nil {
		s.replayer = hot
		hot.Promote(inheritedReplayHost{replayHost{s}}, &s.trials)
	}
	return s
}

// SetLogOnly stops the task's code on this node, or allows it again.
func (s *Supervisor) SetLogOnly(isLogOnly bool) {
	if s.isLogOnly == isLogOnly {
		return
	}
	if s.isLogOnly = isLogOnly; isLogOnly {
		s.haltAsUnplaced()
	} else {
		s.RetryTask()
	}
}

func (s *Supervisor) haltAsUnplaced() {
	s.HaltTask(taskstatus.NewCondition(taskstatus.Unplaced, fmt.Sprintf("node %q keeps the task's log, but does not meet its requirements", s.Env.Self.Name)))
}

// checkConstraints halts the task and reports false after an update that requires labels which this node lacks. Replaced
// code first takes its checkpoint, so that the next owner need not run it.
func (s *Supervisor) checkConstraints() bool {
	stage := s.getCurrentCode().Stage
	if !spec.HasConstraints(stage) && len(stage.GetArtifacts()) == 0 {
		return true
	}
	node, found := s.Env.Control.State().Node(s.Env.Self.Name)
	if !found || node.MeetsConstraints(stage) || s.instance != nil && !spec.HasSameCode(s.instance.Stage, stage) {
		return true
	}
	s.haltAsUnplaced()
	return false
}

func (s *Supervisor) getCurrentCode() taskcode.Code {
	return taskcode.GetCurrent(s.Env.Pipeline, s.Env.ID)
}

func (s *Supervisor) launchCode(code taskcode.Code) { s.useInstance(s.isolation.launchCode(code)) }

func (s *Supervisor) useInstance(launched *taskcode.Instance) {
	launched.OnLaunch = s.Env.ScheduleAdvance
	config := replay.Config{Host: replayHost{s}, Task: s.Env.ID, Clock: s.Env.Clock, Inbox: s.Inbox, Instance: launched}
	s.instance, s.replayer = launched, replay.New(config, &s.trials)
}

func (s *Supervisor) isWaiting() bool { return s.isHalted || s.restartAlarm.IsPending() }

// checkInstance reports whether the instance has the right code, and has started. It handles a failed launch.
func (s *Supervisor) checkInstance() bool {
	if s.replayer != nil && !s.prepareReplayCode() {
		return false
	}
	if err := s.instance.Err; err != nil {
		// Other nodes try only the current code, and without isolation. For retired code, only their architecture is known.
		node, found := s.Env.Control.State().Node(s.Env.Self.Name)
		lacksArchitecture := found && !spec.SupportsArchitecture(s.instance.Stage, node.Architecture)
		if lacksArchitecture || spec.HasSameCode(s.instance.Stage, s.getCurrentCode().Stage) && !errors.Is(err, executor.ErrFatalStart) {
			s.OnLaunchFailure(s.Env.ID, s.instance.Stage)
		}
		s.HandleInstanceError("start the task", err)
		return false
	}
	return s.instance.IsReady
}

// IsInstanceReady reports whether an instance has started, and if so its traits.
func (s *Supervisor) IsInstanceReady() (traits executor.Traits, isReady bool) {
	if s.instance == nil {
		return traits, false
	}
	return s.instance.Traits, s.instance.IsReady
}

// GetLastFailure returns the last failure, and whether it prevents any restart. Its State is empty once an instance processes new inputs.
func (s *Supervisor) GetLastFailure() (failure taskstatus.Condition, isHalted bool) {
	return s.failure, s.isHalted
}

// HasLostData reports whether the task is halted for the rest of its epoch.
func (s *Supervisor) HasLostData() bool { return s.failure.State == taskstatus.DataUnavailable }

// RetryTask restarts a stopped task. A live instance is replaced at its next advance, if its code has changed.
func (s *Supervisor) RetryTask() {
	s.trials = replay.Trials{}
	if s.instance == nil && !s.HasLostData() && !s.isLogOnly {
		s.RestartInstance()
		s.errorCount, s.failure, s.isHalted = 0, taskstatus.Condition{}, false
	}
}

// HandleInstanceError handles a failure that no new message has caused. Such failures are retried without a limit.
func (s *Supervisor) HandleInstanceError(operation string, err error) {
	s.errorCount++
	s.isolation.noteFailure()
	reason := fmt.Sprintf("attempt %d to %s failed, and will be repeated%s", s.errorCount, operation, taskcode.DescribeRetired(s.instance.Code, s.getCurrentCode()))
	delay := backoff.ComputeDelay(minRestartDelay, maxRestartDelay, int(s.errorCount-1))
	s.restartAfter(delay, taskstatus.Failed, taskstatus.AppendTaskError(reason, err.Error()))
}

// HandleCheckpointError replaces the instance with one that starts from the previous checkpoint.
func (s *Supervisor) HandleCheckpointError(err error) {
	if !s.isHalted {
		s.restartAfter(minRestartDelay, taskstatus.Recovering, "a checkpoint failed, and will be repeated: "+err.Error())
	}
}

func (s *Supervisor) restartAfter(delay time.Duration, state taskstatus.State, reason string) {
	s.RestartInstance()
	s.failure = taskstatus.NewCondition(state, reason)
	s.Env.Logger.Warn("task instance failed", "task", s.Env.ID.String(), "reason", reason)
	s.restartAlarm.Reset(delay)
}

// ReportDataLoss halts the task for the rest of its epoch.
func (s *Supervisor) ReportDataLoss(err error) {
	s.HaltTask(taskstatus.NewCondition(taskstatus.DataUnavailable, err.Error()))
}

// HaltTask stops the task until a new revision, or, for taskstatus.DataUnavailable, for the rest of this epoch.
func (s *Supervisor) HaltTask(condition taskstatus.Condition) {
	if s.HasLostData() {
		return
	}
	s.RestartInstance()
	s.failure, s.isHalted = condition, true
	s.Env.Logger.Error("task stopped", "task", s.Env.ID.String(), "state", string(condition.State), "reason", condition.Reason)
}

// RestartInstance ends the instance. Unless the supervisor is halted or the epoch has ended, its next advance starts another.
func (s *Supervisor) RestartInstance() {
	s.onStop()
	s.restartAlarm.Stop()
	if s.instance != nil {
		s.instance.Close()
	}
	s.instance, s.replayer = nil, nil
	s.Env.ScheduleAdvance()
}
