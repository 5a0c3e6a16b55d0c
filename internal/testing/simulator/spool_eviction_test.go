package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

// evictFinishedProducers finishes as many further producers as a spool remembers.
func (c *camera) evictFinishedProducers() {
	for index := range 1024 {
		c.Node(c.drone.Name).Spool.Append(spool.Request{
			PipelineID: c.pipeline.ID, Pipeline: c.pipeline.Spec.Name, Stage: c.pipeline.Spec.Stages[0].Name,
			Producer: fmt.Sprint("other", index), FirstSequence: 1, Messages: []gateway.Message{{Key: "key"}}, IsFinal: true,
		}, func(_ spool.Position, err error) { require.NoError(c.t, err) })
	}
}

// repeatFirstBatchAfterEviction returns the result of a late copy of the only request of a finished producer.
func repeatFirstBatchAfterEviction(t *testing.T, runID uint64, beforeRepetition func(*camera)) (*camera, error) {
	c := startCamera(t)
	c.World.Isolate(c.drone.Name)
	request := spool.Request{RunID: runID, IsFinal: true}
	_, _, err := c.spoolNamed(request, 1, 3)
	require.NoError(t, err)
	c.evictFinishedProducers()
	beforeRepetition(c)
	_, _, err = c.spoolNamed(request, 1, 3)
	return c, err
}

func TestSpoolRefusesALateFirstBatchOfAnEvictedProducer(t *testing.T) {
	t.Parallel()
	for _, laterRunCount := range []int{0, 1 << 16} {
		c, err := repeatFirstBatchAfterEviction(t, 7, func(c *camera) { c.startRuns(laterRunCount) })
		require.Equal(t, errcode.Conflict, errcode.Of(err), "laterRunCount %d", laterRunCount)

		_, _, err = c.spoolNamed(spool.Request{RunID: 8}, 1, 0)
		require.NoError(t, err)
		_, position, err := c.spoolNamed(spool.Request{RunID: 8}, 1, 1)
		require.NoError(t, err, "a new run may reuse the name")
		require.EqualValues(t, 1, position.SpooledCount)
	}
}

func TestSpoolRefusesALateFirstBatchInEveryForm(t *testing.T) {
	t.Parallel()
	forgetRuns := func(c *camera) { c.startRuns(2 << 16) }
	for _, beforeRepetition := range []func(*camera){func(*camera) {}, forgetRuns} {
		_, err := repeatFirstBatchAfterEviction(t, 0, beforeRepetition)
		require.ErrorContains(t, err, "run_id is required")
	}
	repeatRead := func(c *camera) { _, _, _ = c.spoolNamed(spool.Request{RunID: 7}, 1, 0) }
	for _, beforeRepetition := range []func(*camera){repeatRead, forgetRuns} {
		_, err := repeatFirstBatchAfterEviction(t, 7, beforeRepetition)
		require.Equal(t, errcode.Conflict, errcode.Of(err))
	}
}

// startRuns reads the positions of count new producers.
func (c *camera) startRuns(count int) {
	for index := range count {
		c.Node(c.drone.Name).Spool.Append(spool.Request{Producer: fmt.Sprint("reader", index), FirstSequence: 1, RunID: 1}, func(spool.Position, error) {})
	}
}
