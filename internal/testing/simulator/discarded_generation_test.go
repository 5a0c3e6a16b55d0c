package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// recoverOnMinority lets four of seven nodes run runOnMajority, stops them, and recovers the cluster on the other three,
// which have a replica of each log. It returns the four, and a function that lets them continue.
func (c *chain) recoverOnMinority(isRestarted bool, runOnMajority func()) (majority []string, reconnect func()) {
	names := c.listNodes()
	majority, minority := names[:4], names[4:]
	isOnBothSides := func(id ident.TaskID) bool {
		replicas := c.GetTaskStatus(id).Replicas
		return len(excludeNames(replicas, majority...)) > 0 && len(excludeNames(replicas, minority...)) > 0
	}
	for !isOnBothSides(c.source) || !isOnBothSides(c.sink) {
		c.World.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	c.crashNodes(minority...)
	c.World.RunFor(10 * time.Second)
	runOnMajority()
	c.World.RunFor(time.Minute)
	for _, name := range majority {
		if isRestarted {
			c.crashNodes(name)
		} else {
			c.World.Host(name).Pause()
		}
	}
	c.startNodes(minority...)
	c.forceRecovery()
	c.World.RunFor(20 * time.Second)
	return majority, func() {
		for _, name := range majority {
			if isRestarted {
				c.startNodes(name)
			} else {
				c.World.Host(name).Resume()
			}
		}
		require.NoError(c.t, c.WaitUntilHealthy())
	}
}

func (c *chain) publishAndFlush(producer string, messageCount, paddingBytes int) {
	c.producer = c.NewProducer(c.source, producer)
	c.publish(messageCount, paddingBytes)
	c.waitUntil("all messages are acknowledged", func() bool { return c.producer.PendingCount() == 0 })
}

// moveTasksTo makes the named node the owner of both tasks.
func (c *chain) moveTasksTo(name string) {
	for _, record := range c.DrawActiveNode().Control.State().TasksOfPipeline(c.pipeline.ID) {
		require.NoError(c.t, c.Await(func(done func(error)) { c.Node(name).Scheduler.Move(record.ID, name, 5*time.Second, done) }))
		c.waitUntil("the task runs on "+name, func() bool {
			status := c.GetTaskStatus(record.ID)
			return status.State == "running" && !status.IsUnderReplicated
		})
	}
}

// startCountingChain starts a chain with five unconsumed results, whose sink counts its inputs and has a hot standby.
func startCountingChain(t *testing.T, seed uint64) *chain {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 7})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: chain\nstages:\n- {name: source, handler: identity}\n- {name: sink, inputs: [source], handler: count, standby: true}")
	require.NoError(t, err)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0), sink: ident.NewTaskID(pipeline.ID, 1, 0)}
	c.World.RunFor(3 * time.Second)
	c.publishAndFlush("before", 5, 0)
	c.World.RunFor(5 * time.Second)
	return c
}

// requireCounts consumes all results, which must be the published messages with consecutive counts.
func (c *chain) requireCounts() {
	c.t.Helper()
	consumer := c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.waitUntil("all results arrive", func() bool { return len(consumer.Results) >= len(c.published) })
	c.World.RunFor(5 * time.Second)
	consumer.Close()
	require.NoError(c.t, consumer.Violation)
	require.Len(c.t, consumer.Results, len(c.published))
	for index, payload := range consumer.ListPayloads() {
		require.Equal(c.t, fmt.Sprint(index+1, " ", c.published[index]), payload)
	}
}

func TestReturningNodesDiscardTheLogsOfTheirGeneration(t *testing.T) {
	t.Parallel()
	// The longer recovered logs pass the index at which the discarded ones were trimmed.
	for seed, messageCount := range []int{10, 10, 400, 400} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCountingChain(t, uint64(seed))
			majority, reconnect := c.recoverOnMinority(seed%2 == 0, func() {
				c.publishAndFlush("consumed", 100, 8000)
				c.requireCounts()
				c.publishAndFlush("unconsumed", 50, 8000)
			})
			c.published = c.published[:5]
			c.publishAndFlush("after", messageCount, 0)

			events := c.countEvents()
			reconnect()
			for _, name := range majority {
				c.moveTasksTo(name)
				c.publishAndFlush("on-"+name, 1, 0)
				require.Less(t, c.GetTaskStatus(c.sink).RetainedBytes, int64(200_000), "%s keeps discarded entries", name)
			}
			c.requireCounts()
			require.Zero(t, events["task stopped"])
		})
	}
}

func TestDiscardedTaskDoesNotStopItsRecoveredUpstreamTask(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startCountingChain(t, seed)
		_, reconnect := c.recoverOnMinority(false, func() { c.publishAndFlush("discarded", 20, 0) })
		c.published = c.published[:5]
		c.publishAndFlush("after", 5, 0)

		events := c.countEvents()
		c.World.Intercept = func(packet sim.Packet) bool {
			var envelope proxypb.Envelope
			return packet.Service != platform.ServiceDelivery || envelope.UnmarshalVT(packet.Payload) != nil || envelope.GetUnsubscribe() == nil
		}
		reconnect()
		c.publishAndFlush("reconnected", 5, 0)
		c.requireCounts()
		require.Zero(t, events["task stopped"])
	}
}

func TestDeletionInADiscardedGenerationHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCountingChain(t, 1)
	majority, reconnect := c.recoverOnMinority(false, func() {
		require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.DeletePipeline{ID: c.pipeline.ID}))
	})
	c.publishAndFlush("after", 10, 0)
	reconnect()
	c.moveTasksTo(majority[0])
	c.requireCounts()
}
