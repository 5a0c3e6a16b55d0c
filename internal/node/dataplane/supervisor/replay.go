package supervisor

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// replayHost implements replay.Host.
type replayHost struct{ *Supervisor }

func (h replayHost) GetPipeline() *controlstate.Pipeline      { return h.Env.Pipeline }
func (h replayHost) ScheduleAdvance()                         { h.Env.ScheduleAdvance() }
func (h replayHost) RestartReplay()                           { h.RestartInstance() }
func (h replayHost) LogEvent(event string, attributes ...any) { h.Env.LogEvent(event, attributes...) }

// inheritedReplayHost hosts a replay that began on the standby. Only a replay from the last checkpoint may halt the task.
type inheritedReplayHost struct{ replayHost }

func (h inheritedReplayHost) HaltTask(taskstatus.Condition) { h.RestartReplay() }

// GetHistory returns the history that is being replayed, or nil.
func (s *Supervisor) GetHistory() (history *steplog.History) {
	if s.replayer != nil {
		history, _ = s.replayer.GetHistory()
	}
	return history
}

// ProvideLocalHistory gives the instance the committed entries of the local replica. They may be extended or replaced later.
func (s *Supervisor) ProvideLocalHistory(history *steplog.History) {
	s.Env.ScheduleAdvance()
	s.applyHistory(history, false)
}

// AdvanceLocalReplay continues the replay while the rest of the log is being read.
func (s *Supervisor) AdvanceLocalReplay() {
	if !s.isWaiting() && s.checkConstraints() && s.instance != nil && s.checkInstance() {
		s.replayer.Advance()
	}
}

// applyHistory first replaces a deferred instance, and one of a standby that must not replay in this process.
func (s *Supervisor) applyHistory(history *steplog.History, isFinal bool) {
	switch s.isolation.followHistory(history, isFinal); {
	case s.instance == nil || !s.isolation.isDecided:
	case s.instance.IsDeferred:
		s.launchCode(s.instance.Code)
	case s.isolation.isIsolated && !s.instance.IsIsolated && s.isolation.canIsolate(s.instance.Code):
		s.RestartInstance()
	}
	if s.replayer != nil && !s.replayer.SetHistory(history, isFinal) {
		s.RestartInstance()
	}
}

// prepareReplayCode makes the instance one that may replay the history, which can take a new launch. It reports false
// if there is no such code.
func (s *Supervisor) prepareReplayCode() bool {
	if s.isPipelineStale() {
		return false
	}
	history, isFinal := s.replayer.GetHistory()
	code, err := taskcode.SelectForReplay(s.Env.Pipeline, s.Env.ID, history)
	switch {
	case history.IsContinuous() && (err != nil || !s.instance.Adopt(code)):
		s.RestartInstance()
		return false
	case err != nil && isFinal: // An earlier history may lack the checkpoint that covers its steps.
		s.HaltTask(taskstatus.NewCondition(taskstatus.Failed, err.Error()))
	case err == nil && !s.instance.Adopt(code):
		s.instance.Close()
		if code.Revision < s.Env.Pipeline.Revision {
			s.Env.LogEvent("retired code launched", "revision", code.Revision)
		}
		if s.launchCode(code); history != nil {
			s.replayer.SetHistory(history, isFinal)
		}
	}
	return err == nil
}

// isPipelineStale reports, during a replay, whether the task has run a revision that this node has yet to learn of.
// An assignment can arrive before an earlier update.
func (s *Supervisor) isPipelineStale() bool {
	history, revision := s.GetHistory(), s.Env.Pipeline.Revision
	return revision < s.minRevision || history != nil && revision < history.MaxRevision
}

// IsBehindCheckpoint reports whether upstream tasks may have trimmed the next input of the replay.
func (s *Supervisor) IsBehindCheckpoint() bool { return s.replayer.IsBehindCheckpoint() }

// DescribeStart returns the condition of a task that processes no new input yet. isExhausted reports whether an upstream
// task has no further message.
func (r *Running) DescribeStart(isExhausted func(upstream ident.TaskID) bool) (condition taskstatus.Condition, isStarting bool) {
	switch {
	case r.instance == nil || !r.instance.IsReady:
		return taskstatus.NewCondition(taskstatus.Recovering, r.instance.ExplainWait()), true
	case r.replayer == nil:
		return condition, false
	case r.Router.AwaitsUndoneChange() && r.Appender.State().GetLayoutReaders() != nil:
		return taskstatus.DescribeUndoneChange(r.Router.DescribeLoggedChange()), true
	}
	condition = taskstatus.NewCondition(taskstatus.Recovering, "")
	switch upstream := r.replayer.GetAwaitedUpstream(); {
	case r.isPipelineStale():
		condition.Reason = fmt.Sprintf("the task has run a revision after %d, which its owner has yet to receive; "+
			"if a forced recovery has undone updates, repeat them", r.Env.Pipeline.Revision)
	case upstream == 0:
		condition.Reason = fmt.Sprintf("%d steps have been replayed", r.replayer.GetBacklog().StepCount)
	case isExhausted(upstream):
		condition.State, condition.Reason = taskstatus.DataUnavailable, "the log of "+r.Env.DescribeTask(upstream)+" ends before an input that replay needs"
	default:
		condition.Reason = "replay waits for inputs from " + r.Env.DescribeTask(upstream)
	}
	return condition, true
}
