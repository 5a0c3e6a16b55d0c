package runner_test

import (
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/task"
)

// These updates have no start check, which would refuse the first.
func TestRevertFromStatefulToKeyedCodeResumesEveryPartition(t *testing.T) {
	const keyCount = 8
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
	}, "handler: custom, parallelism: 2")
	f.publish(1, 0)
	f.waitForResultCount(1)
	for _, kind := range []string{"stateful", "keyed"} {
		f.updatePipeline(formatChain("handler: custom, parallelism: 2, config: {kind: " + kind + "}"))
		f.World.RunFor(time.Second)
		for index := range keyCount {
			f.producer.Publish(fmt.Sprint("k", index), nil)
		}
		f.World.RunFor(10 * time.Second)
	}
	knownbug.ExpectFailure(t, "HANG-29", len(f.consumer.Results) == 1+2*keyCount)
}
