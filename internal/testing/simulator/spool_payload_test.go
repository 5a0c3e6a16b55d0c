package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
)

// countPayloadStreams returns the number of staged payloads on the disk of the drone.
func (c *camera) countPayloadStreams() (count int) {
	for _, stream := range c.Node(c.drone.Name).Env.Store.ListStreams(platform.SpaceSpool) {
		if stream.ID[2] != 0 {
			count++
		}
	}
	return count
}

func (c *camera) stageRange(added gateway.PayloadRange) error {
	request := spool.Request{PipelineID: c.pipeline.ID, Stage: c.pipeline.Spec.Stages[0].Name, Producer: "other", PreviousHash: new(uint64(0))}
	added.Producer, added.Sequence = request.Producer, 1
	return c.Await(func(done func(error)) {
		c.Node(c.drone.Name).Spool.StageRange(request, "", added, func(_ int, err error) { done(err) })
	})
}

func TestStagedPayloadOutlastsARebootAndIsDeletedAfterItsUpload(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.spooler.StagesPayloads = true
	c.World.Isolate(c.drone.Name)
	frames := c.capture(2, 5<<20)
	c.reboot()
	c.World.RunFor(time.Second)
	require.Equal(t, 2, c.countPayloadStreams())
	c.World.Rejoin(c.drone.Name)
	c.requireFrames(frames)
	c.World.RunFor(time.Second)
	require.Zero(t, c.countPayloadStreams())
}

func TestIncompletePayloadIsDeletedAtATimeoutOrAReboot(t *testing.T) {
	t.Parallel()
	c, data := startCamera(t), make([]byte, gateway.MaxRangeBytes)
	for _, end := range []func(){c.reboot, func() { c.World.RunFor(time.Minute) }} {
		require.NoError(t, c.stageRange(gateway.PayloadRange{StagedPayload: gateway.StagedPayload{Size: 1 << 20, Checksum: producerhash.ComputeChecksum(data)}, Data: data}))
		c.capture(1, 0) // Its fsync covers the range.
		require.Equal(t, 1, c.countPayloadStreams())
		end()
		c.World.RunFor(time.Second)
		require.Zero(t, c.countPayloadStreams())
	}
}

func TestPayloadThatCannotFitTheSpoolIsRefusedAtItsFirstRange(t *testing.T) {
	t.Parallel()
	c := startCamera(t)
	c.drone.DiskCapacity = 64 << 20
	err := c.stageRange(gateway.PayloadRange{StagedPayload: gateway.StagedPayload{Size: 100 << 20}})
	require.Equal(t, errcode.SpoolFull, errcode.Of(err))
	require.ErrorContains(t, err, "1048576")
}
