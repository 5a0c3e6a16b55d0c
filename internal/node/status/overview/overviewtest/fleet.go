// Package overviewtest generates a large cluster for tests of the overview and the dashboard. The control state, the
// query protocol and the overview are real, on a simulated radio. The tasks only report steadily growing counts.
package overviewtest

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// MessageRate is the number of messages that each task processes and emits in a second.
	MessageRate = 10
	// RecoveryTime is what each task reports as its own.
	RecoveryTime = 130 * time.Millisecond
	// UnplacedReason explains every task without a live owner.
	UnplacedReason = "no node that is up has the labels class=sprayer; add such a node or update the pipeline"

	zoneCount     = 12
	maxVoterCount = 15
)

// Fleet is a cluster as its first node sees it.
type Fleet struct {
	*sim.World
	Authority *controltest.Authority
	Overview  *overview.Service
	// Failures holds the reasons of the tasks that report the state "failed".
	Failures map[ident.TaskID]string
	// Backlogs holds the backlog counts that are not zero.
	Backlogs map[ident.TaskID]uint64
	// QueryCounts counts the queries to each node, and ReportBytes sums the sizes of the answers.
	QueryCounts map[string]int
	ReportBytes int
	// IsDetached makes the first node report that it has no quorum.
	IsDetached bool

	reporter *query.Service
}

// FormatNodeName returns the name of the node at index.
func FormatNodeName(index int) string { return fmt.Sprint("rover", index) }

// FormatPipelineName returns the name of a pipeline. Ids count from 1.
func FormatPipelineName(id ident.PipelineID) string { return fmt.Sprintf("field-%04d", id) }

// NewFleet starts nodeCount nodes, and spreads pipelineCount pipelines of five tasks each over them.
func NewFleet(nodeCount, pipelineCount int) *Fleet {
	f := &Fleet{
		World: sim.NewWorld(1), Authority: controltest.NewAuthority(),
		Failures: map[ident.TaskID]string{}, Backlogs: map[ident.TaskID]uint64{}, QueryCounts: map[string]int{},
	}
	f.Link = sim.Link{Delay: 20 * time.Millisecond}
	var members []ident.Member
	var firstEnv platform.Env
	for index := range nodeCount {
		f.AddHost(FormatNodeName(index), func(env platform.Env) {
			env.Store = fakeStore{Store: env.Store, usedFraction: min(1, f.Random.ExpFloat64()/5)}
			tasks := fakeRunner{f, env.Self.Name}
			if reporter := query.New(env, tasks, health.NewMonitor(env, staticView{f.Authority}, idleDetector{}, tasks)); index == 0 {
				firstEnv, f.reporter = env, reporter
			}
			members = append(members, env.Self)
			f.Authority.Apply(controlstate.Join{Node: controlstate.Node{
				Member: env.Self, Zone: fmt.Sprint("sector", index%zoneCount+1), APIAddress: env.Self.Name + ".invalid:7401",
			}})
		}).Start()
	}
	f.Authority.SetVoters(members[:min(nodeCount, maxVoterCount)])
	for id := range ident.PipelineID(pipelineCount) {
		f.createPipeline(id+1, members)
	}
	f.Overview = overview.New(firstEnv, fakeControl{f.Authority.NewService(firstEnv), f}, f, f)
	return f
}

func (f *Fleet) createPipeline(id ident.PipelineID, members []ident.Member) {
	stages := []*furrowv1.StageSpec{
		{Name: "ingest", Parallelism: 1},
		{Name: "detect", Parallelism: 1, Inputs: []string{"ingest"}},
		{Name: "soil", Parallelism: 1, Inputs: []string{"ingest"}},
		{Name: "aggregate", Parallelism: 1, Inputs: []string{"detect"}},
		{Name: "yield_map", Parallelism: 1, Inputs: []string{"aggregate", "soil"}},
	}
	f.Authority.Apply(controlstate.CreatePipeline{ID: id, Spec: &furrowv1.PipelineSpec{Name: FormatPipelineName(id), Stages: stages}})
	for stageIndex := range stages {
		index := int(id)*len(stages) + stageIndex
		f.Authority.Apply(controlstate.Assign{
			Task: ident.NewTaskID(id, stageIndex, 0), Owner: members[index%len(members)], Standby: members[(index+1)%len(members)].Name,
		})
	}
}

