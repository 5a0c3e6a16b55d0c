package simulator_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// spoolNamed sends the frames first to last as the producer "named", with the other fields of request.
func (c *camera) spoolNamed(request spool.Request, first, last int) (frames []string, position spool.Position, err error) {
	request.PipelineID, request.Pipeline, request.Stage = c.pipeline.ID, c.pipeline.Spec.Name, c.pipeline.Spec.Stages[0].Name
	request.Producer, request.FirstSequence = cmp.Or(request.Producer, "named"), uint64(first)
	for number := first; number <= last; number++ {
		frames = append(frames, fmt.Sprint("named", number))
		request.Messages = append(request.Messages, gateway.Message{Key: "key", Payload: []byte(frames[number-first])})
	}
	err = c.Await(func(done func(error)) {
		c.Node(c.drone.Name).Spool.Append(request, func(stored spool.Position, err error) {
			position = stored
			done(err)
		})
	})
	return frames, position, err
}

func (c *camera) repeatInput(frameCount int) []string {
	frames, _, err := c.spoolNamed(spool.Request{MayRepeat: true}, 1, frameCount)
	require.NoError(c.t, err)
	return frames
}

func TestRepetitionAfterADiskFaultIsHeld(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stale", "empty", "damaged"} {
		t.Run(fault, func(t *testing.T) {
			c := startCamera(t)
			c.requireFrames(c.repeatInput(10))
			image := c.drone.CopyDisk()
			uploaded := c.repeatInput(20)
			c.requireFrames(uploaded)
			switch producers := c.findSpoolStream(1); fault {
			case "stale":
				c.drone.RestoreDisk(image)
			case "empty":
				c.drone.WipeDisk()
			default:
				c.drone.Crash()
				c.drone.DamageRecord(producers, c.drone.SyncedDisk().ListIndexes(producers)[0], 0)
			}
			c.drone.Start()
			c.World.RunFor(5 * time.Second)
			c.repeatInput(15)
			appended := c.capture(5, 0)
			c.requireFrames(uploaded, appended)
			c.reboot()
			c.repeatInput(20)
			c.requireFrames(uploaded, appended)
			require.NotEmpty(t, c.listSpools(spool.StateHeld))

			for _, report := range c.listSpools(spool.StateLoss) {
				require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, report))
			}
			c.requireFrames(uploaded, appended, c.repeatInput(25)[20:])
		})
	}
}

func TestRollbackToBeforeTheFirstSpooledMessageIsReported(t *testing.T) {
	t.Parallel()
	for _, rebootCount := range []int{0, 20} {
		c := startCamera(t)
		c.World.Isolate(c.drone.Name)
		for range rebootCount {
			c.reboot()
			c.World.RunFor(2 * time.Second)
		}
		c.World.Rejoin(c.drone.Name)
		c.World.RunFor(30 * time.Second)
		image := c.drone.CopyDisk()
		c.requireFrames(c.capture(5, 0))
		c.drone.RestoreDisk(image)
		c.drone.Start()
		c.World.RunFor(20 * time.Second)
		c.requireReport("was rolled back")
	}
}

func TestRollbackOfAVehicleThatWasIdleInRangeIsReported(t *testing.T) {
	t.Parallel()
	for frameCount, idleTime := range map[int]time.Duration{0: 70 * time.Second, 5: 8 * time.Second} {
		c := startCamera(t)
		c.requireFrames(c.capture(frameCount, 0))
		c.World.RunFor(time.Minute)
		image := c.drone.CopyDisk()
		c.World.RunFor(idleTime)
		c.World.Isolate(c.drone.Name)
		c.capture(5, 0)
		c.drone.RestoreDisk(image)
		c.drone.Start()
		c.World.Rejoin(c.drone.Name)
		c.World.RunFor(20 * time.Second)
		c.requireReport("was rolled back")
	}
}

func TestProducerOfADamagedBatchIsToldOfItsLoss(t *testing.T) {
	t.Parallel()
	for _, isRebooted := range []bool{false, true} {
		c := startCamera(t)
		c.World.Isolate(c.drone.Name)
		c.repeatInput(5)
		c.repeatInput(10)
		frames := c.repeatInput(15)
		batches := c.findSpoolStream(2)
		c.drone.DamageRecord(batches, c.drone.SyncedDisk().ListIndexes(batches)[1], time.Hour)
		if isRebooted {
			c.reboot()
		}
		c.World.Rejoin(c.drone.Name)
		c.requireFrames(frames[:5], frames[10:])
		c.reboot()

		readPosition := func(request spool.Request) error {
			_, _, err := c.spoolNamed(request, 1, 0)
			return err
		}
		require.ErrorContains(t, readPosition(spool.Request{MinSpooledCount: 15}), "SPOOL_LOST: message 6 of producer")
		require.NoError(t, readPosition(spool.Request{}), "a new run appends")
		require.NoError(t, readPosition(spool.Request{MinSpooledCount: 15}))
		require.Equal(t, errcode.SpoolLost, errcode.Of(readPosition(spool.Request{MayRepeat: true})))
	}
}

