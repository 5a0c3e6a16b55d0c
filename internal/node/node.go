// Package node connects the state machines of one node. A node process and the simulator both start here.
package node

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/degradation"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/locality"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/controlplane/scheduler"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/nodetask"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/runner"
	"furrow.example/furrow/internal/node/dataplane/secret"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/platform"
)

// Config is what a node needs besides its platform.
type Config struct {
	Control  control.Config
	Launcher executor.Launcher
	Secrets  secret.Config
	// SpoolLimitBytes bounds the messages that await their upload.
	SpoolLimitBytes int64
}

// Node lists the state machines in dependency order. They may be used only on the event loop.
type Node struct {
	Env         platform.Env
	Control     *control.Service
	Detector    *detector.Detector
	Degradation *degradation.Monitor
	Locality    *locality.Service
	Placement   *placement.Policy
	Logs        *replog.Service
	Artifacts   *artifact.Service
	Secrets     *secret.Service
	Runner      *runner.Service
	Gateway     *gateway.Gateway
	Health      *health.Monitor
	Spool       *spool.Service
	NodeTasks   *nodetask.Service
	Query       *query.Service
	Scheduler   *scheduler.Scheduler
	Overview    *overview.Service
}

// New starts the state machines on env.
func New(env platform.Env, config Config) *Node {
	timedStore := degradation.NewTimedStore(env)
	env.Store = timedStore
	n := &Node{Env: env}
	n.Control = control.New(env, config.Control)
	env.Network = n.Control.Network()
	n.Detector = detector.New(env, n.Control)
	n.Degradation = degradation.New(env, n.Control, n.Detector, timedStore)
	n.Locality = locality.New(env, n.Control)
	n.Placement = placement.New(env, n.Control, n.Detector)

	// The parts that choose among many peers must see links as they are. The others need particular nodes.
	relayedEnv := env
	relayedEnv.Network = n.Control.RelayedNetwork()
	n.Logs = replog.New(relayedEnv, n.Control, n.Detector, n.Placement, n.Control.DiskMarks())
	n.Detector.WatchImminentVerdicts(n.Logs.AnticipateFailure)
	n.Artifacts = artifact.New(relayedEnv, n.Control)
	n.Secrets = secret.New(relayedEnv, n.Control, config.Secrets)
	config.Launcher = n.Secrets.WrapLauncher(config.Launcher)
	n.Runner = runner.New(relayedEnv, n.Control, n.Detector, n.Logs, config.Launcher)
	n.Gateway = gateway.New(relayedEnv, n.Control, n.Detector, n.Logs)
	n.Gateway.OnPublish = n.Locality.RecordPublish
	n.Health = health.NewMonitor(env, n.Control, n.Detector, n.Runner)
	n.Health.DescribeDownloads = n.Artifacts.DescribeDownloads
	n.Query = query.New(relayedEnv, n.Runner, n.Health)
	n.Query.FindManifest, n.Query.SuspendPublishing = n.Logs.FindWitnessedManifest, n.Runner.SuspendPublishing
	n.Query.CheckStart = n.Runner.CheckStart
	n.Runner.ReadFleetTime = n.Query.NewFleetClock(func() []ident.Member { return n.Control.State().Voters() }).ReadTime
	n.Spool = spool.New(env, n.Control, n.Gateway, config.SpoolLimitBytes)
	n.NodeTasks = nodetask.New(env, nodetask.Config{
		Control: n.Control, Node: config.Control.Node, Spools: n.Spool, Artifacts: n.Artifacts, Secrets: n.Secrets, Launcher: config.Launcher, Pages: n.Runner.GetPageCache(),
	})
	n.Secrets.ListNodeStages = n.NodeTasks.ListStages
	n.Artifacts.ListNodeStages, n.Query.ListNodeTasks = n.NodeTasks.ListStages, n.NodeTasks.ListStatuses
	n.Query.ListSpools, n.Health.ListSpoolBacklogs = n.Spool.ListStatuses, n.Spool.ListBacklogs
	n.Query.AssessSpools, n.Query.ListSpoolNodes, n.Query.ListTimings = n.Health.ListSpools, n.Runner.ListSpoolNodes, n.ListTimings
	n.Query.HasNeededArtifact = func() bool { return n.Artifacts.HasNeededCopy() || n.Secrets.HasNeededKey() }
	n.Query.IsDownloading = n.Artifacts.IsDownloading
	n.Query.IsUp = func(name string) bool {
		record, found := n.Control.State().Node(name)
		return found && record.Status == controlstate.NodeUp
	}
	n.Scheduler = scheduler.New(env, n.Control, n.Detector, n.Query.CheckStandby)
	n.Query.IsWithinLargeMessage = n.Runner.IsWithinLargeMessage
	n.Scheduler.SetOwnerCheck(n.Query.CheckOwner)
	n.Overview = overview.New(relayedEnv, n.Control, n.Query, n.Scheduler)
	n.Scheduler.EnableHoming(scheduler.HomingMeters{MeasureLog: n.Logs.MeasureReplica, IsCellBusy: n.Locality.IsCellBusy})
	n.Scheduler.WatchIntents(n.Logs.ClaimLog)
	n.Scheduler.WatchSuccessions(n.Logs.TakeOverLog)
	n.Runner.WatchLaunchFailures(n.Scheduler.RelocateTask)
	n.Runner.SetUnplacedExplainer(n.Scheduler.ExplainUnplaced)
	n.Scheduler.WatchCandidacies(n.Runner.PrepareTakeover)
	return n
}

// detachmentQueueDelay is the mean inbox delay of urgent messages beyond which a node's view is out of date. The votes of its
// peers wait in the same queue, so such a node may not learn that it is outvoted.
const detachmentQueueDelay = 500 * time.Millisecond

// IsDetached reports whether clients should look for another node, because the routes of this one may be out of date.
func (n *Node) IsDetached() bool {
	return !n.Control.IsConnected() || n.Degradation.IsOutvoted() || n.Env.Network.QueueDelay() > detachmentQueueDelay
}

// ListTimings returns the measurements of this node's replicated and per-node tasks.
func (n *Node) ListTimings() []steptiming.Source {
	return append(n.Runner.ListTimings(), n.NodeTasks.ListTimings()...)
}
