package simulator_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const tumblingStages = `- {name: ingest, handler: identity}
- {name: total, inputs: [ingest], handler: total, window: {size: 10s, allowed_lateness: 2s, idle_timeout: 3s, max_absence: 1m}}
`

// windowFixture reads the results and the dead letters of the last stage. Its event times are seconds from origin.
type windowFixture struct {
	*survey
	origin      time.Time
	deadLetters *simulator.Consumer
	producers   map[string]*simulator.Producer
	lastIndex   int
}

// sumWindow emits the second at which its window starts, and its payloads. It fails for the payload "poison".
func sumWindow(ctx task.Context, message task.Message) error {
	text := fmt.Sprint(message.Window.Start.Unix()%1000, ":")
	for _, member := range message.Window.Messages {
		if string(member.Payload) == "poison" {
			return errors.New("poison")
		}
		text += string(member.Payload)
	}
	ctx.Emit(message.Key, []byte(text))
	return nil
}

func startWindowFixture(t *testing.T, stages string) *windowFixture {
	handlers := task.Registry{"total": task.Stateless(sumWindow), "size": task.Stateless(func(ctx task.Context, message task.Message) error {
		ctx.Emit(message.Key, fmt.Append(nil, len(message.Window.Messages)))
		return nil
	}), "recorded": newRecordedSource, "replay": task.KeyedEntries(replayRecording), "filter": task.Stateless(passLabeledMessage)}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9, Handlers: handlers})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: survey\nstages:\n" + stages)
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	s := &survey{&camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}, drone: cluster.World.Host("n9")}}
	f := &windowFixture{survey: s, origin: time.Unix(1e9, 0), producers: map[string]*simulator.Producer{}, lastIndex: len(pipeline.Spec.Stages) - 1}
	s.spooler, s.consumer = s.NewSpoolProducer("n9", pipeline), s.readStage(f.lastIndex, gateway.OutputResults)
	f.deadLetters = s.readStage(f.lastIndex, gateway.OutputDeadLetters)
	return f
}

func (f *windowFixture) newMessage(second int, payload string) gateway.Message {
	return gateway.Message{Key: "key", Payload: []byte(payload), Metadata: metadata.Encode(f.origin.Add(time.Duration(second)*time.Second), nil)}
}

func (f *windowFixture) getProducer(name string, stageIndex int) *simulator.Producer {
	if f.producers[name] == nil {
		f.producers[name] = f.NewProducer(f.getTaskID(stageIndex), name)
	}
	return f.producers[name]
}

// repeatMessage keeps a producer at one event time for duration, with a key whose results the tests do not expect yet.
func (f *windowFixture) repeatMessage(producer string, stageIndex, second int, duration time.Duration) {
	message := f.newMessage(second, "")
	for message.Key = "other"; duration > 0; duration -= time.Second {
		f.getProducer(producer, stageIndex).PublishMessage(message)
		f.World.RunFor(time.Second)
	}
}

func (f *windowFixture) getHolder() string {
	return f.GetTaskStatus(f.getTaskID(f.lastIndex)).Watermark.GetHolder()
}

func (f *windowFixture) requireDeadLetters(expected ...string) {
	f.t.Helper()
	f.waitUntil("the dead letters arrive", func() bool { return len(f.deadLetters.Results) >= len(expected) })
	var actual []string
	for _, result := range f.deadLetters.Results {
		_, headers := metadata.Decode(result.Metadata)
		actual = append(actual, fmt.Sprintf("%.10s: %s", result.Payload, headers["furrow-reason"]))
	}
	require.Equal(f.t, expected, actual)
}