func TestSpooledCountOfADeletedPipelineIsNoLoss(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.repeatInput(5))
	drone, deletedID := c.Node(c.drone.Name), c.pipeline.ID
	require.NoError(t, c.Execute(drone, controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.pipeline = &controlstate.Pipeline{ID: 7, Spec: c.pipeline.Spec}
	require.NoError(t, c.Execute(drone, controlstate.CreatePipeline{ID: c.pipeline.ID, Spec: c.pipeline.Spec}))
	for _, request := range []spool.Request{{MinSpooledCount: 5, MayRepeat: true}, {MinSpooledCount: 5, IsBound: true}} {
		_, _, err := c.spoolNamed(request, 1, 0)
		require.Equal(t, errcode.NotFound, errcode.Of(err))
		c.World.RunFor(10 * time.Second)
		c.reboot()
	}
	_, _, err := c.spoolNamed(spool.Request{MinSpooledCount: 5, MinSpooledPipelineID: deletedID}, 1, 0)
	require.NoError(t, err)
	_, position, err := c.spoolNamed(spool.Request{MinSpooledCount: 5, IsBound: true}, 6, 7)
	require.NoError(t, err)
	require.EqualValues(t, 7, position.SpooledCount)
	require.Empty(t, c.listSpools(spool.StateLoss))
}

func TestDiscardSparesWhatAStalledTaskHasReceived(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	first := c.capture(1, 0)
	c.requireFrames(first)
	connected := c.Node(c.getOwner(c.source))
	require.NoError(t, c.Execute(connected, controlstate.SetPaused{ID: c.pipeline.ID, IsPaused: true}))
	c.World.RunFor(2 * time.Second)
	received := c.capture(1, 20_000)
	c.World.RunFor(time.Second)
	c.World.Isolate(c.drone.Name)
	c.World.RunFor(30 * time.Second)
	c.capture(5, 0)
	c.reboot()
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, c.listSpools(spool.StateWaiting)[0]))
	require.NoError(t, c.Execute(connected, controlstate.SetPaused{ID: c.pipeline.ID}))
	later := c.capture(10, 0)
	c.reboot()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(first, received, later)
	require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))
}

func TestVehicleThatReturnsWithoutAQuorumUploads(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	c.World.Isolate(c.drone.Name)
	c.World.RunFor(5 * time.Second)
	c.crashNodes(excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, []string{c.drone.Name})...)...)
	c.World.Rejoin(c.drone.Name)
	c.waitUntil("the vehicle knows that it is down", func() bool { return !c.Node(c.drone.Name).Control.IsMember() })
	c.capture(10, 0)
	c.waitUntil("the frames are acknowledged", func() bool { return c.spooler.Position.AcknowledgedCount == 11 })
}

func TestEqualMessagesOfARunAfterARollbackAreHeld(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	first := c.capture(5, 0)
	c.requireFrames(first)
	image := c.drone.CopyDisk()
	second := c.capture(5, 0)
	c.requireFrames(first, second)

	c.World.Isolate(c.drone.Name)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.frameCount = len(first)
	c.capture(5, 0)
	c.reboot()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(first, second)
	held := c.listSpools(spool.StateHeld)
	require.Len(t, held, 1)
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, held[0]))
	c.requireFrames(first, second, second)
}

func TestMessagesThatAreHeldAfterAReleaseGetAnotherSpool(t *testing.T) {
	t.Parallel()
	c := startCameraWithoutClientPositions(t)
	expected := c.capture(5, 0)
	c.requireFrames(expected)
	c.drone.WipeDisk()
	c.drone.Start()
	c.World.RunFor(5 * time.Second)
	for releasedCount := 0; releasedCount < 9; releasedCount += 3 {
		frames := c.repeatInput(releasedCount + 3)[releasedCount:]
		c.requireFrames(expected)
		require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, c.listSpools(spool.StateHeld)[0]))
		expected = append(expected, frames...)
		c.requireFrames(expected)
	}
}

func TestDiscardAfterARebootDeletesABurstThatWasNeverSent(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	c.World.Isolate(c.drone.Name)
	c.capture(20, 20_000)
	c.World.RunFor(5 * time.Second)
	c.reboot()
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, c.listSpools(spool.StateWaiting)[0]))
	require.EqualValues(t, 1, c.listSpools(spool.StateWaiting)[0].MessageCount)
}

