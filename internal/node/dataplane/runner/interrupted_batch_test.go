package runner_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

// The task has no checksum after its tenth step, so each later one needs a snapshot.
func TestStepsWithoutAChecksumDoNotDivergeDespiteVaryingPayloads(t *testing.T) {
	t.Parallel()
	callCount, zoneOffset := 0, uint64(0)
	f := startChainWithHandler(t, 6, func(task.Config) (task.Task, error) {
		created := &partlyVerifiedTask{numberingTask: numberingTask{fixture: &fixture{}}}
		created.getSuffix = func(count uint64) string {
			if callCount++; count == 15 {
				created.count += zoneOffset
			}
			return fmt.Sprint(callCount)
		}
		return created, nil
	})
	f.publishBeforeFailover(false)
	zoneOffset = 2
	f.failOver(f.middle)
	f.publish(1, 0)
	f.waitForResultCount(21)
	require.Regexp(t, "^21 ", f.consumer.ListPayloads()[20])
}

// A failed step cuts its batch short.
func TestDivergenceInABatchWithoutItsLastStepIsDetected(t *testing.T) {
	t.Parallel()
	callCount, zoneOffset := 0, 0
	f := startChainWithHandler(t, 6, task.Stateful(func(ctx task.Context, count *int, message task.Message) error {
		if message.Key == "failing" && zoneOffset == 0 {
			return errors.New("connection refused")
		}
		if callCount, *count = callCount+1, *count+1; message.Key == "zone" {
			*count += zoneOffset
		}
		ctx.Emit("", fmt.Append(nil, *count, callCount))
		return nil
	}))
	f.publishBeforeFailover(false)
	for _, key := range []string{"key", "key", "zone", "failing"} {
		f.producer.Publish(key, nil)
	}
	f.waitForResultCount(23)
	zoneOffset = 2
	f.failOver(f.middle)
	require.Equal(t, taskstatus.ReplayDiverged, f.GetTaskStatus(f.middle).State)
}

func TestFailedStepRepeatsNoFirstRunOfADeterministicTask(t *testing.T) {
	t.Parallel()
	const messageCount = 40
	firstRunCounts := map[string]int{}
	f := startChainWithHandler(t, 6, task.Stateful(func(ctx task.Context, count *int, message task.Message) error {
		if *count++; !ctx.IsReplay() {
			firstRunCounts[message.Key]++
		}
		if message.Key == "failing" {
			return errors.New("bad input")
		}
		ctx.Emit("", fmt.Append(nil, *count))
		return nil
	}))
	f.updateChain(1, "handler: tested, max_attempts: 2, on_failure: dead_letter")
	f.publishBeforeFailover(false)
	for index := range messageCount {
		if f.producer.Publish("good", nil); index == messageCount/2 {
			f.producer.Publish("failing", nil)
		}
	}
	f.waitForResultCount(20 + messageCount)
	require.Equal(t, map[string]int{"key": 20, "good": messageCount, "failing": 2}, firstRunCounts)
	f.failOver(f.middle)
	f.publish(1, 0)
	f.waitForResultCount(21 + messageCount)
	for index, payload := range f.consumer.ListPayloads() {
		require.Equal(t, fmt.Sprint(index+1), payload)
	}
}
