package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

var expandMessage = task.Func(func(context task.Context, message task.Message) error {
	if string(message.Payload) == "expand" {
		message.Payload = make([]byte, admissionDiskBytes/17)
	}
	context.Emit(message.Key, message.Payload)
	return nil
})

// unlimitedLauncher ignores the limit of a batch, which a program of subprocess protocol 3 can exceed.
type unlimitedLauncher struct {
	executor.Launcher
	executor.Instance
}

func (l unlimitedLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	l.Instance = l.Launcher.Launch(id, pipeline, ready)
	return l
}

func (l unlimitedLauncher) Process(steps []executor.Step, done func([]executor.Result, error)) {
	steps[0].Limit = executor.BatchLimit{}
	l.Instance.Process(steps, done)
}

func removeBatchLimit(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
	return unlimitedLauncher{Launcher: launcher}
}

// runOversizedBatches publishes roundCount times a series of small steps, during which the batches grow, and 24 large ones.
func runOversizedBatches(t *testing.T, handler task.Task, roundCount int, wrapLauncher func(platform.Clock, executor.Launcher) executor.Launcher) (discardCount int) {
	const smallCount, largeCount = 100, 24
	c := startWrappedSingleStage(t, func(task.Config) (task.Task, error) { return handler, nil }, wrapLauncher)
	c.setDiskCapacity(admissionDiskBytes)
	c.requireDelivery()
	c.OnEvent(func(_, message string) {
		if message == "steps discarded for lack of disk space" {
			discardCount++
		}
	})
	for range roundCount {
		for range smallCount {
			c.publishPayload("key", "small")
		}
		for index := range largeCount {
			c.publishPayload(fmt.Sprint("key", index), "expand")
		}
	}
	c.waitForResults(len(c.published))
	c.World.RunFor(time.Second)
	require.Len(t, c.consumer.Results, len(c.published))
	return discardCount
}

func TestNextInstanceRemembersTheStepsThatDidNotFit(t *testing.T) {
	t.Parallel()
	require.Equal(t, 1, runOversizedBatches(t, expandMessage, 4, removeBatchLimit))
}

func TestBatchEndsBeforeItExceedsTheDisk(t *testing.T) {
	t.Parallel()
	require.Zero(t, runOversizedBatches(t, expandMessage, 4, nil))
}

func TestBatchThatExceedsTheDiskRunsInSmallerOnes(t *testing.T) {
	t.Parallel()
	for kind, handler := range map[string]task.Task{
		"stateless": expandMessage,
		"stateful":  struct{ task.Task }{expandMessage},
		"keyed": task.KeyedFunc(func(context task.Context, entries task.Entries, message task.Message) error {
			entries.Put("value", message.Payload)
			return expandMessage(context, message)
		}),
	} {
		t.Run(kind, func(t *testing.T) { require.Positive(t, runOversizedBatches(t, handler, 1, removeBatchLimit)) })
	}
}

func TestOversizedBatchOfATaskWithoutReplayKeepsItsInstance(t *testing.T) {
	t.Parallel()
	launchCount := 0
	c := startSingleStage(t, func(task.Config) (task.Task, error) {
		launchCount++
		return task.Batched{Task: expandMessage, MaxSize: 32, MaxWait: time.Second, Compute: computeEmptyResults}, nil
	})
	c.setDiskCapacity(admissionDiskBytes)
	c.requireDelivery()
	launchCount = 0
	isDiscarded := false
	c.OnEvent(func(_, message string) {
		isDiscarded = isDiscarded || message == "steps discarded for lack of disk space"
	})
	for range 32 {
		c.publishPayload("key", "expand")
	}
	c.waitForResults(len(c.published))
	c.World.RunFor(time.Second)
	require.Len(t, c.consumer.Results, len(c.published))
	require.True(t, isDiscarded)
	require.Zero(t, launchCount)
}

func computeEmptyResults(messages []task.Message) ([]task.BatchResult, error) {
	return make([]task.BatchResult, len(messages)), nil
}

