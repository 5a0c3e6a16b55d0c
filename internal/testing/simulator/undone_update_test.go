package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
)

func formatChainWithOptions(sourceOptions, sinkOptions string) string {
	return fmt.Sprintf("name: chain\nstages:\n- {name: source, %s}\n- {name: sink, inputs: [source], handler: identity, %s}", sourceOptions, sinkOptions)
}

func formatScaledChain(sourceParallelism, sinkParallelism int) string {
	return formatChainWithOptions(fmt.Sprint("handler: identity, parallelism: ", sourceParallelism), fmt.Sprint("parallelism: ", sinkParallelism))
}

func formatCountingSource(version string) string {
	return formatChainWithOptions("handler: count, config: {version: "+version+"}", "parallelism: 1")
}

func (c *chain) updateThrough(name, pipelineFile string) {
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(c.t, err)
	revision := c.GetPipeline(c.pipeline.ID).Revision
	require.NoError(c.t, c.Execute(c.Node(name), controlstate.UpdatePipeline{ID: c.pipeline.ID, Revision: revision, Spec: file.Pipeline}))
	c.World.RunFor(time.Second)
}

func (c *chain) publishToDistinctKeys() {
	for range 12 {
		payload := fmt.Sprint(len(c.published))
		c.published = append(c.published, payload)
		c.producer.Publish("key"+payload, []byte(payload))
	}
	c.waitUntil("all messages are acknowledged", func() bool { return c.producer.PendingCount() == 0 })
}

// startChainWithUndoneUpdate returns a recovered chain whose source has run updates that no survivor has received.
func startChainWithUndoneUpdate(t *testing.T, original string, undone ...string) (c *chain, survivor string) {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9})
	require.NoError(t, err)
	pipeline, err := cluster.Submit(original)
	require.NoError(t, err)
	c = &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0), sink: ident.NewTaskID(pipeline.ID, 1, 0)}
	c.World.RunFor(3 * time.Second)
	require.NoError(t, c.WaitUntilHealthy())
	c.producer = c.NewProducer(c.source, "producer")

	owner := c.getOwner(c.source)
	survivors := excludeNames(c.GetTaskStatus(c.source).Replicas, owner)
	survivors = append(survivors, excludeNames(append(c.GetTaskStatus(c.sink).Replicas, c.listNodes()...), owner, survivors[0], survivors[1])[0])
	c.freezeViews(survivors...)
	for _, pipelineFile := range undone {
		c.updateThrough(owner, pipelineFile)
		c.publishToDistinctKeys()
	}
	c.crashNodes(excludeNames(c.listNodes(), survivors...)...)
	c.World.Intercept = nil
	c.forceRecovery()
	c.World.RunFor(time.Minute)
	require.Contains(t, c.GetTaskStatus(c.source).Reason, "repeat")
	return c, survivors[0]
}

// consumeSinks returns the payloads that all tasks of the sink have within 30 s.
func (c *chain) consumeSinks() (payloads []string) {
	var consumers []*simulator.Consumer
	pipeline := c.GetPipeline(c.pipeline.ID)
	for index, stage := range pipeline.Spec.Stages {
		for _, id := range pipeline.GetGraph().ListTasks(index) {
			if spec.GetDefinedName(stage) == "sink" {
				consumers = append(consumers, c.NewConsumer(id, gateway.OutputResults, "consumer"))
			}
		}
	}
	c.World.RunFor(30 * time.Second)
	for _, consumer := range consumers {
		payloads = slices.Concat(payloads, consumer.ListPayloads())
		consumer.Close()
	}
	return payloads
}

func TestTaskResumesWhenAnUndoneRescaleIsRepeated(t *testing.T) {
	t.Parallel()
	for _, rescaled := range []string{formatScaledChain(1, 3), formatScaledChain(3, 1)} {
		c, survivor := startChainWithUndoneUpdate(t, formatScaledChain(1, 1), rescaled)
		require.EqualValues(t, 1, c.GetTaskStatus(c.source).StatelessRevision, "the API refuses a rescale without it")
		c.updateThrough(survivor, rescaled)
		c.publishToDistinctKeys()
		require.ElementsMatch(t, c.published, c.consumeSinks())
	}
}

func TestTaskStopsWhenAnotherUpdateReplacesAnUndoneRescale(t *testing.T) {
	t.Parallel()
	for _, parallelism := range []int{1, 2, 4} {
		c, survivor := startChainWithUndoneUpdate(t, formatScaledChain(1, 1), formatScaledChain(1, 3))
		require.Contains(t, c.GetTaskStatus(c.source).Reason, `sends to "sink" with parallelism 3`)
		c.updateThrough(survivor, formatScaledChain(1, parallelism))
		require.Empty(t, c.consumeSinks())
		require.Equal(t, taskstatus.DataUnavailable, c.GetTaskStatus(c.source).State)

		c.updateThrough(survivor, formatScaledChain(1, 3))
		owner := c.getOwner(c.source)
		c.crashNodes(owner)
		c.startNodes(owner)
		c.World.RunFor(30 * time.Second)
		require.Empty(t, c.consumeSinks())
		require.Contains(t, c.GetTaskStatus(c.source).Reason, "other updates have replaced")
	}
}

