package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/task"
)

// These updates have no start check, which would refuse the first.
func TestRevertFromStatefulToKeyedCodeResumesEveryPartition(t *testing.T) {
	t.Parallel()
	for _, parallelisms := range [][2]int{{2, 2}, {1, 3}, {2, 4}} {
		t.Run(fmt.Sprint(parallelisms), func(t *testing.T) {
			require.Zero(t, countMissingResults(t, parallelisms[0], parallelisms[1], "keyed", "stateful", "keyed"))
		})
	}
}

func TestRevertFromKeyedToStatefulCodeResumesEveryPartition(t *testing.T) {
	t.Parallel()
	require.Zero(t, countMissingResults(t, 2, 2, "stateful", "keyed", "stateful"))
}

func TestRevertAfterADetourThroughStatelessCodeResumesEveryPartition(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "HANG-29", countMissingResults(t, 2, 2, "keyed", "stateless", "stateful", "keyed") == 0)
}

// countMissingResults publishes to code of each of kinds in turn.
func countMissingResults(t *testing.T, oldParallelism, newParallelism int, kinds ...string) int {
	const keyCount, settings = 8, "handler: custom, parallelism: %d, config: {kind: %s}"
	countMessage := func(ctx task.Context, count *int, _ task.Message) error {
		*count++
		ctx.Emit("", nil)
		return nil
	}
	f := startCustomChain(t, func(config task.Config) (task.Task, error) {
		switch config.Settings["kind"] {
		case "stateful":
			return task.Stateful(countMessage)(config)
		case "stateless":
			return task.Func(func(ctx task.Context, message task.Message) error { return countMessage(ctx, new(int), message) }), nil
		}
		return task.Keyed(countMessage)(config)
	}, fmt.Sprintf(settings, oldParallelism, kinds[0]))
	f.publish(1, 0)
	f.waitForResultCount(1)
	for _, kind := range kinds[1:] {
		f.updatePipeline(formatChain(fmt.Sprintf(settings, newParallelism, kind)))
		f.World.RunFor(time.Second)
		for index := range keyCount {
			f.producer.Publish(fmt.Sprint("k", index), nil)
		}
		f.World.RunFor(10 * time.Second)
	}
	return 1 + len(kinds[1:])*keyCount - len(f.consumer.Results)
}
