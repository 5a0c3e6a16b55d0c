package standby

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

const (
	// standbyTickInterval is the period of the one timer that all standbys of a node share.
	standbyTickInterval = 2 * time.Second
	// ticksPerRenewal is the number of ticks after which sessions are checked, and failed launches repeated.
	ticksPerRenewal = 15
)

// Set keeps a standby for each task whose record names this node as its standby.
type Set struct {
	*dependencies
	detector  Detector
	standbys  map[ident.TaskID]*standby
	tickAlarm *platform.Alarm
	tickCount int
	// generation is the cluster generation in which the standbys started.
	generation uint64
}

// AddCandidate starts a standby that ends within two ticks, unless the task's record names this node by then.
func (s *Set) AddCandidate(record *controlstate.Task) {
	candidate := s.standbys[record.ID]
	if candidate == nil {
		candidate = newStandby(s.dependencies, record.ID)
		candidate.wasStandby = false // Its replica may be outdated.
		s.standbys[record.ID] = candidate
		s.tickAlarm.FireWithin(standbyTickInterval)
	}
	candidate.candidateEpoch, candidate.candidateDeadline = record.Epoch, s.env.Clock.Now()+standbyTickInterval
	candidate.setTakeoverLikely(true)
}

func (s *Set) isCandidateFor(record *controlstate.Task) bool {
	existing := s.standbys[record.ID]
	return existing != nil && existing.candidateEpoch == record.Epoch && s.env.Clock.Now() < existing.candidateDeadline
}

// HandleChange runs for every command of the cluster, so it visits all standbys only when a node has changed.
func (s *Set) HandleChange(change controlstate.Change) {
	pipelines := slices.Clone(change.Pipelines)
	for _, id := range change.Tasks {
		s.reconcileStandby(id)
		pipelines = append(pipelines, id.Pipeline())
	}
	slices.Sort(pipelines)
	for _, pipeline := range slices.Compact(pipelines) {
		for _, record := range s.control.State().TasksOfPipeline(pipeline) {
			if existing := s.standbys[record.ID]; existing != nil {
				s.renew(existing)
				s.checkOwner(existing)
			}
		}
	}
	if len(change.Nodes) > 0 {
		s.checkOwners()
	}
}

func (s *Set) reconcileStandby(id ident.TaskID) {
	record, found := s.control.State().Task(id)
	if found && s.directories.isNeeded(record) {
		s.tickAlarm.FireWithin(standbyTickInterval)
	}
	switch existing, isStandby := s.standbys[id], found && s.isStandbyOf(record); {
	case existing == nil && isStandby:
		s.standbys[id] = newStandby(s.dependencies, id)
	case existing != nil && isStandby:
		existing.wasStandby = true
	case existing != nil && (!found || !s.isCandidateFor(record)):
		s.removeStandby(existing)
	}
}

func (s *Set) removeStandby(existing *standby) {
	existing.stopHotReplay()
	existing.closeInbox()
	existing.closeInstance()
	existing.hasEnded = true
	delete(s.standbys, existing.id)
}

// DiscardEarlierGeneration ends all preparations after a forced recovery, whose logs may lack the entries that they have
// read. That recovery changes the record of every placed task, which starts new standbys.
func (s *Set) DiscardEarlierGeneration() {
	if s.generation == s.control.State().Generation() {
		return
	}
	s.generation = s.control.State().Generation()
	for _, existing := range s.listStandbys() {
		s.removeStandby(existing)
	}
	for _, id := range slices.Sorted(maps.Keys(s.directories.loaders)) {
		s.directories.takeDirectory(id).Close()
	}
}

// isStandbyOf includes a standby that the target of a move has displaced. It succeeds that target again.
func (s *Set) isStandbyOf(record *controlstate.Task) bool {
	isDisplaced := record.SecondStandby == s.env.Self.Name && record.MoveID != 0 && s.standbys[record.ID] != nil
	return (record.Standby == s.env.Self.Name || isDisplaced) && !s.isOwner(record)
}

func (s *Set) checkOwners() {
	for _, existing := range s.listStandbys() {
		s.checkOwner(existing)
	}
}

func (s *Set) checkOwner(existing *standby) {
	state := s.control.State()
	record, found := state.Task(existing.id)
	if !found || !s.isStandbyOf(record) {
		return // The detector has seen a change that HandleChange is about to see.
	}
	owner, found := state.Node(record.Owner.Name)
	isUp, health := found && owner.Member == record.Owner && owner.Status == controlstate.NodeUp, s.detector.Health(record.Owner.Name)
	// The prefetch may itself overload a link, which must not end it.
	existing.setTakeoverLikely(!isUp || existing.isTakeoverLikely && health != detector.Alive || s.logs.ExpectsTakeover(record.ID, health))
}

func (s *Set) handleTick() {
	s.tickCount++
	for _, existing := range s.listStandbys() {
		if s.reconcileStandby(existing.id); existing.hasEnded {
			continue
		}
		if needsStart := existing.followCheckpoints(false); needsStart {
			s.downlink.queueCatchUp(existing)
		}
		if s.tickCount%ticksPerRenewal == 0 || existing.awaitsStability || existing.instance != nil && existing.instance.HasOutdatedSecrets() {
			s.renew(existing)
		}
	}
	if s.directories.followLogs() || len(s.standbys) > 0 {
		s.tickAlarm.Reset(standbyTickInterval)
	}
}

func (s *Set) renew(existing *standby) {
	pipeline, _ := s.control.State().Pipeline(existing.id.Pipeline())
	existing.keepInstanceLaunched(pipeline)
	existing.ensureSessions()
}

func (s *Set) listStandbys() []*standby { return platform.ListSortedValues(s.standbys) }
