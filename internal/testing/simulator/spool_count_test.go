package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

// startCameraOfRecreatedPipeline returns a camera that has spooled five messages for the deleted pipeline.
func startCameraOfRecreatedPipeline(t *testing.T) *camera {
	c := startCamera(t)
	c.requireFrames(c.repeatInput(5))
	drone := c.Node(c.drone.Name)
	require.NoError(t, c.Execute(drone, controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.pipeline = &controlstate.Pipeline{ID: 7, Spec: c.pipeline.Spec}
	require.NoError(t, c.Execute(drone, controlstate.CreatePipeline{ID: c.pipeline.ID, Spec: c.pipeline.Spec}))
	c.World.RunFor(10 * time.Second)
	return c
}

func TestEqualCountOfADeletedPipelineDoesNotHideARollback(t *testing.T) {
	t.Parallel()
	c := startCameraOfRecreatedPipeline(t)
	c.World.Isolate(c.drone.Name)
	image := c.drone.CopyDisk()
	c.repeatInput(5)
	c.drone.RestoreDisk(image)
	c.drone.Start()
	for range 2 { // Out of range, and then as a member.
		_, _, err := c.spoolNamed(spool.Request{MinSpooledCount: 5}, 1, 0)
		require.ErrorContains(t, err, "has lost them")
		c.World.Rejoin(c.drone.Name)
		c.World.RunFor(20 * time.Second)
	}
	_, _, err := c.spoolNamed(spool.Request{MinSpooledCount: 5, MinSpooledPipelineID: c.pipeline.ID}, 1, 0)
	require.Equal(t, errcode.SpoolLost, errcode.Of(err))
}

func TestCountWithoutAnIDContinuesIfTheRunningNodeHasSeenTheRecreation(t *testing.T) {
	t.Parallel()
	_, position, err := startCameraOfRecreatedPipeline(t).spoolNamed(spool.Request{MinSpooledCount: 5}, 1, 0)
	require.NoError(t, err)
	require.EqualValues(t, 5, position.SpooledCount)
}
