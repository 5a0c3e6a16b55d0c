package simulator_test

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/testing/knownbug"
)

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
