package standby

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
)

// maxStandbySessions bounds the nodes whose sessions one standby checks.
const maxStandbySessions = 16

// standby prepares the takeover of one task. Unless it is hot, it never restores or runs the task's code.
type standby struct {
	*dependencies
	// wasStandby is false for a candidate. instance and inbox may be nil.
	wasStandby bool
	instance   *taskcode.Instance
	inbox      *proxy.Inbox
	id         ident.TaskID
	replica    steplog.LocalReplica

	// isTakeoverLikely means that the owner is suspected, failed or draining.
	isTakeoverLikely bool
	cancelLoad       func()
	// hot is nil unless the standby replays continuously.
	hot   *hotReplay
	yield linkYield
	// smallCheckpointIndex is the last checkpoint that was found small. minStartIndex follows the one from which a hotReplay has started.
	smallCheckpointIndex, minStartIndex uint64
	// A candidate is no standby in the task's record. It prepares to succeed the owner of candidateEpoch, until candidateDeadline.
	candidateEpoch    uint64
	candidateDeadline time.Duration
	// stableBallot is that of the local replica when it was last read. awaitsStability means that it has prevented a launch.
	stableBallot                      uint64
	awaitsStability, hasReadStability bool
	nextStabilityReadTime             time.Duration
	// hasEnded means that this node has become the owner, or that another one is the standby.
	hasEnded bool
}

func newStandby(shared *dependencies, id ident.TaskID) *standby {
	return &standby{
		dependencies: shared,
		wasStandby:   true,
		id:           id,
		replica:      steplog.LocalReplica{Replicas: shared.logs, Task: id},
		cancelLoad:   func() {},
	}
}

// ensureSessions obtains network sessions with the owners of the task's upstream and downstream tasks.
func (s *standby) ensureSessions() {
	state := s.control.State()
	var nodes []string
	for _, neighbor := range slices.Concat(state.UpstreamTasks(s.id), state.DownstreamTasks(s.id)) {
		node := s.proxy.Locate(neighbor).Node
		if node != "" && node != s.env.Self.Name && len(nodes) < maxStandbySessions && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
			s.env.Network.EnsureSession(node)
		}
	}
}

// keepInstanceLaunched holds an instance of the current revision, if the stage asks for one or the task is moving here.
// A move thus does not wait for the launch, and learns whether the code can start on this node.
func (s *standby) keepInstanceLaunched(pipeline *controlstate.Pipeline) {
	if s.hot != nil {
		return
	}
	code := taskcode.GetCurrent(pipeline, s.id)
	record, found := s.control.State().Task(s.id)
	needsInstance := code.Stage.Standby || found && record.MoveID != 0 && record.Standby == s.env.Self.Name
	if s.instance != nil && (!needsInstance || !s.instance.Adopt(code) || s.instance.Err != nil) {
		s.closeInstance()
	}
	if s.instance == nil && needsInstance && s.mayRunHandler() {
		s.instance = taskcode.Launch(s.launcher, s.id, pipeline, code)
	}
}

// setTakeoverLikely starts or ends the subscriptions that the task would need. They fetch the inputs for its replay,
// and then the new ones, up to the credit of the inbox.
func (s *standby) setTakeoverLikely(isLikely bool) {
	if isLikely == s.isTakeoverLikely {
		return
	}
	s.isTakeoverLikely = isLikely
	if isLikely {
		s.downlink.addTakeover(func() bool { return s.isTakeoverLikely && !s.hasEnded })
		s.logs.Prepare(s.id)
		s.directories.followLog(s.id)
		s.ensureSessions()
	}
	switch {
	case s.hot != nil && s.hot.replayer != nil:
	case !isLikely:
		s.closeInbox()
	case len(s.control.State().UpstreamTasks(s.id)) > 0:
		s.cancelLoad = steplog.LoadHistory(s.env.Clock, s.replica, s.replica.CommitIndex(), nil, func(history *steplog.History, err error) {
			s.cancelLoad = func() {} // Frees the loader and its history.
			if err == nil && (s.hot == nil || s.hot.replayer == nil) {
				s.seekInbox(history.FindReplayStart())
			}
		})
	}
}

// followCheckpoints reports whether the standby needs to become hot. If mayStart, it does. The owner reports a large
// snapshot when it starts to write it, so the replay can start from an earlier checkpoint, or from the start of the log.
func (s *standby) followCheckpoints(mayStart bool) (needsStart bool) {
	if s.isTakeoverLikely || s.hot != nil || s.mustYieldLink() {
		return false
	}
	index := s.replica.FindCheckpointIndex()
	record, found := s.control.State().Task(s.id)
	needsStart = found && record.GetRecovery().NeedsHotStandby
	if index < s.minStartIndex || !needsStart && index == s.smallCheckpointIndex {
		return false
	}
	if first, last := s.logs.LocalCommitted(s.id); first > last || first > max(1, index) {
		return false
	}
	if !needsStart {
		checkpoint, found := s.replica.ReadCheckpoint(index)
		if needsStart = found && !checkpoint.HasStep && retention.NeedsHotStandby(int64(checkpoint.SnapshotBytes)); found && !needsStart {
			s.smallCheckpointIndex = index
		}
	}
	if needsStart = needsStart && s.mayRunHandler(); needsStart && mayStart {
		s.yield.recordStart(s.env.Clock.Now())
		s.minStartIndex, s.hot = index+1, startHotReplay(s)
	}
	return needsStart
}

// stopHotReplay discards the instance that has replayed, and its inputs.
func (s *standby) stopHotReplay() {
	if s.detachReplayer() != nil {
		s.closeInbox()
		s.closeInstance()
	}
}

// detachReplayer ends the hotReplay, and returns its replayer or nil.
func (s *standby) detachReplayer() *replay.Replayer {
	hot := s.hot
	if hot == nil {
		return nil
	}
	hot.stop()
	s.hot = nil
	return hot.replayer
}

// isPrepared reports whether a takeover would have to wait for no launch and for no large transfer.
func (s *standby) isPrepared() bool {
	first, _ := s.logs.LocalCommitted(s.id)
	hasLog := s.logs.IsReplicaCurrent(s.id) && first <= max(1, s.replica.FindCheckpointIndex())
	if !hasLog || !s.directories.followLog(s.id) || s.instance != nil && !s.instance.IsReady {
		return false
	}
	needsStart := s.followCheckpoints(false)
	return !needsStart && !s.isCatchingUp() && (!s.awaitsStability || s.mayRunHandler() || s.hasReadStability)
}

func (s *standby) isCatchingUp() bool { return s.hot != nil && !s.hot.hasCaughtUp }

func (s *standby) seekInbox(positions steplog.InputPositions) {
	if s.inbox == nil {
		s.inbox = s.proxy.NewInbox(s.id)
	}
	s.inbox.Seek(positions)
}

func (s *standby) closeInbox() {
	s.cancelLoad()
	if s.inbox != nil {
		s.inbox.Close()
	}
	s.inbox = nil
}

func (s *standby) closeInstance() {
	if s.instance != nil {
		s.instance.Close()
	}
	s.instance = nil
}
