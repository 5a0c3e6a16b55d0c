package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// consensusCluster runs the scheduler on the production control plane, with one task on each of 12 nodes.
type consensusCluster struct {
	*sim.World
	t        *testing.T
	controls map[string]*control.Service
}

func startConsensusCluster(t *testing.T, seed uint64) *consensusCluster {
	c := &consensusCluster{World: sim.NewWorld(seed), t: t, controls: map[string]*control.Service{}}
	c.Link = fleettest.FieldRadio.Link
	c.Link.RetransmitFor = 3 * time.Second
	for index := range 12 {
		name := fleettest.FormatName(index)
		c.AddHost(name, func(env platform.Env) {
			config := control.Config{Node: controlstate.Node{Member: env.Self, Address: name, Zone: fmt.Sprint(index % 4)}}
			if index > 0 {
				config.JoinAddresses = []string{"n000"}
			}
			c.controls[name] = control.New(env, config)
			New(env, c.controls[name], detector.New(env, c.controls[name]), func(_ string, _ ident.TaskID, done func(bool, bool, bool)) { done(true, false, false) })
		}).Start()
	}
	c.controls["n000"].Bootstrap(func(err error) { require.NoError(t, err) })
	c.waitUntilConverged(10 * time.Second)
	spec := &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: 12}}}
	c.controls["n000"].Submit(1, []controlstate.Operation{controlstate.CreatePipeline{ID: 1, Spec: spec}}, 5*time.Second,
		func(_ []error, err error) { require.NoError(t, err) })
	c.RunFor(minVoterUptime + 2*voterReviewInterval)
	require.Len(t, c.controls["n000"].State().TasksOwnedBy("n000"), 1)
	return c
}

// waitUntilConverged returns the time until every view has all nodes live, nine live voters and only live owners.
func (c *consensusCluster) waitUntilConverged(timeout time.Duration) time.Duration {
	c.t.Helper()
	isOutdated := func(viewer *sim.Host) bool {
		state := c.controls[viewer.Name].State()
		return len(detector.RankVoters(state, "")) != 9 ||
			slices.ContainsFunc(c.Hosts(), func(host *sim.Host) bool { return !state.IsLive(host.Env().Self) }) ||
			slices.ContainsFunc(state.TasksOfPipeline(1), func(task *controlstate.Task) bool { return !state.IsLive(task.Owner) })
	}
	startTime := c.Now()
	for slices.ContainsFunc(c.Hosts(), isOutdated) {
		require.Less(c.t, c.Now()-startTime, timeout, "the cluster has not converged")
		c.RunFor(50 * time.Millisecond)
	}
	return c.Now() - startTime
}

func TestStandbyLearnsOfAssignmentThroughConsensus(t *testing.T) {
	t.Parallel()
	var delays []time.Duration
	for seed := range uint64(12) {
		c := startConsensusCluster(t, seed)
		task := c.controls["n000"].State().TasksOfPipeline(1)[seed]
		startTime := c.Now()
		c.Host(task.Owner.Name).Crash()
		require.True(t, c.RunUntil(800*time.Millisecond, func() bool {
			current, _ := c.controls[task.Standby].State().Task(task.ID)
			return current.Owner.Name == task.Standby
		}), "seed %d", seed)
		delays = append(delays, c.Now()-startTime)
	}
	t.Logf("p50 %v, max %v", fleettest.ComputePercentile(delays, 50), fleettest.ComputePercentile(delays, 100))
	require.Less(t, fleettest.ComputePercentile(delays, 50), 520*time.Millisecond)
}

func TestHealedPartitionMovesNoTaskOfMajority(t *testing.T) {
	t.Parallel()
	minority := []string{"n000", "n004", "n008", "n001"}
	for seed := range uint64(5) {
		c := startConsensusCluster(t, seed)
		state := c.controls["n002"].State()
		tasks := state.TasksOfPipeline(1)
		fleettest.Partition(c.World, minority)
		c.RunFor(c.DrawDuration(10 * time.Second))
		c.Heal()
		c.RunFor(5 * time.Second)
		c.waitUntilConverged(5 * time.Second)
		for _, previous := range tasks {
			if current, _ := state.Task(previous.ID); !slices.Contains(minority, previous.Owner.Name) {
				require.Equal(t, previous.Epoch, current.Epoch, "seed %d", seed)
			}
		}
	}
}

func TestTasksAreReassignedAfterPowerCutOfAllNodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := startConsensusCluster(t, seed)
		for _, host := range c.Hosts() {
			host.Crash()
			c.After(c.DrawDuration(time.Second), host.Start)
		}
		c.RunFor(time.Second)
		duration := c.waitUntilConverged(10 * time.Second)
		assignCount := 0
		for _, task := range c.controls["n000"].State().TasksOfPipeline(1) {
			assignCount += int(task.Epoch/controlstate.BallotRange) - 1
		}
		t.Logf("seed %d: %d assignments within %v", seed, assignCount, duration)
		require.InDelta(t, 15, assignCount, 3)
	}
}