func TestGroupShrinksWithTheExpansionOfItsSteps(t *testing.T) {
	t.Parallel()
	c := startSingleStage(t, func(task.Config) (task.Task, error) {
		return task.Batched{MaxSize: 32, MaxWait: time.Second, Compute: computeEmptyResults, Task: task.Func(func(context task.Context, message task.Message) error {
			return expandMessage(context, task.Message{Key: message.Key, Payload: []byte("expand")})
		})}, nil
	})
	c.setDiskCapacity(admissionDiskBytes)
	c.OnEvent(func(_, message string) { require.NotEqual(t, "steps discarded for lack of disk space", message) })
	for _, count := range []int{1, 32} {
		for range count {
			c.publishPayload("key", string(make([]byte, 1000)))
		}
		c.waitForResults(len(c.published))
	}
}

// The timer precedes the batch that does not fit, which then returns to the queue instead of being discarded.
func TestBatchThatATimerHasPrecededRunsInSmallerOnes(t *testing.T) {
	t.Parallel()
	runOversizedBatches(t, task.KeyedFunc(func(context task.Context, entries task.Entries, message task.Message) error {
		if message.Timer != "" || string(message.Payload) == "small" {
			context.SetTimer("tick", 10*time.Millisecond)
		}
		if message.Timer != "" {
			return nil
		}
		entries.Put("value", message.Payload)
		return expandMessage(context, message)
	}), 1, removeBatchLimit)
}

const timerDelay = time.Minute

// startTimerStage runs a keyed stage. The payload "timer:NAME" sets that timer, and "expand" emits 4 MB. See also storeValue.
func startTimerStage(t *testing.T) *chain {
	return startSingleStage(t, task.KeyedEntries(func(context task.Context, entries task.Entries, message task.Message) error {
		var name string
		switch _, err := fmt.Sscanf(string(message.Payload), "timer:%s", &name); {
		case message.Timer == "expiry":
			entries.Delete("value")
		case message.Timer == "flush":
			value, _ := entries.Get("value")
			context.Emit(message.Key, value)
			entries.Delete("value")
		case message.Timer == "store":
			entries.Put("value", make([]byte, 700_000))
		case string(message.Payload) == "expand":
			message.Payload = make([]byte, 4_000_000)
		case err == nil:
			context.SetTimer(name, timerDelay)
		}
		if message.Timer != "" {
			return nil
		}
		return storeValue(context, entries, message)
	}))
}

// storeUntilExpiry stores keyCount values of 100 KB, whose timers expire 30 s after a timer named firstTimer.
func (c *chain) storeUntilExpiry(keyCount int, firstTimer string) {
	c.publishToKeys(keyCount, "100000")
	c.publishPayload("first", "timer:"+firstTimer)
	c.World.RunFor(timerDelay / 2)
	c.publishToKeys(keyCount, "timer:expiry")
	c.requireDelivery()
}

func TestExpiryTimersPrecedeTheMessagesInTheBatchOfATimer(t *testing.T) {
	t.Parallel()
	c := startTimerStage(t)
	c.storeUntilExpiry(20, "empty")
	capacityBytes := c.measureLiveBytes() + 3_500_000
	c.setFreeBytes(0) // The timer and the message wait, and then share a batch.
	c.World.RunFor(timerDelay / 2)
	c.publishPayload("large", "expand")
	c.World.RunFor(time.Second)
	c.setDiskCapacity(capacityBytes)
	c.World.RunFor(timerDelay)
	c.waitForResults(len(c.published))
}

func TestTimerThatDeletesAValueNeedsNoSpaceToCopyIt(t *testing.T) {
	t.Parallel()
	c := startTimerStage(t)
	c.publishPayload("large", "700000")
	c.publishPayload("large", "timer:flush")
	c.requireDelivery()
	c.World.RunFor(3 * time.Second)
	c.setFreeBytes(1_000_000)
	c.World.RunFor(timerDelay)
	c.waitForResults(len(c.published) + 1)
}

func TestExpiryTimersPrecedeATimerThatDoesNotFit(t *testing.T) {
	t.Parallel()
	c := startTimerStage(t)
	c.storeUntilExpiry(50, "store")
	c.setFreeBytes(500_000)
	c.World.RunFor(3 * timerDelay)
	retainedBytes := c.GetTaskStatus(c.sink).RetainedBytes
	c.setDiskCapacity(1 << 30)
	c.requireDelivery()
	knownbug.ExpectFailure(t, "HANG-78", retainedBytes < 4_000_000)
}
