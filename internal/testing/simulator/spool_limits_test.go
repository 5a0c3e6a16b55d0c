package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

func TestRollbackWithinOneAbsenceIsDetectedOnlyByItsProducer(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.requireFrames(c.capture(1, 0))
	c.World.Isolate(c.drone.Name)
	image := c.drone.CopyDisk()
	c.repeatInput(5)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.World.Rejoin(c.drone.Name)
	c.World.RunFor(time.Minute)
	requireLossIsKnownOnlyToTheProducer(c, 5)
}

func TestReplacedDiskWhoseFirstProducerStartedOutOfRangeIsDetectedOnlyByThatProducer(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.selectIdleDrone()
	c.World.RunFor(time.Minute)
	c.World.Isolate(c.drone.Name)
	c.repeatInput(5)
	c.replaceDisk()
	requireLossIsKnownOnlyToTheProducer(c, 5)
}

func requireLossIsKnownOnlyToTheProducer(c *camera, spooledCount uint64) {
	require.Empty(c.t, c.listSpools(spool.StateLoss))
	_, _, err := c.spoolNamed(spool.Request{MinSpooledCount: spooledCount, MinSpooledPipelineID: c.pipeline.ID}, 1, 0)
	require.Equal(c.t, errcode.SpoolLost, errcode.Of(err))
}
