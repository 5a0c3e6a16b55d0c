package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

type countingLauncher struct {
	executor.Launcher
	launchCount *int
}

func (l countingLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, done func(executor.Traits, error)) executor.Instance {
	*l.launchCount++
	return l.Launcher.Launch(id, pipeline, done)
}

// startSingleTask starts a pipeline of one task with the given requirements, whose 20 results are not consumed yet.
func startSingleTask(t *testing.T, options simulator.Options, requirements string) *chain {
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: single\nstages:\n- {name: source, handler: identity, " + requirements + "}")
	require.NoError(t, err)
	id := ident.NewTaskID(pipeline.ID, 0, 0)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: id, sink: id}
	c.World.RunFor(3 * time.Second)
	c.producer = c.NewProducer(id, "producer")
	c.publish(20, 0)
	c.waitUntil("all messages are acknowledged", func() bool { return c.producer.PendingCount() == 0 })
	require.NoError(t, c.WaitUntilHealthy())
	return c
}

func (c *chain) waitUntilUnplacedAndRepaired() {
	c.t.Helper()
	c.waitUntil("the log of the unplaced task is repaired", func() bool {
		status := c.GetTaskStatus(c.source)
		return status.State == "unplaced" && !status.IsUnderReplicated &&
			!slices.ContainsFunc(status.Replicas, func(name string) bool { return !c.World.Host(name).IsRunning() })
	})
}

func TestLogOfUnplacedTaskSurvivesSuccessiveLosses(t *testing.T) {
	t.Parallel()
	launchCount := 0
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 7, WrapLauncher: func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
		return countingLauncher{launcher, &launchCount}
	}}, "constraints: {name: n7}")
	launchCount = 0
	c.World.Host("n7").WipeDisk()
	for _, name := range excludeNames(c.listNodes(), "n7") {
		c.World.RunFor(15 * time.Second)
		c.World.Host(name).WipeDisk()
		c.startNodes(name)
	}
	require.Zero(t, launchCount, "a node without the label has launched the task's code")

	c.startNodes("n7")
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.requireDelivery()
	require.Equal(t, "n7", c.getOwner(c.source))
}

func TestLogOfUnplacedTaskLeavesDrainingNode(t *testing.T) {
	t.Parallel()
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 7}, "constraints: {name: n7}")
	c.crashNodes("n7")
	c.waitUntilUnplacedAndRepaired()
	require.Contains(t, c.GetTaskStatus(c.source).Reason, "no node that is up has the labels name=n7")

	drained := c.getOwner(c.source)
	require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.Drain{Member: c.Node(drained).Env.Self}))
	c.waitUntil("the task has another owner", func() bool { return c.getOwner(c.source) != drained })
	c.waitUntilUnplacedAndRepaired()
	c.waitUntil("the draining node is no replica", func() bool { return !slices.Contains(c.GetTaskStatus(c.source).Replicas, drained) })
}

func TestUnplacedTaskRunsOnTheOwnerOfItsLogWhenThatHasCapacity(t *testing.T) {
	t.Parallel()
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 4}, "resources: {cpu: 3}")
	pipelinesByOwner := map[string]ident.PipelineID{}
	for _, name := range []string{"first", "second", "third"} {
		pipeline, err := c.Submit("name: " + name + "\nstages:\n- {name: source, handler: identity, resources: {cpu: 3}}")
		require.NoError(t, err)
		c.World.RunFor(3 * time.Second)
		pipelinesByOwner[c.getOwner(ident.NewTaskID(pipeline.ID, 0, 0))] = pipeline.ID
	}
	c.crashNodes(c.getOwner(c.source))
	c.waitUntilUnplacedAndRepaired()

	owner := c.getOwner(c.source)
	require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.DeletePipeline{ID: pipelinesByOwner[owner]}))
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.requireDelivery()
	require.Equal(t, owner, c.getOwner(c.source))
}

// findStatus returns the status of the source on any node that runs it or keeps its log, whatever the control state says.
func (c *chain) findStatus() taskstatus.Status {
	for _, active := range c.ListActiveNodes() {
		if statuses := active.Runner.ListStatuses(); len(statuses) > 0 {
			return statuses[0]
		}
	}
	return taskstatus.Status{}
}

func TestUnplacedTaskIsRepairedAndReturnsToItsOwnerWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 30}, "constraints: {name: n30}")
	c.crashVoters(false)
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	for range 4 {
		c.World.Isolate("n30")
		c.World.Host("n30").Pause()
		c.waitUntil("three other nodes have the log", func() bool {
			status := c.findStatus()
			return status.State == "unplaced" && !status.IsUnderReplicated && !slices.Contains(status.Replicas, "n30")
		})
		owner := c.findRunningNode(c.source)
		c.World.RunFor(30 * time.Second)
		require.Equal(t, owner, c.findRunningNode(c.source))

		c.World.Rejoin("n30")
		c.World.Host("n30").Resume()
		c.requireDelivery()
		require.False(t, c.Node("n30").Control.IsConnected())
	}

	c.startNodes(c.listNodes()...)
	require.NoError(t, c.WaitUntilHealthy())
	c.requireDelivery()
}

func TestSubscriberThatMissedALogOnlyOwnerFollowsTheRepeatedClaim(t *testing.T) {
	t.Parallel()
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 30}, "constraints: {name: n30}")
	c.crashVoters(false)
	var runningNames []string
	for _, active := range c.ListActiveNodes() {
		runningNames = append(runningNames, active.Env.Self.Name)
	}
	subscriber := excludeNames(runningNames, append(listNames(c.GetTask(c.source).Witnesses.Members), c.findStatus().Replicas...)...)[0]
	resultCount := 0
	c.Node(subscriber).Gateway.Consume(c.sink, gateway.OutputResults, "consumer", new(uint64), func(results []gateway.Result, _ uint64, _ error) {
		resultCount += len(results)
	})
	for range 2 {
		for _, name := range []string{"n30", subscriber} {
			c.World.Isolate(name)
		}
		c.World.RunFor(20 * time.Second)
		c.World.Rejoin("n30")
		c.publishAndFlush(fmt.Sprint("after-", len(c.published)), 1, 0)
		c.World.RunFor(5 * time.Second)
		c.World.Rejoin(subscriber)
		c.waitUntil("the subscriber has all results", func() bool { return resultCount == len(c.published) })
	}
}

func TestUnplacedTaskKeepsItsReservationOnItsFormerOwner(t *testing.T) {
	t.Parallel()
	const requirements = "constraints: {name: n5}, resources: {cpu: 3}"
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 5}, requirements)
	for index := range 8 {
		_, err := c.Submit(fmt.Sprintf("name: waiting%d\nstages:\n- {name: source, handler: identity, %s}", index, requirements))
		require.NoError(t, err)
	}
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	for range 2 {
		c.crashNodes("n5")
		c.waitUntilUnplacedAndRepaired()
		c.startNodes("n5")
		c.requireDelivery()
		require.Len(t, c.Node("n5").Control.State().TasksOwnedBy("n5"), 1)
	}
}
