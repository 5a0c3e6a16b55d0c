package standby

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
)

// hotReplayInterval is how often a hot standby reads new steps. It is less than the time from a suspicion to its verdict.
const hotReplayInterval = 100 * time.Millisecond

// mustYieldLink reports whether the standby should be cold, because its copy of the inputs competes with the task's backlog.
// A takeover must then need no launch, and no more inputs than an inbox prefetches. It adds little to the delay of the backlog.
func (s *standby) mustYieldLink() bool {
	if s.isTakeoverLikely || !s.logs.IsOverloaded(s.id) && s.yield.allowsReturn(s.env) {
		return false
	}
	pipeline, found := s.control.State().Pipeline(s.id.Pipeline())
	if !found || pipeline.Spec.Stages[s.id.StageIndex()].Standby {
		return false
	}
	checkpoint, found := s.replica.ReadCheckpoint(s.replica.FindCheckpointIndex())
	return found && retention.GetIntervalBytes(int64(checkpoint.SnapshotBytes)) <= proxy.InboxBytes
}

// hotReplay keeps the instance of a standby at the last step that this node knows to be committed. It implements replay.Host.
type hotReplay struct {
	standby *standby
	// replayer and history are nil until the first history has been read.
	replayer                *replay.Replayer
	history                 *steplog.History
	loadAlarm, advanceAlarm *platform.Alarm
	cancelLoad              func()
	// loadTime is when the replayer's history last had every committed step.
	loadTime    time.Duration
	hasCaughtUp bool
}

func startHotReplay(s *standby) *hotReplay {
	h := &hotReplay{standby: s, cancelLoad: func() {}}
	h.loadAlarm, h.advanceAlarm = platform.NewAlarm(s.env.Clock, h.loadSteps), platform.NewAlarm(s.env.Clock, h.advanceReplay)
	h.loadSteps()
	return h
}

func (h *hotReplay) stop() {
	h.cancelLoad()
	h.loadAlarm.Stop()
	h.advanceAlarm.Stop()
}

func (h *hotReplay) loadSteps() {
	s := h.standby
	if s.mustYieldLink() {
		s.env.Logger.Info("standby yields to an overloaded owner", "task", s.id.String())
		s.yield.recordYield(s.env.Clock.Now())
		h.RestartReplay()
		return
	}
	var prefix *steplog.History
	lastIndex := s.replica.CommitIndex()
	if h.replayer == nil {
		// The inputs of a history that was read before a slow launch would be trimmed by its end.
		if s.instance == nil {
			s.instance = taskcode.Launch(s.launcher, s.id, h.GetPipeline(), taskcode.GetCurrent(h.GetPipeline(), s.id))
		}
		if !s.instance.IsReady && s.instance.Err == nil {
			h.loadAlarm.Reset(hotReplayInterval)
			return
		}
	} else if prefix = h.history; !h.replayer.IsIdle() || lastIndex <= prefix.LastIndex {
		// The steps that a slow instance has yet to replay stay on disk.
		if lastIndex <= prefix.LastIndex {
			h.loadTime = s.env.Clock.Now()
		}
		h.loadAlarm.Reset(hotReplayInterval)
		h.advanceReplay()
		return
	}
	h.cancelLoad = steplog.LoadHistory(s.env.Clock, s.replica, lastIndex, prefix, func(history *steplog.History, err error) {
		switch {
		case err != nil || prefix != nil && history != prefix:
			h.RestartReplay()
			return
		case prefix == nil:
			h.startReplayer(history)
		}
		h.loadTime = s.env.Clock.Now()
		h.loadAlarm.Reset(hotReplayInterval)
		h.advanceReplay()
	})
}

func (h *hotReplay) startReplayer(history *steplog.History) {
	s := h.standby
	s.seekInbox(history.FindReplayStart())
	s.inbox.Watch(h.ScheduleAdvance)
	h.history = history
	h.replayer = replay.NewContinuous(replay.Config{Host: h, Task: s.id, Clock: s.env.Clock, Inbox: s.inbox, Instance: s.instance}, history)
}

func (h *hotReplay) advanceReplay() {
	s, pipeline := h.standby, h.GetPipeline()
	if pipeline.Revision < h.history.MaxRevision {
		return
	}
	s.inbox.FollowLayout()
	code, err := taskcode.SelectForReplay(pipeline, s.id, h.history)
	switch {
	case s.instance.HasOutdatedSecrets():
		h.RestartReplay()
	case err != nil || !s.instance.Adopt(code):
		h.abandonReplay("the log has steps of other code")
	case s.instance.Err != nil:
		h.HandleInstanceError("start the task", s.instance.Err)
	case !h.hasCaughtUp && h.replayer.PrecedesCheckpoint(s.replica.FindCheckpointIndex()):
		h.RestartReplay()
	case !h.replayer.IsIdle():
		h.replayer.Advance()
	default:
		if !h.hasCaughtUp && !s.inbox.IsReceiving() && h.standby.env.Clock.Now()-h.loadTime <= hotReplayInterval {
			h.hasCaughtUp = true
			h.standby.env.Logger.Info("standby is hot", "task", s.id.String(), "steps", h.replayer.GetBacklog().StepCount)
		}
		h.replayer.FreeSteps()
	}
}

func (h *hotReplay) GetPipeline() *controlstate.Pipeline {
	pipeline, _ := h.standby.control.State().Pipeline(h.standby.id.Pipeline())
	return pipeline
}

func (h *hotReplay) ScheduleAdvance() { h.advanceAlarm.FireWithin(0) }

// LogEvent discards the events of a recovery, which describe only owners.
func (*hotReplay) LogEvent(string, ...any) {}

func (h *hotReplay) RestartReplay() {
	s := h.standby
	s.stopHotReplay()
	if s.replica.FindCheckpointIndex() >= s.minStartIndex { // Waiting for the next tick would add its steps to the catch-up.
		s.downlink.queueCatchUp(s)
	}
	s.minStartIndex = 0
}

// abandonReplay leaves the standby cold until it has a later checkpoint than the one from which this replay started.
func (h *hotReplay) abandonReplay(reason string) {
	h.standby.env.Logger.Warn("standby replay stopped", "task", h.standby.id.String(), "reason", reason)
	h.standby.stopHotReplay()
	h.standby.keepInstanceLaunched(h.GetPipeline())
}

func (h *hotReplay) HaltTask(condition taskstatus.Condition) { h.abandonReplay(condition.Reason) }

func (h *hotReplay) HandleInstanceError(operation string, err error) {
	h.abandonReplay(taskstatus.AppendTaskError("failed to "+operation, err.Error()))
}
