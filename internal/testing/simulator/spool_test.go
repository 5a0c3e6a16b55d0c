package simulator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// camera is a chain, and a producer that spools its numbered frames on a node without a role in that chain. The producer
// restarts with its node, so it knows nothing of earlier runs.
type camera struct {
	*chain
	drone      *sim.Host
	spooler    *simulator.SpoolProducer
	frameCount int
	// earlierResultCount is the number of results that are not frames.
	earlierResultCount int
}

func startCamera(t *testing.T) *camera { return addCamera(startChain(t, 1, 9)) }

// startCameraWithoutClientPositions returns a camera whose tasks store only the short hashes of its producers' names.
func startCameraWithoutClientPositions(t *testing.T) *camera {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9, ProtocolVersion: 3})
	require.NoError(t, err)
	return addCamera(addChain(t, cluster, "chain"))
}

func addCamera(started *chain) *camera {
	c := &camera{chain: started}
	c.drone = c.World.Host(excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)...)[0])
	c.spooler, c.earlierResultCount = c.NewSpoolProducer(c.drone.Name, c.pipeline), len(c.consumer.Results)
	c.spooler.ForgetsPosition = true
	return c
}

// capture returns the numbers of the frames once they are spooled or refused.
func (c *camera) capture(frameCount, paddingBytes int) (frames []string) {
	for range frameCount {
		c.frameCount++
		frames = append(frames, fmt.Sprint(c.frameCount))
		c.spooler.Spool("key", append(fmt.Append(nil, c.frameCount), make([]byte, paddingBytes)...))
		c.World.RunFor(50 * time.Millisecond)
	}
	c.waitUntil("the spool has answered", c.spooler.IsIdle)
	return frames
}

func (c *camera) reboot() {
	c.drone.Crash()
	c.drone.Start()
}

func (c *camera) listSpools(states ...string) []*furrowv1.Spool {
	return slices.DeleteFunc(c.Node(c.drone.Name).Spool.ListStatuses(), func(status *furrowv1.Spool) bool { return !slices.Contains(states, status.State) })
}

// requireFrames waits for the end of the upload. The results so far must be exactly expected.
func (c *camera) requireFrames(expected ...[]string) {
	c.t.Helper()
	c.waitUntil("the upload has ended", func() bool {
		return c.Node(c.drone.Name).Control.IsConnected() && len(c.listSpools(spool.StateWaiting, spool.StateUploading)) == 0
	})
	c.World.RunFor(5 * time.Second)
	var frames []string
	for _, payload := range c.consumer.ListPayloads()[c.earlierResultCount:] {
		frames = append(frames, strings.TrimRight(payload, "\x00"))
	}
	require.Equal(c.t, slices.Concat(expected...), frames)
}

func (c *camera) requireReport(expectedPattern string) {
	c.t.Helper()
	require.Regexp(c.t, expectedPattern, c.listSpools(spool.StateLoss))
}

func (c *camera) runCommand(command func(id string, done func(error)), status *furrowv1.Spool) error {
	return c.Await(func(done func(error)) { command(status.Id, done) })
}

func TestSpoolDeliversAfterRebootsOutOfRange(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	frames := c.capture(10, 0)
	c.World.Isolate(c.drone.Name)
	for _, paddingBytes := range []int{0, 700_000, 20_000} {
		frames = append(frames, c.capture(10, paddingBytes)...)
		c.World.RunFor(100 * time.Second)
		c.reboot()
	}
	frames = append(frames, c.capture(10, 0)...)
	require.Empty(t, c.spooler.Errors)
	require.Equal(t, spool.Position{SpooledCount: 10, Hash: c.spooler.Position.Hash}, c.spooler.Position)
	require.Regexp(t, "no contact with a quorum", c.listSpools(spool.StateWaiting))

	c.World.Rejoin(c.drone.Name)
	c.requireFrames(frames)
	require.EqualValues(t, 10, c.spooler.Position.AcknowledgedCount)
	require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))
	require.Zero(t, c.Node(c.drone.Name).Spool.GetUsage().UsedBytes)
}

func TestStaleSpoolWhoseMessagesWereUploadedAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	copied := c.capture(20, 0)
	image := c.drone.CopyDisk()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(copied)

	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.requireFrames(copied, c.capture(5, 0))
	require.Empty(t, c.listSpools(spool.StateHeld))
}

