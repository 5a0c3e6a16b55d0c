package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/control"
	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/detector"
	"furrow.example/furrow/internal/detector/fleettest"
	"furrow.example/furrow/internal/epaxos"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// fixedVoterControl ignores Reconfigure once there are maxVoterCount voters, so that dead voters are not replaced.
type fixedVoterControl struct{ *control.Service }

func (c fixedVoterControl) Reconfigure(voters []ident.Member) {
	if len(c.State().Voters()) < maxVoterCount {
		c.Service.Reconfigure(voters)
	}
}

func TestFastPathComparison(t *testing.T) {
	for _, deadCount := range []int{0, 1, 4} {
		for _, isDisabled := range []bool{false, true} {
			t.Run(fmt.Sprintf("dead=%d,disabled=%t", deadCount, isDisabled), func(t *testing.T) {
				epaxos.IsFastPathDisabled = isDisabled
				t.Cleanup(func() { epaxos.IsFastPathDisabled = false })
				measureConsensusLatency(t, deadCount)
			})
		}
	}
}

func measureConsensusLatency(t *testing.T, deadCount int) {
	world, controls := sim.NewWorld(1), map[string]*control.Service{}
	world.Link = fleettest.FieldRadio.Link
	world.Link.RetransmitFor = 3 * time.Second
	for index := range 48 {
		name := fleettest.FormatName(index)
		host := world.AddHost(name, func(env platform.Env) {
			config := control.Config{Node: controlstate.Node{Member: env.Self, Address: name, Zone: fmt.Sprint(index % 12)}}
			if index > 0 {
				config.JoinAddresses = []string{"n000"}
			}
			controls[name] = control.New(env, config)
			New(env, fixedVoterControl{controls[name]}, detector.New(env, controls[name]))
		})
		host.SyncDelay = 10 * time.Millisecond
		host.Start()
	}
	controls["n000"].Bootstrap(func(err error) { require.NoError(t, err) })
	world.RunFor(10 * time.Second)
	voters := controls["n000"].State().Voters()
	require.Len(t, voters, maxVoterCount)
	proposer := controls[voters[0].Name]
	measureCommit := func(operation controlstate.Operation) time.Duration {
		startTime, isDone := world.Now(), false
		proposer.Propose(0, []controlstate.Operation{operation}, 5*time.Second, func(_ []error, err error) {
			require.NoError(t, err)
			isDone = true
		})
		require.True(t, world.RunUntil(5*time.Second, func() bool { return isDone }))
		return world.Now() - startTime
	}
	measureCommit(controlstate.CreatePipeline{ID: 1, Spec: &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: 96}}}})
	for _, voter := range voters[len(voters)-deadCount:] {
		world.Host(voter.Name).Crash()
	}
	world.RunFor(6 * time.Second)

	var commits, assignments []time.Duration
	for range 200 {
		commits = append(commits, measureCommit(controlstate.SetPaused{ID: 1}))
	}
	for range 50 {
		tasks := slices.DeleteFunc(slices.Clone(proposer.State().TasksOfPipeline(1)), func(task *controlstate.Task) bool {
			return slices.Contains(voters, task.Owner)
		})
		task, startTime := tasks[world.Random.IntN(len(tasks))], world.Now()
		world.Host(task.Owner.Name).Crash()
		require.True(t, world.RunUntil(5*time.Second, func() bool {
			current, _ := proposer.State().Task(task.ID)
			return slices.ContainsFunc([]string{current.Standby, current.Owner.Name}, func(name string) bool {
				local, found := controls[name].State().Task(task.ID)
				return found && local.Epoch > task.Epoch && local.Owner.Name == name
			})
		}))
		assignments = append(assignments, world.Now()-startTime)
		world.Host(task.Owner.Name).Start()
		world.RunFor(1500 * time.Millisecond)
	}
	require.Equal(t, voters, proposer.State().Voters())
	t.Logf("commit p50 %v, p99 %v; assignment p50 %v, p90 %v, max %v",
		fleettest.ComputePercentile(commits, 50), fleettest.ComputePercentile(commits, 99),
		fleettest.ComputePercentile(assignments, 50), fleettest.ComputePercentile(assignments, 90), fleettest.ComputePercentile(assignments, 100))
}
