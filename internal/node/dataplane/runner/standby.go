package runner

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

const (
	// maxOnDemandBytes is the largest checkpoint interval whose inputs are fetched only when the owner is suspected.
	// The spare half of a 20 Mbit/s link carries that much between the suspicion and the assignment.
	maxOnDemandBytes = 320 << 10
	// maxStandbySessions bounds the nodes whose sessions one standby checks.
	maxStandbySessions = 16
)

// preparation is what a standby passes to the task when this node is assigned. Its fields may be nil.
type preparation struct {
	wasStandby bool
	instance   *instance
	inbox      *proxy.Inbox
	keyed      *directoryLoader
}

// standby prepares the takeover of one task. It never restores or runs the task's code, so a false suspicion repeats
// no work of the task.
type standby struct {
	*dependencies
	preparation
	id      ident.TaskID
	replica steplog.LocalReplica

	// isTakeoverLikely means that the owner is suspected, failed or draining.
	isTakeoverLikely bool
	cancelLoad       func()
	// isCaching means that all inputs after the checkpoint at checkpointIndex are copied to this node's disk.
	isCaching       bool
	checkpointIndex uint64
	// hasEnded means that this node has become the owner, or that another one is the standby.
	hasEnded bool
}

func newStandby(shared *dependencies, id ident.TaskID) *standby {
	return &standby{
		dependencies: shared,
		preparation:  preparation{wasStandby: true, keyed: &directoryLoader{}},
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

// keepInstanceLaunched holds an instance of the current revision, if the stage asks for one.
func (s *standby) keepInstanceLaunched(pipeline *controlstate.Pipeline) {
	code := getCurrentCode(pipeline, s.id)
	if s.instance != nil && (!s.instance.adoptCode(code) || s.instance.err != nil) {
		s.closeInstance()
	}
	if s.instance == nil && pipeline.Spec.Stages[s.id.StageIndex()].Standby {
		s.instance = launchInstance(s.launcher, s.id, pipeline, code)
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
		s.ensureSessions()
	}
	switch {
	case s.isCaching:
	case !isLikely:
		s.closeInbox()
	case len(s.control.State().UpstreamTasks(s.id)) > 0:
		s.cancelLoad = steplog.LoadHistory(s.env.Clock, s.replica, s.replica.CommitIndex(), nil, func(history *steplog.History, err error) {
			s.cancelLoad = func() {} // Frees the loader and its history.
			if err == nil {
				s.seekInbox(history.FindReplayStart())
			}
		})
	}
}

// followCheckpoints keeps the inputs since the last checkpoint on disk, if they are too many to fetch on demand. Unless
// mayStart, it only maintains an existing cache. It reports whether the task needed a new one.
func (s *standby) followCheckpoints(mayStart bool) (needsStart bool) {
	if s.isTakeoverLikely {
		return false
	}
	if proxy.MustEvictCache(s.env.Store) {
		s.closeInbox()
		s.checkpointIndex = 0
		return false
	}
	index := s.replica.FindCheckpointIndex()
	if index == s.checkpointIndex || !s.isCaching && !proxy.HasCacheRoom(s.env.Store) {
		return false
	}
	checkpoint, found := s.replica.ReadCheckpoint(index)
	needsCache := found && getIntervalBytes(int64(checkpoint.SnapshotBytes)) > maxOnDemandBytes
	if needsStart = needsCache && !s.isCaching; needsStart && !mayStart {
		return true
	}
	if found {
		s.checkpointIndex = index
	}
	if !needsCache {
		s.closeInbox()
		return false
	}
	s.seekInbox(checkpoint.Inputs)
	s.inbox.EnableCache()
	s.isCaching = true
	return needsStart
}

// isReady reports whether a takeover would have to wait for no launch and for no large transfer.
func (s *standby) isReady() bool {
	first, _ := s.logs.LocalCommitted(s.id)
	hasLog := s.logs.IsReplicaCurrent(s.id) && first <= max(1, s.replica.FindCheckpointIndex())
	if !hasLog || !s.keyed.followLog(s.env.Clock, s.replica) || s.instance != nil && !s.instance.isReady {
		return false
	}
	needsCache := s.followCheckpoints(false)
	return !needsCache && !s.isFillingCache()
}

func (s *standby) isFillingCache() bool { return !s.hasEnded && s.isCaching && s.inbox.IsReceiving() }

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
	s.inbox, s.isCaching = nil, false
}

func (s *standby) closeInstance() {
	if s.instance != nil {
		s.instance.Close()
	}
	s.instance = nil
}
