package standby

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// directorySet holds the directories of keyed state that this node prepares as a first or second standby.
type directorySet struct {
	*dependencies
	pages   *keyedstate.PageCache
	loaders map[ident.TaskID]*directoryLoader
}

func newDirectorySet(shared *dependencies, pages *keyedstate.PageCache) *directorySet {
	return &directorySet{dependencies: shared, pages: pages, loaders: map[ident.TaskID]*directoryLoader{}}
}

// isNeeded is false for the second standby of small state, which a takeover loads within milliseconds.
func (s *directorySet) isNeeded(record *controlstate.Task) bool {
	name := s.env.Self.Name
	return !s.isOwner(record) && (record.Standby == name || record.SecondStandby == name && record.GetRecovery().HasLargeState)
}

// followLogs advances every directory that is needed, and closes the others. It reports whether any is left.
func (s *directorySet) followLogs() bool {
	for _, id := range slices.Sorted(maps.Keys(s.loaders)) {
		if record, found := s.control.State().Task(id); !found || !s.isNeeded(record) {
			s.takeDirectory(id).Close()
		}
	}
	for _, record := range s.control.State().TasksWithEitherStandby(s.env.Self.Name) {
		if s.isNeeded(record) {
			s.followLog(record.ID)
		}
	}
	return len(s.loaders) > 0
}

// followLog starts to load the new records of a task, and reports whether a takeover would find little left to load.
func (s *directorySet) followLog(id ident.TaskID) (isReady bool) {
	if s.loaders[id] == nil {
		s.loaders[id] = &directoryLoader{directory: s.pages.NewDirectory()}
	}
	return s.loaders[id].followLog(s.env.Clock, steplog.LocalReplica{Replicas: s.logs, Task: id})
}

// takeDirectory returns what has been loaded of a task, possibly nothing. The caller must close it.
func (s *directorySet) takeDirectory(id ident.TaskID) *keyedstate.Directory {
	loader := s.loaders[id]
	if loader == nil {
		return s.pages.NewDirectory()
	}
	if delete(s.loaders, id); loader.cancelLoad != nil {
		loader.cancelLoad()
	}
	return loader.directory
}

// directoryLoader keeps a standby's directory of keyed state close to the end of its replica of the log, so that a
// takeover reads only the last records, whatever the size of the state.
type directoryLoader struct {
	directory *keyedstate.Directory
	// hasKeyedState describes the checkpoint at checkpointIndex.
	checkpointIndex uint64
	hasKeyedState   bool
	// cancelLoad is nil unless a load is running. isLoaded means that the last one succeeded.
	cancelLoad func()
	isLoaded   bool
}

func (l *directoryLoader) followLog(clock platform.Clock, replica steplog.LocalReplica) (isReady bool) {
	if index := replica.FindCheckpointIndex(); !l.hasKeyedState && index != l.checkpointIndex {
		if checkpoint, found := replica.ReadCheckpoint(index); found {
			l.checkpointIndex, l.hasKeyedState = index, checkpoint.HasKeyedState
		}
	}
	if l.hasKeyedState && l.cancelLoad == nil {
		finishLoad := func(err error) { l.cancelLoad, l.isLoaded = nil, err == nil }
		l.cancelLoad = steplog.LoadHistory(clock, replica, replica.CommitIndex(), nil, func(history *steplog.History, err error) {
			if err != nil {
				finishLoad(err)
				return
			}
			l.hasKeyedState = !history.HasSnapshot
			l.cancelLoad = l.directory.Load(clock, replica, history.State.KeyedStartIndex(), history.LastIndex, finishLoad)
		})
	}
	return !l.hasKeyedState || l.isLoaded
}
