package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/spool"
)

func TestRepetitionOfAnUnknownProducerAfterADiscardedReportAddsNoDuplicate(t *testing.T) {
	for _, fault := range []string{"stale", "empty"} {
		t.Run(fault, func(t *testing.T) {
			c := startCamera(t)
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
