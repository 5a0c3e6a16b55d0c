// Package standby does in advance whatever the takeover of a task needs and no ownership requires: it launches the code,
// fetches inputs, loads the directory of keyed state and, if the state is large, replays the log while it grows.
package standby

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/platform"
)

// Detector is the part of the failure detector that standbys use.
type Detector interface {
	Health(name string) detector.Health
	Watch(listener func(name string, health detector.Health))
}

// Config holds the services of the node that standbys use.
type Config struct {
	Control  taskenv.Control
	Detector Detector
	Logs     *replog.Service
	Proxy    *proxy.Proxy
	Launcher executor.Launcher
	Pages    *keyedstate.PageCache
}

// dependencies is what all standbys of a node share.
type dependencies struct {
	env         platform.Env
	control     taskenv.Control
	logs        *replog.Service
	proxy       *proxy.Proxy
	launcher    executor.Launcher
	downlink    *downlinkScheduler
	directories *directorySet
}

// isOwner includes a takeover whose assignment has not committed.
func (d *dependencies) isOwner(record *controlstate.Task) bool {
	location := d.proxy.Locate(record.ID)
	return record.Owner == d.env.Self || location.Epoch > record.Epoch && location.Node == d.env.Self.Name
}

// NewSet starts the standbys that the stored control state names. A restarted node may still be among them.
func NewSet(env platform.Env, config Config) *Set {
	shared := &dependencies{env: env, control: config.Control, logs: config.Logs, proxy: config.Proxy, launcher: config.Launcher}
	shared.downlink, shared.directories = newDownlinkScheduler(env, config.Logs.GetRecoveryBudget()), newDirectorySet(shared, config.Pages)
	s := &Set{dependencies: shared, detector: config.Detector, standbys: map[ident.TaskID]*standby{}, generation: config.Control.State().Generation()}
	s.tickAlarm = platform.NewAlarm(env.Clock, s.handleTick)
	s.detector.Watch(func(string, detector.Health) { s.checkOwners() })
	var stored controlstate.Change
	for _, record := range s.control.State().TasksWithEitherStandby(env.Self.Name) {
		stored.Tasks = append(stored.Tasks, record.ID)
	}
	s.HandleChange(stored)
	return s
}

// Preparation is what a standby passes to the task when this node takes it over. The task must close its parts.
type Preparation struct {
	// WasStandby means that the local replica has followed the last owner.
	WasStandby bool
	// Instance and Inbox may be nil. Replayer drives Instance if the standby was hot, and is nil otherwise.
	Instance *taskcode.Instance
	Inbox    *proxy.Inbox
	Replayer *replay.Replayer
	// Directory holds what has been loaded of the task's keyed state, possibly nothing.
	Directory *keyedstate.Directory
}

// Promote removes the standby of a task that this node now owns, if it has one, and returns what is prepared.
func (s *Set) Promote(id ident.TaskID) (prepared Preparation) {
	if promoted := s.standbys[id]; promoted != nil {
		promoted.cancelLoad()
		promoted.hasEnded = true
		prepared = Preparation{WasStandby: promoted.wasStandby, Instance: promoted.instance, Inbox: promoted.inbox, Replayer: promoted.detachReplayer()}
		delete(s.standbys, id)
	}
	prepared.Directory = s.directories.takeDirectory(id)
	return prepared
}

// ReserveDownlink defers the transfers of standbys and repairs to this node until isActive first returns false.
func (s *Set) ReserveDownlink(isActive func() bool) { s.downlink.addTakeover(isActive) }

// IsReady reports whether this node is the standby of a task, and has finished its preparations.
func (s *Set) IsReady(id ident.TaskID) bool {
	existing := s.standbys[id]
	return existing != nil && existing.isPrepared()
}

// HasLaunchFailed reports whether this node is the standby of a task, and has failed to start its code.
func (s *Set) HasLaunchFailed(id ident.TaskID) bool {
	existing := s.standbys[id]
	return existing != nil && existing.instance != nil && existing.instance.Err != nil
}
