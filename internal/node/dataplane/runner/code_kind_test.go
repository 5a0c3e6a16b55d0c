package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

// These updates have no start check, which would refuse the first.
func TestRevertFromStatefulToKeyedCodeResumesEveryPartition(t *testing.T) {
	for _, parallelisms := range [][2]int{{2, 2}, {1, 3}, {2, 4}} {
		t.Run(fmt.Sprint(parallelisms), func(t *testing.T) { requireRevertResumes(t, "keyed", "stateful", parallelisms[0], parallelisms[1]) })
	}
}

func TestRevertFromKeyedToStatefulCodeResumesEveryPartition(t *testing.T) {
	requireRevertResumes(t, "stateful", "keyed", 2, 2)
}

func requireRevertResumes(t *testing.T, originalKind, otherKind string, oldParallelism, newParallelism int) {
	const keyCount, settings = 8, "handler: custom, parallelism: %d, config: {kind: %s}"
	countMessage := func(ctx task.Context, count *int, _ task.Message) error {
		*count++
		ctx.Emit("", nil)
		return nil
	}
	f := startCustomChain(t, func(config task.Config) (task.Task, error) {
		if config.Settings["kind"] == "stateful" {
			return task.Stateful(countMessage)(config)
		}
		return task.Keyed(countMessage)(config)
	}, fmt.Sprintf(settings, oldParallelism, originalKind))
	f.publish(1, 0)
	f.waitForResultCount(1)
	for _, kind := range []string{otherKind, originalKind} {
		f.updatePipeline(formatChain(fmt.Sprintf(settings, newParallelism, kind)))
		f.World.RunFor(time.Second)
		for index := range keyCount {
			f.producer.Publish(fmt.Sprint("k", index), nil)
		}
		f.World.RunFor(10 * time.Second)
	}
	require.Len(t, f.consumer.Results, 1+2*keyCount)
}
