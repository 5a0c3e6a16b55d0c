package simulator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestRepetitionWithoutMayRepeatAfterADiskFaultAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	uploaded, _, err := c.spoolNamed(spool.Request{}, 1, 20)
	require.NoError(t, err)
	c.requireFrames(uploaded)
	c.drone.WipeDisk()
	c.drone.Start()
	c.World.RunFor(5 * time.Second)
	_, _, err = c.spoolNamed(spool.Request{}, 1, 20)
	require.NoError(t, err)
	c.World.RunFor(10 * time.Second)
	require.EqualValues(t, 20, len(c.consumer.Results)-c.earlierResultCount)
}

func TestRepetitionOfALostRunThatDeclaredNothingAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := repeatLostRun(t, spool.Request{})
	require.EqualValues(t, 21, len(c.consumer.Results)-c.earlierResultCount)
}

func TestRepetitionOfARunThatWasReleasedToAnotherPipelineAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := startUploadedProducer(t)
	c.World.Isolate(c.drone.Name)
	c.repeatInput(10)
	connected := c.Node(c.getOwner(c.source))
	c.deletePipeline()
	require.NoError(t, c.Execute(connected, controlstate.CreatePipeline{ID: 7, Spec: c.pipeline.Spec}))
	c.World.Rejoin(c.drone.Name)
	c.World.RunFor(time.Minute)
	c.pipeline = c.GetPipeline(7)
	countInputs := func() uint64 { return c.GetTaskStatus(ident.NewTaskID(7, 0, 0)).InputCount }
	c.releaseHeldSpool()
	require.EqualValues(t, 5, countInputs())

	c.replaceDisk()
	c.discardReports()
	c.repeatInput(10)
	c.World.RunFor(10 * time.Second)
	require.EqualValues(t, 5, countInputs())
}

func TestOnlyUploadedMessagesOfARepetitionAreHeld(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	uploaded := append(c.repeatInput(10), c.capture(4, 700_000)...) // The source takes a checkpoint.
	c.requireFrames(uploaded)
	owner := c.World.Host(c.GetTask(c.source).Owner.Name)
	owner.Crash()
	owner.Start()
	c.replaceDisk()

	newInput, _, err := c.spoolNamed(spool.Request{Producer: "new", MayRepeat: true}, 1, 3)
	require.NoError(t, err)
	c.requireFrames(uploaded, newInput, c.repeatInput(15)[10:])
	held := c.listSpools(spool.StateHeld)
	require.Len(t, held, 1)
	require.EqualValues(t, 10, held[0].MessageCount)
}

func TestRepetitionOfAProducerWhosePositionWasEvictedIsHeld(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	uploaded := c.repeatInput(10)
	for index := range 256 {
		frames, _, err := c.spoolNamed(spool.Request{Producer: fmt.Sprint("other", index)}, 1, 1)
		require.NoError(t, err)
		uploaded = append(uploaded, frames...)
	}
	c.requireFrames(uploaded)
	c.replaceDisk()
	uploaded = append(uploaded, c.capture(1, 0)...)
	c.requireFrames(uploaded)
	c.discardReports()
	c.repeatInput(10)
	c.requireFrames(uploaded)
	require.EqualValues(t, 10, c.listSpools(spool.StateHeld)[0].MessageCount)
}

// The operator discards whatever needs attention. An upload that a fault cuts short leaves the partitions at different messages.
func TestRepetitionsUnderRandomDiskFaultsAddNoDuplicate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 12, Link: sim.Link{Delay: 20 * time.Millisecond}})
		require.NoError(t, err)
		pipeline, err := cluster.Submit(formatScaledChain(3, 1))
		require.NoError(t, err)
		cluster.World.RunFor(3 * time.Second)
		c := &camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}, drone: cluster.World.Host("n12")}
		consumer := c.NewConsumer(ident.NewTaskID(pipeline.ID, 1, 0), gateway.OutputResults, "consumer")
		request := spool.Request{PipelineID: pipeline.ID, Pipeline: "chain", Stage: "source", Producer: "named", FirstSequence: 1, MayRepeat: seed%2 == 0}
		var input []string
		repeatLongerInput := func() {
			for range 20 {
				input = append(input, fmt.Sprint(len(input), strings.Repeat(" ", 2000)))
				request.Messages = append(request.Messages, gateway.Message{Key: fmt.Sprint(len(input)), Payload: []byte(input[len(input)-1])})
			}
			c.waitUntil("the drone is a member", func() bool { return c.Node("n12").Control.IsMember() })
			require.NoError(t, c.Await(func(done func(error)) {
				c.Node("n12").Spool.Append(request, func(_ spool.Position, err error) { done(err) })
			}))
		}
		discardAll := func() {
			for _, listed := range c.listSpools(spool.StateHeld, spool.StateLoss) {
				require.NoError(t, c.runCommand(c.Node("n12").Spool.Discard, listed))
			}
		}
		image, random := c.drone.CopyDisk(), rand.New(rand.NewPCG(seed, 0))
		for range 12 {
			repeatLongerInput()
			c.World.RunFor(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
			discardAll()
			switch random.IntN(4) {
			case 0:
				c.drone.WipeDisk()
			case 1:
				c.drone.RestoreDisk(image)
			default:
				image = c.drone.CopyDisk()
				c.drone.Crash()
			}
			c.drone.Start()
			c.World.RunFor(5 * time.Second)
		}
		repeatLongerInput()
		c.World.RunFor(time.Minute)
		delivered := consumer.ListPayloads()
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(delivered))), len(delivered), "seed %d has duplicates", seed)
		require.Subset(t, delivered, input[len(input)-20:], "seed %d", seed)
	}
}