func TestOtherCodeDoesNotReplayTheStepsOfAnUndoneUpdate(t *testing.T) {
	t.Parallel()
	c, survivor := startChainWithUndoneUpdate(t, formatCountingSource("original"), formatCountingSource("undone"))
	c.updateThrough(survivor, formatCountingSource("other"))
	c.World.RunFor(30 * time.Second)
	require.Equal(t, taskstatus.Failed, c.GetTaskStatus(c.source).State)
	require.Contains(t, c.GetTaskStatus(c.source).Reason, "revision 2 now has other code")

	c.updateThrough(survivor, formatCountingSource("undone"))
	c.publishToDistinctKeys()
	require.Len(t, c.consumeSinks(), len(c.published))
	owner := c.getOwner(c.source)
	c.crashNodes(owner)
	c.startNodes(owner)
	c.publishToDistinctKeys()
}

func TestReplaysRevisionResumesTheStepsOfAnUndoneUpdate(t *testing.T) {
	t.Parallel()
	c, survivor := startChainWithUndoneUpdate(t, formatCountingSource("original"), formatCountingSource("undone"))
	c.updateThrough(survivor, formatCountingSource("other"))
	c.updateThrough(survivor, formatChainWithOptions("handler: count, replays_revision: 2", "parallelism: 1"))
	c.publishToDistinctKeys()
	require.Len(t, c.consumeSinks(), len(c.published))
}

func TestTaskChecksEachOfTwoUndoneRescales(t *testing.T) {
	t.Parallel()
	for _, firstParallelism := range []int{2, 3} {
		c, survivor := startChainWithUndoneUpdate(t, formatScaledChain(1, 1), formatScaledChain(1, 3), formatScaledChain(1, 4))
		c.updateThrough(survivor, formatScaledChain(1, firstParallelism))
		c.updateThrough(survivor, formatScaledChain(1, 4))
		if payloads := c.consumeSinks(); firstParallelism == 3 {
			require.ElementsMatch(t, c.published, payloads)
		} else {
			require.Empty(t, payloads)
			require.Equal(t, taskstatus.DataUnavailable, c.GetTaskStatus(c.source).State)
		}
	}
}

func TestCompletedAndUndoneRescaleCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 9)
	c.publish(300, 8000) // The source trims the first inputs of the sink.
	survivors := excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)...)[:3]
	others := excludeNames(c.listNodes(), survivors...)
	c.crashNodes(survivors...)
	c.World.RunFor(10 * time.Second)
	c.updateThrough(others[0], formatScaledChain(1, 3))
	c.waitUntil("the old sink is deleted", func() bool { return c.GetPipeline(c.pipeline.ID).IsStageDeleted(c.sink.StageIndex()) })
	c.World.RunFor(time.Minute)
	c.consumer.Close()
	c.crashNodes(others...)
	c.startNodes(survivors...)
	c.forceRecovery()
	c.startNodes(others...)
	c.World.RunFor(time.Minute)

	c.updateThrough(survivors[0], formatScaledChain(1, 3))
	c.publishToDistinctKeys()
	knownbug.ExpectFailure(t, "HANG-85", len(c.consumeSinks()) > 0)
}

func TestUndoneAdditionOfAStageCanBeRepeatedAfterATrim(t *testing.T) {
	t.Parallel()
	extended := formatScaledChain(1, 1) + "\n- {name: tail, inputs: [sink], handler: identity}"
	c := startChain(t, 1, 9)
	survivors := excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)...)[:3]
	others, tail := excludeNames(c.listNodes(), survivors...), ident.NewTaskID(c.pipeline.ID, 2, 0)
	c.crashNodes(survivors...)
	c.World.RunFor(10 * time.Second)
	c.updateThrough(others[0], extended)
	c.publish(300, 8000) // The sink trims the first inputs of the tail.
	c.waitUntil("the tail has all messages", func() bool { return c.GetTaskStatus(tail).InputCount == 300 })
	c.World.RunFor(time.Minute)
	c.consumer.Close()
	c.crashNodes(others...)
	c.startNodes(survivors...)
	c.forceRecovery()
	c.startNodes(others...)
	c.World.RunFor(time.Minute)

	c.updateThrough(survivors[0], extended)
	c.publishToDistinctKeys()
	c.World.RunFor(30 * time.Second)
	status := c.GetTaskStatus(tail)
	t.Log(status.State, status.Reason)
	knownbug.ExpectFailure(t, "HANG-85", status.State == taskstatus.Running && status.InputCount > 0)
}
