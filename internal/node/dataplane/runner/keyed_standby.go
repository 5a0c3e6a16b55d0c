package runner

import (
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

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

// followLog starts to load the new records of replica, and reports whether a takeover would find little left to load.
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

// stopLoading returns what has been loaded, which the caller must close.
func (l *directoryLoader) stopLoading() *keyedstate.Directory {
	if l.cancelLoad != nil {
		l.cancelLoad()
	}
	return l.directory
}