func (c *camera) discardReports() {
	reports := c.listSpools(spool.StateLoss)
	require.NotEmpty(c.t, reports)
	for _, report := range reports {
		require.NoError(c.t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, report))
	}
}

func TestRepetitionAfterADiscardedReportAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := startCameraWithoutClientPositions(t)
	c.requireFrames(c.repeatInput(10))
	image := c.drone.CopyDisk()
	uploaded := c.repeatInput(20)
	c.requireFrames(uploaded)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.World.RunFor(20 * time.Second)
	c.discardReports()
	c.reboot()
	c.repeatInput(15)
	c.requireFrames(uploaded)
	c.discardReports()
	c.repeatInput(20)
	c.requireFrames(uploaded)
	c.discardReports()
	c.reboot()
	c.requireFrames(c.repeatInput(25))
}

func TestCountOfADeletedPipelineDoesNotHideARollback(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.repeatInput(5))
	drone := c.Node(c.drone.Name)
	require.NoError(t, c.Execute(drone, controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.pipeline = &controlstate.Pipeline{ID: 7, Spec: c.pipeline.Spec}
	require.NoError(t, c.Execute(drone, controlstate.CreatePipeline{ID: c.pipeline.ID, Spec: c.pipeline.Spec}))
	c.World.RunFor(10 * time.Second)
	c.World.Isolate(c.drone.Name)
	image := c.drone.CopyDisk()
	c.repeatInput(3)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	_, _, err := c.spoolNamed(spool.Request{MinSpooledCount: 3}, 1, 0)
	require.ErrorContains(t, err, "has lost them")
}

func TestSpoolRefusesALateBatchOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	earlier, later := spool.Request{RunID: 7}, spool.Request{RunID: 3}
	for _, run := range []spool.Request{earlier, later} {
		_, _, err := c.spoolNamed(run, 1, 0)
		require.NoError(t, err)
	}
	_, _, refusal := c.spoolNamed(earlier, 1, 10)
	frames, _, err := c.spoolNamed(later, 1, 5)
	require.NoError(t, err)
	require.Equal(t, errcode.Conflict, errcode.Of(refusal))
	c.requireFrames(frames)
}

func TestUploadDoesNotPrecedeTheAnswerToItsClient(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	uploadCount := 0
	c.World.Intercept = func(packet sim.Packet) bool {
		if packet.From.Name == c.drone.Name && packet.Class == platform.ClassBulk && packet.Service == platform.ServiceDelivery {
			uploadCount++
			require.True(t, c.spooler.IsIdle())
		}
		return true
	}
	c.capture(1, 0)
	c.World.RunFor(time.Second)
	require.Positive(t, uploadCount)
}

func TestRetryOfAnUploadedRequestAfterARollbackIsHeld(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	spoolInRun := func(first, last int) []string {
		frames, _, err := c.spoolNamed(spool.Request{RunID: 7, MinSpooledCount: uint64(first - 1)}, first, last)
		require.NoError(t, err)
		return frames
	}
	confirmed := spoolInRun(1, 5)
	c.requireFrames(confirmed)
	image := c.drone.CopyDisk()
	unanswered := spoolInRun(6, 10)
	c.requireFrames(confirmed, unanswered)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	_, _, err := c.spoolNamed(spool.Request{RunID: 7}, 0, -1) // It reads the acknowledged count.
	require.NoError(t, err)
	spoolInRun(6, 10)
	c.requireFrames(confirmed, unanswered, spoolInRun(11, 15))
	require.Len(t, c.listSpools(spool.StateHeld), 1)
}

func TestRepetitionIsHeldUntilTheOperatorReleasesIt(t *testing.T) {
	t.Parallel()
	c := startCameraWithoutClientPositions(t)
	uploaded := append(c.repeatInput(10), c.capture(30, 0)...)
	c.requireFrames(uploaded)
	c.drone.WipeDisk()
	c.drone.Start()
	uploaded = append(uploaded, c.capture(1, 0)...)
	for _, frameCount := range []int{5, 10} {
		c.requireFrames(uploaded)
		c.repeatInput(frameCount)
		c.requireFrames(uploaded)
		require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, c.listSpools(spool.StateHeld)[0]))
		c.discardReports()
	}
	released := c.repeatInput(12)[10:]
	c.requireFrames(uploaded)
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, c.listSpools(spool.StateHeld)[0]))
	c.requireFrames(uploaded, released)
	c.discardReports()
	c.requireFrames(uploaded, c.repeatInput(15)[10:])
}
