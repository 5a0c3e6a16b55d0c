package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "WRONG-11", len(c.consumer.Results)-c.earlierResultCount == 20)
}

func TestRollbackWithinOneAbsenceIsReported(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	c.World.Isolate(c.drone.Name)
	image := c.drone.CopyDisk()
	c.capture(5, 0)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.World.Rejoin(c.drone.Name)
	c.World.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "LOSS-29", len(c.listSpools(spool.StateLoss)) > 0)
}

func TestReplacedDiskWhoseFirstProducerStartedOutOfRangeIsReported(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.selectIdleDrone()
	c.World.RunFor(time.Minute)
	c.World.Isolate(c.drone.Name)
	c.repeatInput(5)
	c.replaceDisk()
	knownbug.ExpectFailure(t, "LOSS-29", len(c.listSpools(spool.StateLoss)) > 0)
}

func TestRepetitionOfALostRunOfAnEarlierClientAddsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := repeatLostRun(t, spool.Request{})
	knownbug.ExpectFailure(t, "WRONG-11", len(c.consumer.Results)-c.earlierResultCount == 21)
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
	knownbug.ExpectFailure(t, "WRONG-11", countInputs() == 5)
}
