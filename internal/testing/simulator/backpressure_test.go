package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
)

func (c *chain) setDiskCapacity(byteCount int64) {
	for _, host := range c.World.Hosts() {
		host.DiskCapacity = byteCount
	}
}

// startLongChain starts stageCount identity stages without a consumer on three nodes, so that each disk holds all logs.
func startLongChain(t *testing.T, seed uint64, stageCount int) *chain {
	pipelineFile := "name: long\nstages:\n- {name: s0, handler: identity}\n"
	for index := 1; index < stageCount; index++ {
		pipelineFile += fmt.Sprintf("- {name: s%d, inputs: [s%d], handler: identity}\n", index, index-1)
	}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 3})
	require.NoError(t, err)
	pipeline, err := cluster.Submit(pipelineFile)
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline}
	c.source, c.sink = ident.NewTaskID(pipeline.ID, 0, 0), ident.NewTaskID(pipeline.ID, stageCount-1, 0)
	c.producer = c.NewProducer(c.source, "producer")
	return c
}

// One message in each log is more than the space above the quota.
func TestLongPipelineWithLargeMessagesDrains(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ stageCount, messageBytes int }{{4, 900_000}, {8, 500_000}, {12, 300_000}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			c := startLongChain(t, 1, testCase.stageCount)
			c.setDiskCapacity(4 << 20)
			c.publish(6<<20/testCase.messageBytes, testCase.messageBytes)
			c.World.RunFor(time.Minute)
			require.Equal(t, errcode.Backpressure, errcode.Of(c.producer.LastError))

			c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
			c.requireDelivery()
		})
	}
}

// Every log retains a message until its next checkpoint. Another program on the file system then reduces the capacity.
func TestDisksBeyondEveryCheckpointLevelDrain(t *testing.T) {
	t.Parallel()
	c := startLongChain(t, 1, 16)
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.publish(1, 120_000)
	c.requireDelivery()
	c.setDiskCapacity(c.measureFullestDisk() * 1000 / 985)
	c.requireDelivery()
}

func TestStatusReportsAMessageThatExceedsTheDisk(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 3)
	c.setDiskCapacity(500_000)
	c.publish(1, 500_000) // A larger one is staged, and refused at once.
	c.waitUntil("the source is blocked", func() bool { return c.GetTaskStatus(c.source).State == taskstatus.Blocked })
	require.Regexp(t, `requires \d{6,7} free bytes: \d+ of 500000 are free`, c.GetTaskStatus(c.source).Reason)

	c.setDiskCapacity(8 << 20)
	c.requireDelivery()
}

func TestStatusReportsEntriesThatAFollowerCannotStore(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 3)
	c.publish(1, 2<<20)
	c.World.RunUntil(simulator.SettleTimeout, func() bool { return c.GetTaskStatus(c.source).InputCount == uint64(len(c.published)) })
	c.setDiskCapacity(1 << 20)
	c.waitUntil("the source is blocked", func() bool { return c.GetTaskStatus(c.source).State == taskstatus.Blocked })
	require.Regexp(t, `too full for the \d+ uncommitted bytes`, c.GetTaskStatus(c.source).Reason)

	c.setDiskCapacity(16 << 20)
	c.requireDelivery()
}