// FailNode marks the named node down, and assigns its tasks to random live nodes.
func (f *Fleet) FailNode(name string) {
	state := f.Authority.State()
	failed, _ := state.Node(name)
	candidates := slices.DeleteFunc(slices.Clone(state.Nodes()), func(node *controlstate.Node) bool {
		return node == failed || node.Status != controlstate.NodeUp
	})
	operations := []controlstate.Operation{controlstate.MarkDown{Member: failed.Member, JoinCount: failed.JoinCount}}
	for _, task := range state.TasksOwnedBy(name) {
		order := f.Random.Perm(len(candidates))
		operations = append(operations, controlstate.Assign{
			Task: task.ID, Epoch: task.Epoch, Owner: candidates[order[0]].Member, Standby: candidates[order[1]].Member.Name,
		})
	}
	f.Authority.Apply(operations...)
}

// GetOverview advances the time by delay, and then until the overview is complete.
func (f *Fleet) GetOverview(delay time.Duration, request *furrowv1.GetOverviewRequest) (result *furrowv1.Overview) {
	f.RunFor(delay)
	f.Overview.DescribeCluster(request, func(overview *furrowv1.Overview) { result = overview })
	f.RunUntil(time.Minute, func() bool { return result != nil })
	return result
}

// CollectReports implements overview.Reporter, and counts the traffic.
func (f *Fleet) CollectReports(nodes []string, request *querypb.Request, done func(map[string]*querypb.Report)) {
	f.reporter.CollectReports(nodes, request, func(reports map[string]*querypb.Report) {
		for _, name := range nodes {
			f.QueryCounts[name]++
			f.ReportBytes += reports[name].SizeVT()
		}
		done(reports)
	})
}

// ExplainUnplaced implements overview.Scheduler.
func (*Fleet) ExplainUnplaced(ident.TaskID) string { return UnplacedReason }

// ExplainMissingTarget implements overview.Scheduler.
func (*Fleet) ExplainMissingTarget(*controlstate.Task) string { return UnplacedReason }

type fakeControl struct {
	*controltest.Service
	fleet *Fleet
}

func (c fakeControl) IsConnected() bool { return !c.fleet.IsDetached }

// staticView shares the state of the authority, and reports no change.
type staticView struct{ *controltest.Authority }

func (staticView) Watch(func(controlstate.Change)) {}

type idleDetector struct{}

func (idleDetector) Watch(func(string, detector.Health)) {}
func (idleDetector) GetSilence(string) time.Duration     { return 0 }

type fakeStore struct {
	platform.Store
	usedFraction float64
}

func (s fakeStore) Usage() platform.DiskUsage {
	const capacityBytes = 1 << 30
	return platform.DiskUsage{LiveBytes: int64(s.usedFraction * capacityBytes), CapacityBytes: capacityBytes}
}

type fakeRunner struct {
	fleet *Fleet
	node  string
}

func (fakeRunner) IsStandbyReady(ident.TaskID) bool { return true }

func (fakeRunner) HasStandbyLaunchFailed(ident.TaskID) bool { return false }

func (r fakeRunner) ListStatuses() (statuses []taskstatus.Status) {
	count := uint64(r.fleet.Now() * MessageRate / time.Second)
	for _, task := range r.fleet.Authority.State().TasksOwnedBy(r.node) {
		status := taskstatus.Status{
			Task: task.ID, Epoch: task.Epoch, Condition: taskstatus.NewCondition(taskstatus.Running, ""), Replicas: []string{r.node, task.Standby, FormatNodeName(0)},
			HasCounts: true, InputCount: count, OutputCount: count, BacklogCount: r.fleet.Backlogs[task.ID], RecoveryTime: RecoveryTime,
		}
		if reason, found := r.fleet.Failures[task.ID]; found {
			status.Condition = taskstatus.NewCondition(taskstatus.Failed, reason)
			status.InputCount, status.OutputCount = 0, 0
		}
		statuses = append(statuses, status)
	}
	return statuses
}
