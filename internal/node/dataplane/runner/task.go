package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/standby"
	"furrow.example/furrow/internal/node/dataplane/supervisor"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
)

// phase is the part of an ownedTask that depends on whether its log has been read: a recoveringTask or a runningTask.
type phase interface {
	// advance starts whatever work is possible now.
	advance()
	handleCommit(commitIndex uint64)
	followPipeline()
	// findInputLoss returns the error of an input that the task needs, and that an upstream log no longer has.
	findInputLoss() error
	// describeProgress returns the condition of a task whose log and code have not failed.
	describeProgress(log replog.Status) taskstatus.Condition
	addStatus(status *taskstatus.Status)
	close()
}

// ownedTask is one epoch of one task on this node, with the parts that need no history. It implements replog.Observer.
type ownedTask struct {
	*taskenv.Env
	node       *dependencies
	log        *replog.Log
	inbox      *proxy.Inbox
	outbox     *proxy.Outbox
	requests   *request.Server
	supervisor *supervisor.Supervisor
	directory  *keyedstate.Directory
	phase      phase

	acquisitionTime time.Duration
	// isAssigned is false while the task runs on a claim. isAcquired means that it is assigned or its log is open.
	isAssigned, isAcquired bool
}

// startTask takes over a task. The failover of the log takes at least two round trips, so everything else starts
// at once and runs beside it: neighbors are contacted, the instance starts, and the local entries are replayed.
func startTask(node *dependencies, record *controlstate.Task, pipeline *controlstate.Pipeline, prepared standby.Preparation) *ownedTask {
	t := &ownedTask{node: node, inbox: prepared.Inbox, directory: prepared.Directory, acquisitionTime: node.env.Clock.Now()}
	t.Env = taskenv.New(node.env, node.control, record, pipeline, func() { t.phase.advance() })
	recovering := &recoveringTask{ownedTask: t, previousBallot: record.GetPreviousBaseBallot(), cancelLoad: func() {}}
	t.phase = recovering
	t.log = node.logs.Open(record, t)
	t.outbox = node.proxy.NewOutbox(t.ID, t.Epoch, t.log, func(err error) { t.supervisor.ReportDataLoss(err) })
	if t.inbox == nil {
		t.inbox = node.proxy.NewInbox(t.ID)
	}
	t.inbox.FollowLayout()
	t.inbox.Watch(t.ScheduleAdvance)
	t.requests = request.NewServer(t.Env, t)
	config := supervisor.Config{Env: t.Env, Inbox: t.inbox, Launcher: node.launcher, OnLaunchFailure: node.onLaunchFailure}
	t.supervisor = supervisor.New(config, record, prepared.Instance, prepared.Replayer)
	t.announceDownstream()
	t.announceToGateways(record)
	if !record.IsLogOnly {
		recovering.loadLocalHistory(prepared.WasStandby)
	}
	return t
}

func (t *ownedTask) confirmAssignment() {
	if !t.isAssigned {
		t.isAssigned = true
		t.acquireInputs()
		t.ScheduleAdvance()
	}
}

// acquireInputs ends the deliveries to the previous owner, which could have continued until now.
func (t *ownedTask) acquireInputs() {
	if !t.isAcquired && !t.IsClosed() {
		t.isAcquired = true
		t.LogEvent("task acquired", "pipeline", t.Pipeline.Spec.Name, "stage", t.GetStage().Name, "partition", t.ID.Partition())
		t.inbox.Acquire(t.log.Epoch(), t.ScheduleAdvance)
	}
}

// needsDownlink reports whether the task waits for its log or for a backlog of inputs.
func (t *ownedTask) needsDownlink() bool {
	_, isRecovering := t.phase.(*recoveringTask)
	return !t.IsClosed() && (!t.IsLogOpen || isRecovering || t.inbox.IsReceiving())
}

// announceDownstream tells consumers to subscribe here. Their standbys may be taking over at the same time.
func (t *ownedTask) announceDownstream() {
	var nodes []string
	for _, downstream := range t.Control.State().DownstreamTasks(t.ID) {
		record, _ := t.Control.State().Task(downstream)
		nodes = append(nodes, record.Owner.Name, record.Standby)
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != "" {
			t.node.proxy.Announce(t.ID, node, platform.ServiceDelivery)
		}
	}
}

// announceToGateways tells the standbys of a last stage to subscribe here. On a mesh, its consumers use the nearer one, which
// would otherwise wait for the assignment to commit and to reach it.
func (t *ownedTask) announceToGateways(record *controlstate.Task) {
	if state := t.Control.State(); !state.HasGeography() || len(state.DownstreamTasks(t.ID)) > 0 {
		return
	}
	for _, node := range [...]string{record.Standby, record.SecondStandby} {
		if node != "" {
			t.node.proxy.Announce(t.ID, node, platform.ServiceGateway)
		}
	}
}

// OnAdopted reads the rest of the log. It runs once, and no task can run before it.
func (t *ownedTask) OnAdopted(lastIndex uint64) {
	t.phase.(*recoveringTask).loadAdoptedHistory(lastIndex)
}

// OnCommit delivers and acknowledges what has committed.
func (t *ownedTask) OnCommit(commitIndex uint64) {
	t.IsLogOpen = true
	t.acquireInputs()
	t.phase.handleCommit(commitIndex)
}

// OnWritable resumes a task that waited for its log.
func (t *ownedTask) OnWritable() { t.ScheduleAdvance() }

// OnDiskPressure makes an idle task check whether it can free space.
func (t *ownedTask) OnDiskPressure() { t.ScheduleAdvance() }

// OnFenced ends the task, which has a newer owner.
func (t *ownedTask) OnFenced() { t.close() }

func (t *ownedTask) updatePipeline(pipeline *controlstate.Pipeline) {
	isNewRevision := pipeline.Revision != t.Pipeline.Revision
	hasImportEnded := t.Pipeline.HasIncompleteImport(t.ID.StageIndex()) && !pipeline.HasIncompleteImport(t.ID.StageIndex())
	t.SetPipeline(pipeline)
	t.inbox.FollowLayout()
	t.phase.followPipeline()
	if isNewRevision || hasImportEnded {
		t.supervisor.RetryTask()
	}
	t.ScheduleAdvance()
}

func (t *ownedTask) close() {
	if t.IsClosed() {
		return
	}
	t.EndEpoch()
	t.phase.close()
	t.supervisor.RestartInstance()
	t.inbox.Close()
	t.outbox.Close()
	t.log.Close()
	t.directory.Close()
}
