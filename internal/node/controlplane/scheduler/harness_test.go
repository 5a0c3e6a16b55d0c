package scheduler

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// testFleet runs a Detector and a Scheduler on every node. It starts with one voter.
type testFleet struct {
	*fleettest.Fleet
	t          *testing.T
	state      *controlstate.State
	schedulers map[string]*Scheduler
	// proposals holds the operations of each call of Propose by a scheduler.
	proposals [][]controlstate.Operation
	// warmupTime is how long after the first question a standby reports that it is ready.
	warmupTime time.Duration
	// addedRoundTripTime raises the timeouts of all schedulers.
	addedRoundTripTime time.Duration
}

const replicaWarmupTime = 3 * time.Second

func (f *testFleet) newStandbyCheck() StandbyCheck {
	startTimes := map[move]time.Duration{}
	return func(node string, task ident.TaskID, done func(bool, bool, bool)) {
		key := move{task: task, target: node}
		startTimes[key] = cmp.Or(startTimes[key], f.Now())
		done(f.Now()-startTimes[key] >= f.warmupTime, false, false)
	}
}

type recordingControl struct {
	*controltest.Service
	fleet *testFleet
}

func (c recordingControl) Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	c.fleet.proposals = append(c.fleet.proposals, operations)
	c.Service.Propose(requestID, operations, timeout, done)
}

func startFleet(t *testing.T, seed uint64, nodeCount, zoneCount int, describeNode func(int, *controlstate.Node)) *testFleet {
	fleet := &testFleet{t: t, schedulers: map[string]*Scheduler{}, warmupTime: replicaWarmupTime}
	fleet.Fleet = fleettest.Start(fleettest.Config{
		Seed: seed, NodeCount: nodeCount, ZoneCount: zoneCount, VoterCount: 1, Radio: fleettest.FieldRadio, DescribeNode: describeNode,
		Boot: func(env platform.Env, control *controltest.Service) {
			schedulerEnv := env
			schedulerEnv.Network = inflatedNetwork{env.Network, fleet}
			fleet.schedulers[env.Self.Name] = New(schedulerEnv, recordingControl{control, fleet}, detector.New(env, control), fleet.newStandbyCheck())
		},
	})
	fleet.state = fleet.Authority.State()
	return fleet
}

// describeFieldNode makes a quarter of the nodes drones, a fifth masts and the others tractors, in every zone.
func describeFieldNode(index int, node *controlstate.Node) {
	class := "tractor"
	if position := (index + index/60) % 20; position < 5 {
		class = "drone"
	} else if position >= 16 {
		class = "mast"
	}
	node.Labels = map[string]string{"class": class}
}

func newSurveyStages() []*furrowv1.StageSpec {
	return []*furrowv1.StageSpec{
		{Name: "ingest", Constraints: map[string]string{"class": "drone"}},
		{Name: "detect", Inputs: []string{"ingest"}, Parallelism: 2, Constraints: map[string]string{"class": "tractor"}},
		{Name: "aggregate", Inputs: []string{"detect"}, Constraints: map[string]string{"class": "tractor"}},
		{Name: "map", Inputs: []string{"aggregate"}, Constraints: map[string]string{"class": "mast"}},
	}
}

// createPipeline returns the id of the pipeline's first task.
func (f *testFleet) createPipeline(stages ...*furrowv1.StageSpec) ident.TaskID {
	id := ident.NewPipelineID(f.Random.Uint64())
	spec := &furrowv1.PipelineSpec{Name: fmt.Sprintf("p%x", id), Stages: stages}
	require.NoError(f.t, f.Authority.Apply(controlstate.CreatePipeline{ID: id, Spec: spec})[0])
	return ident.NewTaskID(id, 0, 0)
}

func (f *testFleet) getTask(id ident.TaskID) *controlstate.Task {
	task, found := f.state.Task(id)
	require.True(f.t, found)
	return task
}

func (f *testFleet) getNode(name string) *controlstate.Node {
	node, found := f.state.Node(name)
	require.True(f.t, found, "node %q", name)
	return node
}

func (f *testFleet) listTasks() []*controlstate.Task {
	var tasks []*controlstate.Task
	for _, pipeline := range f.state.Pipelines() {
		tasks = append(tasks, f.state.TasksOfPipeline(pipeline.ID)...)
	}
	return tasks
}

// waitUntil polls condition every 10 ms of virtual time, and returns the time that has passed.
func (f *testFleet) waitUntil(timeout time.Duration, condition func() bool) time.Duration {
	f.t.Helper()
	startTime := f.Now()
	for !condition() {
		require.Less(f.t, f.Now()-startTime, timeout, "condition does not hold")
		f.RunFor(10 * time.Millisecond)
	}
	return f.Now() - startTime
}

// areAllTasksProtected reports whether every task has a live owner, and another node that is up as its standby.
func (f *testFleet) areAllTasksProtected() bool {
	for _, task := range f.listTasks() {
		standby, found := f.state.Node(task.Standby)
		if !f.state.IsLive(task.Owner) || !found || standby.Status != controlstate.NodeUp || task.Standby == task.Owner.Name {
			return false
		}
	}
	return true
}

func (f *testFleet) areAllVotersLive() bool {
	return len(detector.RankVoters(f.state, "")) == len(f.state.Voters())
}

func (f *testFleet) countProposedAssigns() int {
	count := 0
	for _, operations := range f.proposals {
		for _, operation := range operations {
			if _, isAssign := operation.(controlstate.Assign); isAssign {
				count++
			}
		}
	}
	return count
}

// requireNoActivity checks that nothing is proposed for duration.
func (f *testFleet) requireNoActivity(duration time.Duration) {
	f.t.Helper()
	proposalCount, configEpoch := f.Authority.ProposalCount, f.state.ConfigEpoch()
	f.RunFor(duration)
	require.Equal(f.t, proposalCount, f.Authority.ProposalCount, "proposals")
	require.Equal(f.t, configEpoch, f.state.ConfigEpoch(), "configuration epoch")
}
