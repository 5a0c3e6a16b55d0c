package simulator_test

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestRepetitionOfAnUnknownProducerAfterADiscardedReportAddsNoDuplicate(t *testing.T) {
	c := startCamera(t)
	uploaded := c.repeatInput(20)
	c.requireFrames(uploaded)
	c.drone.WipeDisk()
	c.drone.Start()
	c.requireFrames(uploaded, c.capture(1, 0))
	c.discardReports()
	c.repeatInput(20)
	c.World.RunFor(10 * time.Second)
	knownbug.ExpectFailure(t, "WRONG-11", len(c.consumer.Results)-c.earlierResultCount == 21)
}

func TestRollbackWithinOneAbsenceIsReported(t *testing.T) {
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
