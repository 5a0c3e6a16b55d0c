package simulator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

func TestRepetitionOfAnUnknownProducerAfterADiscardedReportAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stale", "empty"} {
		t.Run(fault, func(t *testing.T) {
			c := startCameraWithoutClientPositions(t)
			uploaded := c.capture(1, 0)
			c.requireFrames(uploaded)
			image := c.drone.CopyDisk()
			uploaded = append(uploaded, c.repeatInput(20)...)
			uploaded = append(uploaded, c.capture(4, 700_000)...) // The source takes a checkpoint.
			c.requireFrames(uploaded)
			owner := c.World.Host(c.GetTask(c.source).Owner.Name)
			owner.Crash()
			owner.Start()
			if fault == "stale" {
				c.drone.RestoreDisk(image)
			} else {
				c.drone.WipeDisk()
			}
			c.drone.Start()
			uploaded = append(uploaded, c.capture(1, 0)...)
			c.requireFrames(uploaded)
			c.discardReports()
			c.reboot()

			newInput, _, err := c.spoolNamed(spool.Request{Producer: "new", MayRepeat: true}, 1, 3)
			require.NoError(t, err)
			c.requireFrames(uploaded, newInput)
			require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))

			c.repeatInput(20)
			c.World.RunFor(10 * time.Second)
			c.requireFrames(uploaded, newInput)
			c.requireReport(`producer .{1,2}named.{1,2} may repeat`)
			require.EqualValues(t, 20, c.listSpools(spool.StateHeld)[0].MessageCount)
		})
	}
}

// repeatLostRun uploads 20 messages with the fields of firstRun, and one more from a new disk. It then discards the reports,
// and repeats the 20 under the same name.
func repeatLostRun(t *testing.T, firstRun spool.Request) *camera {
	c := startCamera(t)
	uploaded, _, err := c.spoolNamed(firstRun, 1, 20)
	require.NoError(t, err)
	c.requireFrames(uploaded)
	c.drone.WipeDisk()
	c.drone.Start()
	c.requireFrames(uploaded, c.capture(1, 0))
	c.discardReports()
	_, _, err = c.spoolNamed(spool.Request{Producer: firstRun.Producer, MayRepeat: true}, 1, 20)
	require.NoError(t, err)
	c.World.RunFor(10 * time.Second)
	return c
}

func TestRepetitionOfALostRunWithoutMayRepeatAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	for name, firstRun := range map[string]spool.Request{"appending": {IsAppending: true}, "unnamed": {Producer: ident.UnnamedProducerPrefix + "A"}} {
		t.Run(name, func(t *testing.T) {
			c := repeatLostRun(t, firstRun)
			require.Equal(t, 21, len(c.consumer.Results)-c.earlierResultCount)
			require.EqualValues(t, 20, c.listSpools(spool.StateHeld)[0].MessageCount)

			_, _, err := c.spoolNamed(spool.Request{Producer: ident.UnnamedProducerPrefix + "B"}, 1, 2)
			require.NoError(t, err)
			_, _, err = c.spoolNamed(spool.Request{Producer: "new", IsAppending: true}, 1, 2)
			require.NoError(t, err)
			c.World.RunFor(10 * time.Second)
			require.Equal(t, 25, len(c.consumer.Results)-c.earlierResultCount, "runs that do not repeat are not held")
		})
	}
}

// replaceDisk wipes the drone's disk, and starts it in range.
func (c *camera) replaceDisk() {
	c.drone.WipeDisk()
	c.World.Rejoin(c.drone.Name)
	c.drone.Start()
	c.World.RunFor(20 * time.Second)
}

// selectIdleDrone replaces the drone with a node that no producer uses.
func (c *camera) selectIdleDrone() {
	used := slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas, []string{c.drone.Name})
	c.drone = c.World.Host(excludeNames(c.listNodes(), used...)[0])
}

func TestReplacedDiskThatHadUploadedNothingIsReported(t *testing.T) {
	t.Parallel()
	for name, inRangeCount := range map[string]int{"producer without messages": 0, "paused pipeline": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCamera(t)
			c.selectIdleDrone()
			require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.SetPaused{ID: c.pipeline.ID, IsPaused: true}))
			c.World.RunFor(time.Second)
			c.repeatInput(inRangeCount)
			c.World.RunFor(6 * time.Second)
			c.World.Isolate(c.drone.Name)
			c.reboot()
			c.repeatInput(5)
			c.replaceDisk()
			c.requireReport("was replaced")

			c.discardReports()
			c.reboot()
			c.World.RunFor(70 * time.Second)
			require.Empty(t, c.listSpools(spool.StateLoss))
			c.replaceDisk()
			require.Empty(t, c.listSpools(spool.StateLoss), "no producer has used the second disk")
		})
	}
}

func TestDiskRecordOfAnIdleProducerOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	other, err := c.Submit("{name: other, stages: [{name: source, handler: identity}]}")
	require.NoError(t, err)
	c.World.RunFor(5 * time.Second)
	require.NoError(t, c.Await(func(done func(error)) {
		request := spool.Request{PipelineID: other.ID, Pipeline: "other", Stage: "source", Producer: "idle", FirstSequence: 1}
		c.Node(c.drone.Name).Spool.Append(request, func(_ spool.Position, err error) { done(err) })
	}))
	isRecorded := func() bool {
		_, found := c.DrawActiveNode().Control.State().GetSpoolDisk(c.drone.Name)
		return found
	}
	c.waitUntil("the disk is recorded", isRecorded)
	c.deletePipeline()
	c.reboot()
	c.World.RunFor(20 * time.Second)
	require.True(t, isRecorded())

	require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.DeletePipeline{ID: other.ID}))
	c.waitUntil("the record has ended with its pipeline", func() bool { return !isRecorded() })
}

func (c *camera) releaseHeldSpool() {
	require.NoError(c.t, c.runCommand(c.Node(c.drone.Name).Spool.Release, c.listSpools(spool.StateHeld)[0]))
	c.World.RunFor(10 * time.Second)
}

func TestRepetitionOfALostReleasedRunAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := startCameraWithoutClientPositions(t)
	c.selectIdleDrone()
	c.requireFrames(c.repeatInput(5))
	c.World.RunFor(time.Second)
	spoolInput := func(request spool.Request, messageCount int) {
		_, _, err := c.spoolNamed(request, 1, messageCount)
		require.NoError(t, err)
		c.World.RunFor(10 * time.Second)
	}
	c.replaceDisk()
	released := spool.Request{Producer: "released", MayRepeat: true}
	spoolInput(released, 20)
	c.releaseHeldSpool()
	require.Len(t, c.consumer.Results, c.earlierResultCount+25)

	c.replaceDisk()
	spoolInput(spool.Request{Producer: "other"}, 1)
	// The second repetition continues beyond the 5 messages that the open spool had uploaded.
	for _, messageCount := range []int{10, 20} {
		c.discardReports()
		spoolInput(released, messageCount)
		require.Equal(t, 26, len(c.consumer.Results)-c.earlierResultCount)
	}
	c.discardReports()
	spoolInput(spool.Request{Producer: "new", MayRepeat: true}, 2)
	require.Equal(t, 28, len(c.consumer.Results)-c.earlierResultCount, "a new name is not held")
}
