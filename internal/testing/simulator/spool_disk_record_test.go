package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

func (c *camera) deletePipeline() {
	require.NoError(c.t, c.Execute(c.Node(c.getOwner(c.source)), controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.World.RunFor(10 * time.Second)
}

// startUploadedProducer returns a camera whose drone has uploaded 5 messages of a producer that has ended.
func startUploadedProducer(t *testing.T) *camera {
	c := startCamera(t)
	c.selectIdleDrone()
	c.requireFrames(c.repeatInput(5))
	c.World.RunFor(time.Second)
	return c
}

func TestReplacedDiskIsReportedAfterItsPipelineWasRecreated(t *testing.T) {
	t.Parallel()
	for _, isInRange := range []bool{false, true} {
		t.Run(fmt.Sprint("in range: ", isInRange), func(t *testing.T) {
			c := startUploadedProducer(t)
			connected := c.Node(c.getOwner(c.source))
			if !isInRange {
				c.World.Isolate(c.drone.Name)
			}
			c.deletePipeline()
			require.NoError(t, c.Execute(connected, controlstate.CreatePipeline{ID: 7, Spec: c.pipeline.Spec}))
			c.World.RunFor(time.Second)
			if isInRange {
				c.pipeline = c.GetPipeline(7)
				c.World.Isolate(c.drone.Name)
			}
			c.repeatInput(10)
			c.replaceDisk()
			c.requireReport("was replaced")
		})
	}
}

func TestReplacedDiskIsReportedIfItsNodeNeverSpoolsAgain(t *testing.T) {
	t.Parallel()
	c := startUploadedProducer(t)
	c.World.Isolate(c.drone.Name)
	c.repeatInput(10)
	c.replaceDisk()
	c.requireReport("was replaced")
}

func TestDiskRecordEndsWithItsPipeline(t *testing.T) {
	t.Parallel()
	for _, frameCount := range []int{0, 5} {
		c := startCamera(t)
		c.selectIdleDrone()
		c.requireFrames(c.repeatInput(frameCount))
		c.World.RunFor(10 * time.Second)
		c.deletePipeline()
		c.replaceDisk()
		require.Empty(t, c.listSpools(spool.StateLoss))
	}
}

func (c *camera) drainDrone() {
	drone := c.Node(c.drone.Name)
	require.NoError(c.t, c.Execute(drone, controlstate.Drain{Member: drone.Env.Self}))
	c.World.RunFor(time.Second)
}

func TestReplacedDiskIsReportedIfItsNodeWasUsedAfterADrain(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*camera){
		"request": func(c *camera) { c.repeatInput(0) },
		"restart": (*camera).reboot,
		"restart out of range": func(c *camera) {
			c.World.Isolate(c.drone.Name)
			c.reboot()
		},
		"cancellation": func(c *camera) {
			require.NoError(c.t, c.Execute(c.DrawActiveNode(), controlstate.CancelDrain{Member: c.Node(c.drone.Name).Env.Self}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUploadedProducer(t)
			c.drainDrone()
			resume(c)
			c.World.RunFor(5 * time.Second)
			c.World.Isolate(c.drone.Name)
			c.repeatInput(10)
			c.replaceDisk()
			c.requireReport("was replaced")
		})
	}
}
