package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestRepetitionAfterADiscardedReportAddsNoDuplicate(t *testing.T) {
	c := startCamera(t)
	c.requireFrames(c.repeatInput(10))
	image := c.drone.CopyDisk()
	c.requireFrames(c.repeatInput(20))
	c.drone.RestoreDisk(image)
	c.drone.Start()
	c.World.RunFor(20 * time.Second)
	for _, report := range c.listSpools(spool.StateLoss) {
		require.NoError(t, c.runCommand(c.Node(c.drone.Name).Spool.Discard, report))
	}
	c.repeatInput(20)
	c.World.RunFor(10 * time.Second)
	knownbug.ExpectFailure(t, "WRONG-11", len(c.consumer.Results)-c.earlierResultCount == 20)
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
