package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestBriefLackOfDiskSpaceDoesNotRepeatAStep(t *testing.T) {
	t.Parallel()
	var cluster *simulator.Cluster
	setCapacity := func(byteCount int64) {
		for _, host := range cluster.World.Hosts() {
			host.DiskCapacity = byteCount
		}
	}
	stepCount := 0
	fillDisks := task.Stateless(func(task.Context, task.Message) error {
		if stepCount++; stepCount == 1 {
			setCapacity(0)
			cluster.World.After(3*time.Second, func() { setCapacity(1 << 30) })
		}
		return nil
	})
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"fill": fillDisks}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("{name: brief, stages: [{name: only, handler: fill}]}")
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	producer := cluster.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer")
	producer.Publish("key", nil)
	cluster.World.RunFor(10 * time.Second)
	require.Zero(t, producer.PendingCount())
	require.Equal(t, 1, stepCount)
}