func TestStaleSpoolHoldsTheMessagesOfEachEarlierRun(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	copied := c.capture(20, 0)
	image := c.drone.CopyDisk()
	c.World.Rejoin(c.drone.Name)
	uploaded := c.capture(10, 0)
	c.requireFrames(copied, uploaded)

	c.World.Isolate(c.drone.Name)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	beforeReboot := c.capture(7, 0)
	c.reboot()
	afterReboot := c.capture(15, 0)
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(copied, uploaded, afterReboot)
	c.requireReport("the stage has 30 messages from the spool")

	c.reboot()
	held := c.listSpools(spool.StateHeld)
	require.Equal(t, []uint64{20, 7}, []uint64{held[0].MessageCount, held[1].MessageCount})
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, held[0]))
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, held[1]))
	c.requireFrames(copied, uploaded, afterReboot, beforeReboot)
	require.Empty(t, c.listSpools(spool.StateHeld))
}

func TestStaleSpoolDoesNotMistakeEqualMessagesForUploadedOnes(t *testing.T) {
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
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(first, second, second)
}

func TestDiskMarksReportARollbackThatNoTaskHasSeen(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	uploaded := c.capture(5, 0)
	c.requireFrames(uploaded)
	image := c.drone.CopyDisk()
	intercept := c.World.Intercept
	c.World.Intercept = func(packet sim.Packet) bool {
		return packet.From.Name != c.drone.Name || packet.Class != platform.ClassBulk
	}
	c.capture(60, 0)

	c.drone.RestoreDisk(image)
	c.World.Intercept = intercept
	c.drone.Start()
	c.requireFrames(uploaded, c.capture(5, 0))
	c.requireReport("was rolled back")
}

func TestProducerReportsARollbackThatNoOtherNodeHasSeen(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.spooler.ForgetsPosition = false
	c.World.Isolate(c.drone.Name)
	copied := c.capture(20, 0)
	image := c.drone.CopyDisk()
	c.capture(10, 0)

	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.World.RunFor(time.Second)
	require.Equal(t, errcode.SpoolLost, errcode.Of(c.spooler.Errors[0]))
	c.requireReport("had spooled 30 messages .* only the first 20")
	later := c.capture(5, 0)
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(copied, later)
}

func TestLostSpoolDiskIsReportedAndCaptureContinues(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	uploaded := c.capture(10, 0)
	c.requireFrames(uploaded)
	c.World.Isolate(c.drone.Name)
	c.capture(10, 0)

	c.drone.WipeDisk()
	c.drone.Start()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(uploaded, c.capture(15, 0))
	c.requireReport("was replaced.*the stage has 10 messages from the spool")
	require.Len(t, c.listSpools(spool.StateLoss), 2)
	c.discardReports()
	c.reboot()
	c.World.RunFor(10 * time.Second)
	require.Empty(t, c.listSpools(spool.StateLoss))
}

// findSpoolStream returns the stream of the only spool on the disk whose second id is kind.
func (c *camera) findSpoolStream(kind uint64) platform.Stream {
	streams := c.drone.SyncedDisk().ListStreams(platform.SpaceSpool)
	return streams[slices.IndexFunc(streams, func(stream platform.Stream) bool { return stream.ID[1] == kind })]
}

func TestDamagedSpoolRecordCostsOnlyItsMessages(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	frames := c.capture(5, 20_000)
	batches := c.findSpoolStream(2)
	c.drone.DamageRecord(batches, c.drone.SyncedDisk().ListIndexes(batches)[2], time.Hour)
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(frames[:2], frames[3:])
	c.requireReport("were damaged")
}

func TestSpoolWithADamagedStateIsHeld(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	frames := c.capture(5, 0)
	c.drone.Crash()
	c.drone.DamageRecord(c.findSpoolStream(0), 0, 0)
	c.drone.Start()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames()
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, c.listSpools(spool.StateHeld)[0]))
	c.requireFrames(frames)
}

func TestSpoolOfAnUnknownFormatIsLeftUnchanged(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	c.capture(5, 0)
	store, state := c.Node(c.drone.Name).Env.Store, platform.Encode(&spoolpb.State{FormatVersion: 4})
	store.Put(c.findSpoolStream(0), 0, state)
	require.NoError(t, c.Await(func(done func(error)) { store.Sync(func() { done(nil) }) }))
	c.reboot()
	c.World.Rejoin(c.drone.Name)
	c.requireFrames()

	held := c.listSpools(spool.StateHeld)
	require.Regexp(t, "format version 4.*upgrade Furrow", held)
	require.Equal(t, errcode.InvalidArgument, errcode.Of(c.runCommand(c.Node(c.drone.Name).Spool.Release, held[0])))
	stored, _ := c.drone.SyncedDisk().Get(c.findSpoolStream(0), 0)
	require.Equal(t, state, stored)
	require.Len(t, c.drone.SyncedDisk().ListIndexes(c.findSpoolStream(2)), 5)
}

func TestSpoolOfARecreatedPipelineWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	frames := c.capture(10, 0)
	connected := c.Node(c.getOwner(c.source))
	require.NoError(t, c.Execute(connected, controlstate.DeletePipeline{ID: c.pipeline.ID}))
	const recreatedID = 7
	require.NoError(t, c.Execute(connected, controlstate.CreatePipeline{ID: recreatedID, Spec: c.pipeline.Spec}))
	c.consumer, c.earlierResultCount = c.NewConsumer(ident.NewTaskID(recreatedID, 1, 0), gateway.OutputResults, "consumer"), 0
	c.World.Rejoin(c.drone.Name)
	c.requireFrames()

	held := c.listSpools(spool.StateHeld)
	require.Regexp(t, "was deleted before", held)
	image := c.drone.CopyDisk()
	for range 2 { // A rollback undoes the release, and the second one must add no duplicates.
		c.drone.RestoreDisk(image)
		c.drone.Start()
		require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Release, held[0]))
		c.requireFrames(frames)
	}
}

func TestSpoolFollowsASourceThatWasRescaledMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	frames := c.capture(10, 0)
	c.World.Isolate(c.drone.Name)
	frames = append(frames, c.capture(10, 0)...)
	c.reboot()
	rescaled := proto.CloneOf(c.pipeline.Spec)
	rescaled.Stages[0].Parallelism = 3
	require.NoError(t, c.Execute(c.Node(c.getOwner(c.source)), controlstate.UpdatePipeline{ID: c.pipeline.ID, Revision: 1, Spec: rescaled}))
	c.World.RunFor(10 * time.Second)
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(frames, c.capture(10, 0))
	require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))
}

// updateDuringUpload applies change to the pipeline while the camera uploads a backlog, which it returns.
func (c *camera) updateDuringUpload(change func(*furrowv1.PipelineSpec)) (frames []string) {
	c.World.Isolate(c.drone.Name)
	frames = c.capture(60, 50_000)
	c.World.Rejoin(c.drone.Name)
	c.waitUntil("the upload has started", func() bool { return len(c.consumer.Results) > c.earlierResultCount })
	updated := proto.CloneOf(c.pipeline.Spec)
	change(updated)
	require.NoError(c.t, c.Execute(c.Node(c.getOwner(c.source)), controlstate.UpdatePipeline{ID: c.pipeline.ID, Revision: 1, Spec: updated}))
	require.NotEmpty(c.t, c.listSpools(spool.StateUploading, spool.StateWaiting, spool.StateHeld))
	return frames
}

func TestSpoolUploadContinuesThroughARescaleAndAFailover(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	frames := c.updateDuringUpload(func(updated *furrowv1.PipelineSpec) { updated.Stages[0].Parallelism = 3 })
	c.crashNodes(c.getOwner(c.source))
	c.requireFrames(frames)
	require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))
}

func TestSpoolHoldsWhatARemovedSourceHasNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	frames := c.updateDuringUpload(func(updated *furrowv1.PipelineSpec) {
		updated.Stages[0].Name, updated.Stages[1].Inputs = "other", []string{"other"}
	})
	c.World.RunFor(10 * time.Second)
	uploadedCount := len(c.consumer.Results) - c.earlierResultCount
	c.requireFrames(frames[:uploadedCount])
	held := c.listSpools(spool.StateHeld)[0]
	require.GreaterOrEqual(t, uploadedCount+int(held.MessageCount), len(frames))
}

func TestFullSpoolRefusesMessagesAndKeepsTheOthers(t *testing.T) {
	t.Parallel()
	const frameBytes = 3 << 20
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	frames := c.capture(simulator.SpoolLimitBytes/frameBytes, frameBytes)
	require.Empty(t, c.spooler.Errors)
	c.capture(1, frameBytes)
	require.Equal(t, errcode.SpoolFull, errcode.Of(c.spooler.Errors[0]))
	small := c.capture(1, 0)

	c.World.Rejoin(c.drone.Name)
	c.requireFrames(frames, small)
	c.requireFrames(frames, small, c.capture(1, frameBytes))
}

func TestDiscardDeletesOnlyTheMessagesSpooledSoFar(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	c.capture(10, 0)
	require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, c.listSpools(spool.StateWaiting, spool.StateUploading)[0]))
	c.reboot()
	later := c.capture(5, 0)
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(later)
	require.Empty(t, c.listSpools(spool.StateHeld, spool.StateLoss))
}
