package simulator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const countingWindow = "handler: size, window: {size: 10s, allowed_lateness: 2s, idle_timeout: 3s, max_absence: 1m}}\n"

// passLabeledMessage drops all messages but those with the payload "pass".
func passLabeledMessage(ctx task.Context, message task.Message) error {
	if string(message.Payload) == "pass" {
		ctx.Emit(message.Key, message.Payload)
	}
	return nil
}

// recordedSource emits 100 seconds of event time from a timer. Its second partition takes five times as long for that.
type recordedSource struct{ task.Task }

func (recordedSource) Start(ctx task.Context) error {
	ctx.SetTimer("poll", 0)
	return nil
}

func newRecordedSource(config task.Config) (task.Task, error) {
	inner, err := task.Stateful(func(ctx task.Context, second *int64, _ task.Message) error {
		ctx.EmitMessage(task.Output{Key: "key", EventTime: time.Unix(1e9+*second, 0)})
		if *second++; *second < 100 {
			ctx.SetTimer("poll", time.Duration(1+4*config.Partition)*100*time.Millisecond)
		}
		return nil
	})(config)
	return recordedSource{inner}, err
}

func TestTimersOfASourceHoldTheWatermark(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, "- {name: recorded, handler: recorded, parallelism: 2}\n- {name: total, inputs: [recorded], "+countingWindow)
	f.World.RunFor(20 * time.Second)
	f.restartOwner(0)
	f.World.RunFor(time.Minute)
	require.Equal(t, slices.Repeat([]string{"20"}, 10), f.consumer.ListPayloads())
	require.Empty(t, f.deadLetters.Results)
}

// replayRecording emits 100 seconds of event time from a timer of each key. The payload of its first message is the timer's period.
func replayRecording(ctx task.Context, entries task.Entries, message task.Message) error {
	if message.Timer == "" {
		entries.Put("period", message.Payload)
	}
	emitted, _ := entries.Get("emitted")
	ctx.EmitMessage(task.Output{Key: "key", EventTime: time.Unix(1e9+int64(len(emitted)), 0)})
	entries.Put("emitted", append(emitted, 0))
	encoded, _ := entries.Get("period")
	period, err := time.ParseDuration(string(encoded))
	if len(emitted) < 99 {
		ctx.SetTimer("poll", period)
	}
	return err
}

func TestTimersOfARescaledSourceHoldTheWatermark(t *testing.T) {
	t.Parallel()
	formatStages := func(parallelism int) string {
		return fmt.Sprintf("- {name: recorded, handler: replay, parallelism: %d}\n- {name: total, inputs: [recorded], %s", parallelism, countingWindow)
	}
	for parallelism := 2; parallelism <= 3; parallelism++ { // Within a task, all timers are one producer.
		require.NotEqual(t, task.SelectPartition("key", parallelism), task.SelectPartition("fast", parallelism))
	}
	f := startWindowFixture(t, formatStages(1))
	f.getProducer("operator", 0).Publish("key", []byte("2s"))
	f.getProducer("operator", 0).Publish("fast", []byte("1s"))
	for parallelism := 2; parallelism <= 3; parallelism++ {
		f.World.RunFor(time.Second)
		f.updateStages(formatStages(parallelism))
		f.World.RunFor(30 * time.Second)
	}
	require.NotEmpty(t, f.consumer.Results)
	owner := f.World.Host(f.getOwner(simulator.ListTasks(f.GetPipeline(f.pipeline.ID), 3)[task.SelectPartition("key", 3)]))
	owner.Crash()
	owner.Start()
	f.World.RunFor(3 * time.Minute)
	require.Empty(t, f.deadLetters.Results)
	require.Equal(t, slices.Repeat([]string{"20"}, 10), f.consumer.ListPayloads())
}

func TestSpoolThatIsNeverEmptyHoldsOnlyItsOwnMessagesBack(t *testing.T) {
	t.Parallel()
	const readers = "- {name: ground, handler: identity}\n- {name: total, inputs: [frames, ground], " + countingWindow
	const partitions, filter = "- {name: frames, handler: filter, parallelism: 2}\n" + readers, "- {name: frames, " + onDrone + ", handler: filter}\n" + readers
	for name, c := range map[string]struct {
		stages    string
		isUntimed bool
		// clockError is that of the spooled messages.
		clockError, duration time.Duration
	}{
		"other partition":         {stages: partitions, duration: 25 * time.Second},
		"other partition untimed": {stages: partitions, isUntimed: true, duration: 25 * time.Second},
		"filter":                  {stages: filter, duration: 25 * time.Second},
		"filter untimed":          {stages: filter, isUntimed: true, duration: 25 * time.Second},
		"clock ahead":             {stages: partitions, clockError: time.Hour, duration: 25 * time.Second},
		"clock behind":            {stages: filter, clockError: -24 * time.Hour, duration: 75 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWindowFixture(t, c.stages)
			for endTime := f.World.Now() + c.duration; f.World.Now() < endTime; f.World.RunFor(30 * time.Millisecond) {
				now := f.Node("n9").Env.Clock.WallTime()
				frame := gateway.Message{Key: "key"}
				if !c.isUntimed {
					frame.Metadata = metadata.Encode(now.Add(c.clockError), nil)
				}
				f.spooler.SpoolMessage(frame)
				f.getProducer("tractor", 1).PublishMessage(gateway.Message{Key: "key", Metadata: metadata.Encode(now, nil)})
			}
			require.NotEmpty(t, f.consumer.Results, f.getHolder())
			require.Empty(t, f.deadLetters.Results)
		})
	}
}

func TestBacklogOfAFilterHoldsTheWatermarkAtItsEventTime(t *testing.T) {
	t.Parallel()
	stages := "- {name: frames, " + onDrone + ", handler: filter}\n- {name: ground, handler: identity}\n- {name: total, inputs: [frames, ground], " + countingWindow
	f := startWindowFixture(t, stages)
	tractor := f.getProducer("tractor", 1)
	for second := range 100 {
		tractor.PublishMessage(f.newMessage(second, ""))
	}
	for step := range 1000 { // The tractor is ahead throughout, and the node emits only every 10 s of real time.
		f.spooler.SpoolMessage(f.newMessage(step/10, strings.Repeat("pass", 1-min(1, step%330))))
		tractor.PublishMessage(f.newMessage(1000, ""))
		f.World.RunFor(30 * time.Millisecond)
	}
	f.World.RunFor(10 * time.Second)
	require.Equal(t, []string{"11", "10", "10", "11", "10", "10", "11", "10", "10", "11"}, f.consumer.ListPayloads())
	require.Empty(t, f.deadLetters.Results)
}