func TestLateMessagesBecomeDeadLettersAlsoAfterAFailoverAndARescale(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, strings.Replace(tumblingStages, "handler: total", "handler: total, parallelism: 1", 1)+"- {name: last, inputs: [total], handler: identity}\n")
	f.deadLetters = f.readStage(1, gateway.OutputDeadLetters)
	camera := f.getProducer("camera", 0)
	camera.PublishMessage(f.newMessage(9, "b"))
	f.repeatMessage("camera", 0, 11, 6*time.Second)
	camera.PublishMessage(f.newMessage(1, "a")) // Its window is open until the watermark is at 12.
	f.repeatMessage("camera", 0, 12, 2*time.Second)
	f.requirePayloads("0:ab")

	f.restartOwner(1)
	camera.PublishMessage(f.newMessage(9, "late"))
	camera.Publish("key", []byte("untimed"))
	camera.PublishMessage(f.newMessage(15, strings.Repeat("x", task.MaxEntryBytes+1)))
	f.requireDeadLetters("late: late", "untimed: no event time", "xxxxxxxxxx: too large")

	f.setPaused(true)
	f.updateStages(strings.Replace(tumblingStages, "handler: total", "handler: total, parallelism: 2", 1) + "- {name: last, inputs: [total], handler: identity}\n")
	camera.PublishMessage(f.newMessage(9, "later"))
	f.setPaused(false)
	f.deadLetters = f.NewConsumer(simulator.ListTasks(f.GetPipeline(f.pipeline.ID), 3)[task.SelectPartition("key", 2)], gateway.OutputDeadLetters, "consumer")
	f.requireDeadLetters("later: late")
	f.requirePayloads("0:ab", "10:") // The last window closes without further input.
}

func TestWindowWaitsAnHourForAVehicleThatHasSentNothingYet(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, framesStage+"- {name: ground, handler: identity}\n- {name: total, inputs: [frames, ground], handler: total, window: {size: 10s}}\n")
	f.World.RunFor(10 * time.Second)
	f.World.Isolate("n9")
	f.spooler.SpoolMessage(f.newMessage(1, "a"))
	f.getProducer("tractor", 1).PublishMessage(f.newMessage(2, "b"))
	f.repeatMessage("tractor", 1, 500, time.Minute)
	f.restartOwner(0)
	f.restartOwner(2)
	f.World.RunFor(time.Hour)
	require.Empty(t, f.consumer.Results)
	require.Equal(t, "the silent node n9 (stage frames)", f.getHolder())

	f.World.Rejoin("n9")
	f.World.RunFor(time.Minute)
	f.waitUntil("the window closes", func() bool { return len(f.consumer.Results) > 0 })
	require.Equal(t, "0:ab", f.consumer.ListPayloads()[0])
}

func TestWindowWaitsForAnAbsentSpoolOnlyUpToTheLimit(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, tumblingStages)
	f.spooler.SpoolMessage(f.newMessage(1, "a"))
	f.repeatMessage("tractor", 0, 15, 10*time.Second)
	f.requirePayloads("0:a") // An empty spool in range holds nothing back.

	f.World.Isolate("n9")
	f.spooler.SpoolMessage(f.newMessage(16, "late"))
	f.repeatMessage("tractor", 0, 15, time.Second)
	f.repeatMessage("tractor", 0, 500, 30*time.Second)
	f.restartOwner(0) // The successor continues the absence.
	f.repeatMessage("tractor", 0, 500, 20*time.Second)
	require.Len(t, f.consumer.Results, 1)
	f.repeatMessage("tractor", 0, 500, 20*time.Second)
	require.Len(t, f.consumer.Results, 2)
	f.World.Rejoin("n9")
	f.requireDeadLetters("late: late")
}

func TestClockThatIsAheadClosesNoWindow(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, strings.Replace(tumblingStages, "size: 10s", "size: 100s", 1))
	for stageIndex := range 2 { // The owners share the error.
		f.World.Host(f.getOwner(f.getTaskID(stageIndex))).WallTimeOffset = 60 * 365 * 24 * time.Hour
	}
	f.World.RunFor(61 * time.Second)
	f.getProducer("camera", 0).PublishMessage(f.newMessage(1, "a"))
	f.repeatMessage("wrong", 0, 2e9, 20*time.Second)
	f.getProducer("camera", 0).PublishMessage(f.newMessage(30, "b"))
	f.World.RunFor(time.Minute)
	f.requirePayloads("0:ab")
	require.Empty(t, f.deadLetters.Results)
}

func TestClockThatIsBehindHoldsWindowsOnlyUpToTheLimit(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, tumblingStages)
	f.getProducer("camera", 0).PublishMessage(f.newMessage(1, "a"))
	for second := range 70 {
		if f.getProducer("wrong", 0).PublishMessage(f.newMessage(-1e9, "")); second == 50 {
			require.Empty(t, f.consumer.Results)
			require.Equal(t, `a producer of stage ingest: "wrong"`, f.getHolder())
			require.Equal(t, "a producer of stage ingest", watermark.RedactHolder(f.getHolder()))
		}
		f.repeatMessage("camera", 0, 15, time.Second)
	}
	require.Contains(t, f.consumer.ListPayloads(), "0:a")
}

