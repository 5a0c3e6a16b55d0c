package runner

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxOnDemandBytes is the largest checkpoint interval whose inputs are fetched only when the owner is suspected.
	// The spare half of a 20 Mbit/s link carries that much between the suspicion and the assignment.
	maxOnDemandBytes = 320 << 10
	// hotReplayInterval is how often a hot standby reads new steps. It is less than the time from a suspicion to its verdict.
	hotReplayInterval = 100 * time.Millisecond
)

// needsHotStandby reports whether a recovery from a snapshot of that size may outlast the detection of a failure. The
// checkpointer bounds both the inputs and the handler time of a replay in proportion to the size.
func needsHotStandby(snapshotBytes int64) bool {
	return getIntervalBytes(snapshotBytes) > maxOnDemandBytes
}

// mustYieldLink reports whether the standby should be cold, because its copy of the inputs competes with the task's backlog.
// A takeover must then need no launch, and no more inputs than an inbox prefetches. It adds little to the delay of the backlog.
func (s *standby) mustYieldLink() bool {
	if s.isTakeoverLikely || !s.logs.IsOverloaded(s.id) {
		return false
	}
	pipeline, found := s.control.State().Pipeline(s.id.Pipeline())
	if !found || pipeline.Spec.Stages[s.id.StageIndex()].Standby {
		return false
	}
	checkpoint, found := s.replica.ReadCheckpoint(s.replica.FindCheckpointIndex())
	return found && getIntervalBytes(int64(checkpoint.SnapshotBytes)) <= proxy.InboxBytes
}

// hotReplay keeps the instance of a standby at the last step that this node knows to be committed. It implements replayHost.
type hotReplay struct {
	standby *standby
	// replayer is nil until the first history has been read.
	replayer                *replayer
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
		h.restartReplay()
		return
	}
	var prefix *steplog.History
	lastIndex := s.replica.CommitIndex()
	if h.replayer == nil {
		// The inputs of a history that was read before a slow launch would be trimmed by its end.
		if s.instance == nil {
			s.instance = launchInstance(s.launcher, s.id, h.getPipeline(), getCurrentCode(h.getPipeline(), s.id))
		}
		if !s.instance.isReady && s.instance.err == nil {
			h.loadAlarm.Reset(hotReplayInterval)
			return
		}
	} else if prefix = h.replayer.history; !h.replayer.isIdle() || lastIndex <= prefix.LastIndex {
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
			h.restartReplay()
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
	s.inbox.Watch(h.scheduleAdvance)
	history.MakeContinuous()
	h.replayer = &replayer{host: h, id: s.id, clock: s.env.Clock, inbox: s.inbox, instance: s.instance, history: history}
}

func (h *hotReplay) advanceReplay() {
	replay, pipeline := h.replayer, h.getPipeline()
	if pipeline.Revision < replay.history.MaxRevision {
		return
	}
	replay.inbox.FollowLayout()
	code, err := selectReplayCode(pipeline, replay.id, replay.history)
	switch {
	case err != nil || !replay.instance.adoptCode(code):
		h.abandonReplay("the log has steps of other code")
	case replay.instance.err != nil:
		h.handleInstanceError("start the task", replay.instance.err)
	case !h.hasCaughtUp && replay.precedesCheckpoint(h.standby.replica.FindCheckpointIndex()):
		h.restartReplay()
	case !replay.isIdle():
		replay.advanceReplay()
	default:
		if !h.hasCaughtUp && !replay.inbox.IsReceiving() && h.standby.env.Clock.Now()-h.loadTime <= hotReplayInterval {
			h.hasCaughtUp = true
			h.standby.env.Logger.Info("standby is hot", "task", replay.id.String(), "steps", replay.backlog.stepCount)
		}
		replay.history.Steps, replay.nextStepIndex = nil, 0
	}
}

func (h *hotReplay) getPipeline() *controlstate.Pipeline {
	pipeline, _ := h.standby.control.State().Pipeline(h.standby.id.Pipeline())
	return pipeline
}

func (h *hotReplay) scheduleAdvance() { h.advanceAlarm.FireWithin(0) }

// logEvent discards the events of a recovery, which describe only owners.
func (*hotReplay) logEvent(string, ...any) {}

func (h *hotReplay) restartReplay() {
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
	h.standby.keepInstanceLaunched(h.getPipeline())
}

func (h *hotReplay) haltTask(_, reason string) { h.abandonReplay(reason) }

func (h *hotReplay) handleInstanceError(operation string, err error) {
	h.abandonReplay(appendTaskError("failed to "+operation, err.Error()))
}
