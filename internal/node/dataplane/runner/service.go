// Package runner runs the tasks that this node owns. It only connects packages that do not know it, or a task as a whole.
//
// Service follows the control state and starts an ownedTask for each assignment. That begins as a recoveringTask, which
// reads the log, and becomes a runningTask, which has these parts:
//
//   - steplog.Appender is the only way to write the log.
//   - request receives the calls of gateways, which ingress, egress and statetransfer answer.
//   - supervisor launches the task's code. replay brings it to the end of the log, and stepper then runs new steps.
//   - rescale routes them, admission limits them by the space on the disks, and retention frees that space.
//
// Package standby does in advance whatever needs no ownership.
package runner

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/standby"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Control is the part of the control plane that tasks use.
type Control interface {
	proxy.Control
	Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
}

// dependencies is what all tasks of a node share.
type dependencies struct {
	env        platform.Env
	control    Control
	logs       *replog.Service
	launcher   executor.Launcher
	proxy      *proxy.Proxy
	pages      *keyedstate.PageCache
	operations *operationQueue

	onLaunchFailure func(ident.TaskID, *furrowv1.StageSpec)
	explainUnplaced func(ident.TaskID) string
	// ReadFleetTime is that of stepper.Config.
	ReadFleetTime func() (time.Time, bool)
	// suspensions holds the pipeline of each recent call of SuspendPublishing, or 0 if it was released.
	suspensions map[uint64]ident.PipelineID
}

// Service runs every task whose owner is this incarnation of this node.
type Service struct {
	*dependencies
	// tasks keeps a fenced task until its record changes, so that no epoch is started twice.
	tasks       map[ident.TaskID]*ownedTask
	standbys    *standby.Set
	reporter    *recoveryReporter
	startChecks map[uint64]*startCheck
}

// New starts the Service.
func New(env platform.Env, control Control, detector standby.Detector, logs *replog.Service, launcher executor.Launcher) *Service {
	shared := &dependencies{
		env: env, control: control, logs: logs, launcher: launcher, pages: keyedstate.NewPageCache(env.Store), operations: newOperationQueue(env.Clock, control),
		onLaunchFailure: func(ident.TaskID, *furrowv1.StageSpec) {},
		explainUnplaced: func(ident.TaskID) string { return "" }, suspensions: map[uint64]ident.PipelineID{},
	}
	s := &Service{dependencies: shared, tasks: map[ident.TaskID]*ownedTask{}, startChecks: map[uint64]*startCheck{}}
	s.proxy = proxy.New(env, proxy.Config{Control: control, Replicas: logs, Service: platform.ServiceDelivery, OnMessage: s.handleMessage})
	s.standbys = standby.NewSet(env, standby.Config{Control: control, Detector: detector, Logs: logs, Proxy: s.proxy, Launcher: launcher, Pages: s.pages})
	s.reporter = newRecoveryReporter(env.Clock, control, s.listOpenTasks)
	control.Watch(s.handleChange)
	logs.WatchTakeovers(s.takeOverTask)
	env.Network.OnReconnect(s.probeNode)
	return s
}

// GetPageCache returns the node's only cache of keyed directories.
func (s *Service) GetPageCache() *keyedstate.PageCache { return s.pages }

// IsStandbyReady reports whether this node is the standby of a task, and has finished its preparations.
func (s *Service) IsStandbyReady(id ident.TaskID) bool { return s.standbys.IsReady(id) }

// HasStandbyLaunchFailed reports whether this node is the standby of a task, and has failed to start its code.
func (s *Service) HasStandbyLaunchFailed(id ident.TaskID) bool { return s.standbys.HasLaunchFailed(id) }

// ListStatuses returns the status of each task that this node owns, sorted by task.
func (s *Service) ListStatuses() []taskstatus.Status {
	var statuses []taskstatus.Status
	for _, task := range s.listOpenTasks() {
		if task.isAcquired {
			statuses = append(statuses, task.getStatus())
		}
	}
	return statuses
}

// WatchLaunchFailures sets the listener for each failure to start the code of a task that this node owns.
func (s *Service) WatchLaunchFailures(listener func(ident.TaskID, *furrowv1.StageSpec)) {
	s.onLaunchFailure = listener
}

// SetUnplacedExplainer sets the source of the reason of a task in taskstatus.Unplaced.
func (s *Service) SetUnplacedExplainer(explain func(ident.TaskID) string) {
	s.explainUnplaced = explain
}

// PrepareTakeover makes this node act as the standby of a task whose owner and standby are both suspected.
func (s *Service) PrepareTakeover(record *controlstate.Task) { s.standbys.AddCandidate(record) }

