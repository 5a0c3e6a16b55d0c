package runner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/node/dataplane/runner"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestUnchangedCodeReplaysAfterAnUpdateInProtocolVersion1(t *testing.T) {
	t.Parallel()
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 9, ProtocolVersion: 1}, "handler: number, max_attempts: 1")
	f.startConsumer()
	f.publish(1, 0)
	f.requireResults()
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("connection refused") }
	f.publish(1, 0)
	f.waitForState(f.middle, runner.StateFailed)
	f.onProcess = nil
	f.updateChain(1, "handler: number, max_attempts: 2")
	f.World.RunFor(5 * time.Second)
	knownbug.ExpectFailure(t, "HANG-56", len(f.consumer.Results) == 2)
}

func TestFatalMessageEndsAtMostOneNode(t *testing.T) {
	t.Parallel()
	f := startFatalHandler(t, 3)
	f.publish(3, 0)
	f.waitForResultCount(2)
	knownbug.ExpectFailure(t, "HANG-3", f.nodeCrashCount <= 1)
}

// The missing checksums stand for those that are too slow to follow each batch.
func TestDivergenceAfterTheLastChecksumIsDetectedDespiteVaryingPayloads(t *testing.T) {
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
	knownbug.ExpectFailure(t, "WRONG-4", f.GetTaskStatus(f.middle).State == runner.StateReplayDiverged)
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
	knownbug.ExpectFailure(t, "WRONG-4", f.GetTaskStatus(f.middle).State == runner.StateReplayDiverged)
}