func TestPerNodeWindowClosesOutOfRangeAndHoldsItsReader(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, "- {name: frames, "+onDrone+", handler: total, window: {size: 10s, idle_timeout: 3s}}\n- {name: ground, handler: identity}\n"+
		"- {name: total, inputs: [frames, ground], handler: total, window: {size: 20s, allowed_lateness: 0s, idle_timeout: 3s}}\n")
	f.spooler.SpoolMessage(f.newMessage(2, "b"))
	f.World.RunFor(time.Second)
	f.repeatMessage("tractor", 1, 500, 10*time.Second) // The node has no message in its spools, but one in its window.
	f.World.Isolate("n9")
	f.spooler.SpoolMessage(f.newMessage(1, "a"))
	f.spooler.SpoolMessage(f.newMessage(11, "c"))
	f.World.RunFor(time.Second)
	f.drone.Crash()
	f.drone.Start()
	f.waitUntil("both windows close", func() bool {
		return f.Node("n9").NodeTasks.ListStatuses(0) != nil && f.getStatus("frames").SpooledOutputCount == 2
	})
	f.World.Rejoin("n9")
	f.waitUntil("the second window closes", func() bool { return len(f.consumer.Results) > 0 })
	require.Equal(t, "0:0:ab10:c", f.consumer.ListPayloads()[0])
}

func TestFailedWindowStopsItsTaskOrBecomesDeadLetters(t *testing.T) {
	t.Parallel()
	formatStages := func(keys string) string {
		return strings.Replace(tumblingStages, "handler: total", "handler: total, max_attempts: 2"+keys, 1)
	}
	f := startWindowFixture(t, formatStages(""))
	for index, payload := range []string{"a", "b", "c", "poison", "d"} {
		f.getProducer("camera", 0).PublishMessage(f.newMessage(5*index, payload))
	}
	f.waitUntil("the task stops", func() bool { return f.GetTaskStatus(f.getTaskID(1)).State == taskstatus.Failed })
	f.requirePayloads("0:ab")
	f.updateStages(formatStages(", on_failure: dead_letter"))
	f.requireDeadLetters("c: failed", "poison: failed")
	f.requirePayloads("0:ab", "20:d")
}

func TestWindowRefusesCodeWithState(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, strings.Replace(tumblingStages, "handler: total", "handler: count", 1))
	require.Contains(t, f.GetTaskStatus(f.getTaskID(1)).Reason, "the handler of a window must be stateless")
}

func TestOversizedWindowStopsUntilItsSizeIsReduced(t *testing.T) {
	t.Parallel()
	stages := "- {name: total, handler: size, window: {size: 100s, allowed_lateness: 0s, idle_timeout: 3s}}\n"
	f := startWindowFixture(t, stages)
	camera, payload := f.getProducer("camera", 0), strings.Repeat("x", task.MaxEntryBytes)
	camera.MaxInFlightCount = 2
	for index := range 132 {
		camera.PublishMessage(f.newMessage(98+index%2, payload))
	}
	f.waitUntil("the task stops", func() bool {
		return strings.Contains(f.GetTaskStatus(f.getTaskID(0)).Reason, "update the stage with a smaller size")
	})
	f.updateStages(strings.Replace(stages, "100s", "1s", 1))
	f.requirePayloads("66", "66")
}

func TestClosedWindowsLeaveNoState(t *testing.T) {
	t.Parallel()
	f := startWindowFixture(t, "- {name: total, handler: size, window: {size: 10s, slide: 5s, allowed_lateness: 0s, idle_timeout: 3s}}\n")
	camera := f.getProducer("camera", 0)
	camera.MaxInFlightCount = 1000
	for index := range 15_000 { // The first key needs several steps to delete its window.
		message := f.newMessage(1, "")
		if index%3 == 0 {
			message.Key = fmt.Sprint(index)
		}
		camera.PublishMessage(message)
	}
	f.waitUntil("all windows close", func() bool {
		return len(f.consumer.Results) == 2*5001 && f.GetTaskStatus(f.getTaskID(0)).Watermark.GetWaitingKeyCount() == 0
	})
	require.Equal(t, []string{"10000", "10000"}, slices.DeleteFunc(f.consumer.ListPayloads(), func(size string) bool { return size == "1" }))
}