func (s *Service) listOpenTasks() []*ownedTask {
	var tasks []*ownedTask
	for _, id := range slices.Sorted(maps.Keys(s.tasks)) {
		if task := s.tasks[id]; !task.IsClosed() {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

func (s *Service) handleChange(change controlstate.Change) {
	s.standbys.DiscardEarlierGeneration()
	for _, id := range change.Tasks {
		s.reconcileTask(id)
	}
	if len(change.Pipelines) > 0 {
		for _, task := range s.listOpenTasks() {
			if pipeline, found := s.control.State().Pipeline(task.ID.Pipeline()); found && pipeline != task.Pipeline {
				task.updatePipeline(pipeline)
			}
		}
	}
	for _, name := range change.Nodes {
		if node, found := s.control.State().Node(name); found && node.Status != controlstate.NodeDown {
			s.probeNode(name)
		}
	}
	s.standbys.HandleChange(change)
}

func (s *Service) probeNode(name string) {
	for _, task := range s.listOpenTasks() {
		task.outbox.ProbeNode(name)
	}
}

func (s *Service) reconcileTask(id ident.TaskID) {
	record, found := s.control.State().Task(id)
	isOwner := found && record.Owner == s.env.Self
	switch task := s.tasks[id]; {
	case task != nil && found && record.Epoch < task.Epoch:
		return
	case task == nil || !isOwner || record.Epoch != task.Epoch:
		if s.removeTask(id); !isOwner {
			return
		}
		s.addTask(record)
	}
	s.tasks[id].supervisor.SetLogOnly(record.IsLogOnly) // A takeover may have expected the other value.
	s.tasks[id].confirmAssignment()
	s.reporter.scheduleReport()
}

// takeOverTask starts a task whose assignment to this node has not committed.
func (s *Service) takeOverTask(expected *controlstate.Task, ballot uint64) {
	if task := s.tasks[expected.ID]; task == nil || task.IsClosed() && (task.Epoch < expected.Epoch || !task.isAssigned) {
		s.proxy.RecordTakeover(expected.ID, expected.Epoch, ballot)
		s.addTask(expected)
	}
}

func (s *Service) addTask(record *controlstate.Task) {
	pipeline, _ := s.control.State().Pipeline(record.ID.Pipeline())
	task := startTask(s.dependencies, record, pipeline, s.standbys.Promote(record.ID))
	s.tasks[record.ID] = task
	if isTakeover := record.Witnesses.Generation > 0; isTakeover {
		s.standbys.ReserveDownlink(task.needsDownlink)
	}
}

func (s *Service) removeTask(id ident.TaskID) {
	if task := s.tasks[id]; task != nil {
		task.close()
		delete(s.tasks, id)
	}
}

// handleLookup raises the ballot of a lookup whenever it passes it on, so none travels in a circle.
func (s *Service) handleLookup(id ident.TaskID, lookup *proxypb.Lookup) {
	if task := s.tasks[id]; task != nil && !task.IsClosed() && task.log.Ballot() >= lookup.Ballot {
		service := platform.ServiceDelivery
		if lookup.IsGateway {
			service = platform.ServiceGateway
		}
		s.proxy.RecordBallot(id, task.Epoch, task.log.Ballot())
		s.proxy.Announce(id, lookup.Node, service)
	} else if owner, ballot := s.logs.FindWitnessedOwner(id); ballot > lookup.Ballot {
		s.proxy.SendLookup(id, owner, &proxypb.Lookup{Node: lookup.Node, IsGateway: lookup.IsGateway, Ballot: ballot})
	}
}

func (s *Service) handleMessage(from ident.Member, envelope *proxypb.Envelope) {
	id := ident.TaskID(envelope.Task)
	task := s.tasks[id]
	request, subscribe := envelope.GetRequest(), envelope.GetSubscribe()
	switch {
	case envelope.GetLookup() != nil:
		s.handleLookup(id, envelope.GetLookup())
	case task != nil && !task.IsClosed() && task.Epoch == envelope.Epoch:
		if request != nil {
			task.requests.HandleRequest(from, request)
		} else {
			task.outbox.HandleMessage(from, envelope)
		}
	case s.proxy.Locate(id).Epoch <= envelope.Epoch:
		// The sender knows at least as much as this node, and will repeat its message.
	case request != nil:
		s.proxy.Announce(id, from.Name, platform.ServiceGateway)
	case subscribe != nil:
		s.proxy.Announce(id, from.Name, proxy.SelectService(steplog.Edge(subscribe.Edge)))
	}
}
