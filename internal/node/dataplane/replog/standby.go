package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
)

const (
	// sessionCheckDelay combines the control changes of one burst into one pass over the standby tasks.
	sessionCheckDelay = time.Second
	// sessionCheckInterval bounds how long a session that its peer has lost stays unnoticed.
	sessionCheckInterval = 30 * time.Second
)

// Prepare obtains the network sessions that a failover of task to this node would use. It changes no stored state.
func (s *Service) Prepare(task ident.TaskID) {
	if record, found := s.control.State().Task(task); found {
		s.prepareSessions(record)
	}
}

// getCurrentManifest is local.KnownManifest without the manifests of earlier cluster generations.
func (s *Service) getCurrentManifest(local *replica.Replica) (known *manifest.Manifest, commitIndex uint64) {
	if known, commitIndex = local.KnownManifest(); known == nil || precedesGeneration(known, s.control.State().ConfigEpoch()) {
		return nil, 0
	}
	return known, commitIndex
}

// IsKnownReplica reports whether the latest manifest that this node has seen makes the named node a current replica.
func (s *Service) IsKnownReplica(task ident.TaskID, name string) bool {
	local, found := s.replicas.Find(task)
	if !found {
		return false
	}
	known, _ := s.getCurrentManifest(local)
	if known == nil {
		return false
	}
	replicas := known.LastSegment().Replicas
	return slices.ContainsFunc(replicas[:], func(member ident.Member) bool { return member.Name == name })
}

// IsReplicaCurrent reports whether this node is a replica that stores the last entry that it knows to be committed.
func (s *Service) IsReplicaCurrent(task ident.TaskID) bool {
	if !s.IsKnownReplica(task, s.env.Self.Name) {
		return false
	}
	_, commitIndex := s.getCurrentManifest(s.replicas.GetOrCreate(task))
	_, last := s.LocalCommitted(task)
	return last == commitIndex
}

// FindWriterEpoch returns the epoch in which the owner that this node last followed creates entries. It returns 0 unless
// that owner has reached minBallot.
func (s *Service) FindWriterEpoch(task ident.TaskID, minBallot uint64) uint64 {
	if known, _ := s.getCurrentManifest(s.replicas.GetOrCreate(task)); known != nil && known.Version.Epoch >= minBallot {
		return known.WriterEpoch()
	}
	return 0
}

// ReadLocal returns the data of the entry that the owner of epoch appended at index, if this node stores it. It does
// not tell whether that entry is committed.
func (s *Service) ReadLocal(task ident.TaskID, index, epoch uint64) (data []byte, found bool) {
	if local, hasReplica := s.replicas.Find(task); hasReplica {
		return local.Get(epoch, index)
	}
	return nil, false
}

// LocalCommitted returns the last range of entries that this node stores without a gap and knows to be committed.
// first exceeds last if there is none.
func (s *Service) LocalCommitted(task ident.TaskID) (first, last uint64) {
	first, last = 1, 0
	local, found := s.replicas.Find(task)
	if !found {
		return first, last
	}
	known, commitIndex := s.getCurrentManifest(local)
	if known == nil {
		return first, last
	}
	held := local.Holdings().Extents
	for start := known.FindHeld(held, 1); start <= commitIndex; start = known.FindHeld(held, last+1) {
		first, last = start, min(known.FindMissing(held, start)-1, commitIndex)
	}
	return first, last
}

// ReadLocalCommitted returns the entry at index, if this node stores it and knows it to be committed.
func (s *Service) ReadLocalCommitted(task ident.TaskID, index uint64) (Entry, bool) {
	local, found := s.replicas.Find(task)
	if !found {
		return Entry{}, false
	}
	known, commitIndex := s.getCurrentManifest(local)
	if known == nil || index > commitIndex {
		return Entry{}, false
	}
	epoch, _ := known.FindRun(index)
	data, found := local.Get(epoch, index)
	return Entry{Index: index, Epoch: epoch, Data: data}, found
}

// checkSessions keeps handshakes off the failover path of the tasks for which this node is the standby, and off the
// follower replacements of those that it owns.
func (s *Service) checkSessions() {
	standbyTasks := s.control.State().TasksWithEitherStandby(s.env.Self.Name)
	for _, task := range standbyTasks {
		s.prepareSessions(task)
	}
	for _, log := range s.listLogs() {
		s.scheduleHandshakes(log.witnesses.current.Members)
	}
	if len(standbyTasks) > 0 || len(s.logs) > 0 {
		s.sessionAlarm.Reset(sessionCheckInterval)
	}
}

func (s *Service) prepareSessions(task *controlstate.Task) {
	s.scheduleHandshakes(task.Witnesses.Members)
	local, found := s.replicas.Find(task.ID)
	if !found {
		return
	}
	if known, _ := s.getCurrentManifest(local); known != nil {
		for _, member := range known.LastSegment().Replicas {
			if member.Name != task.Owner.Name && member.Name != s.env.Self.Name && s.control.State().IsLive(member) {
				s.env.Network.EnsureSession(member.Name)
			}
		}
	}
}

func (s *Service) scheduleHandshakes(members []ident.Member) {
	for _, member := range members {
		node, found := s.control.State().Node(member.Name)
		if found && node.Status != controlstate.NodeDown && member.Name != s.env.Self.Name {
			s.env.Network.ScheduleHandshake(member.Name)
		}
	}
}
