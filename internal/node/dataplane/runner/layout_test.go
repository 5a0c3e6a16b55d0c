package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestHandoverOfLargeStateContinuesAfterAFailover(t *testing.T) {
	t.Parallel()
	const settings = "handler: keyed, config: {entry_bytes: 100000}"
	f := startChain(t, 1, settings)
	f.publish(150, 0)
	f.requireResults()
	f.updateChain(1, settings+", parallelism: 3")
	f.publish(10, 0)
	f.failOver(f.middle)
	f.publish(150, 0) // Each step requires one of the 100 entries.
	f.requireResults()
}

func TestAddingAFailedStageAgainCorrectsItsBacklog(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, max_attempts: 1, config: {broken: yes}")
	f.onProcess = func(_ task.Context, config task.Config, _ task.Message) error {
		if config.Settings["broken"] != "" {
			return errors.New("broken")
		}
		return nil
	}
	f.publish(5, 0)
	file, err := spec.Parse([]byte("{name: chain, stages: [{name: source, handler: identity}, {name: sink, inputs: [source], handler: identity}]}"))
	require.NoError(t, err)
	f.execute(controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: 1, Spec: file.Pipeline})
	f.World.RunFor(time.Second)
	f.producer.Publish("key", []byte("direct"))
	f.World.RunFor(time.Second)
	f.waitForState(f.middle, taskstatus.Failed)
	require.Empty(t, f.consumer.Results)

	f.updateChain(2, "handler: number")
	f.waitUntil("the removed task is deleted", func() bool { return f.GetTask(f.middle) == nil })
	require.Equal(t, []string{"1 m1", "2 m2", "3 m3", "4 m4", "5 m5", "direct"}, f.consumer.ListPayloads())
}
