package runner_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const imageBytes = 4000

// sourceFixture runs one stateful stage, which emits the number of its inputs.
type sourceFixture struct {
	*fixture
	// paddingBytes lengthens each snapshot. snapshotError fails the next one.
	paddingBytes  int
	snapshotError error
}

type countingSource struct {
	*sourceFixture
	count uint64
}

func (s *countingSource) Process(ctx task.Context, _ task.Message) error {
	if s.count++; ctx.IsReplay() {
		s.replayCount++
	}
	ctx.Emit("", fmt.Append(nil, s.count))
	return nil
}

func (s *countingSource) Snapshot(w io.Writer) (err error) {
	if err, s.snapshotError = s.snapshotError, nil; err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint64(nil, s.count), make([]byte, s.paddingBytes)...))
	}
	return err
}

func (s *countingSource) Restore(r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &s.count)
}

// startCountingSource returns after the first checkpoint.
func startCountingSource(t *testing.T, options simulator.Options, settings string) *sourceFixture {
	f := &sourceFixture{fixture: &fixture{t: t}}
	options.NodeCount = 7
	options.Handlers = task.Registry{
		"count":  func(task.Config) (task.Task, error) { return &countingSource{sourceFixture: f}, nil },
		"remind": func(task.Config) (task.Task, error) { return &remindingSource{countingSource{sourceFixture: f}}, nil },
	}
	var err error
	f.Cluster, err = simulator.StartCluster(options)
	require.NoError(t, err)
	f.pipeline, err = f.Submit("{name: count, stages: [{name: source, handler: count" + settings + "}]}")
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	f.source = ident.NewTaskID(f.pipeline.ID, 0, 0)
	f.producer, f.consumer = f.NewProducer(f.source, "producer"), f.NewConsumer(f.source, gateway.OutputResults, "consumer")
	f.publish(80, imageBytes)
	f.requireCounts()
	return f
}

func (f *sourceFixture) requireCounts() {
	f.t.Helper()
	f.waitUntil("all results arrive", func() bool { return len(f.consumer.Results) >= len(f.published) && f.producer.PendingCount() == 0 })
	require.NoError(f.t, f.consumer.Violation)
	require.Len(f.t, f.consumer.Results, len(f.published))
	for index, payload := range f.consumer.ListPayloads() {
		require.Equal(f.t, fmt.Sprint(index+1), payload)
	}
}

// measureLogBytes returns the traffic of all logs for each of 20 further messages.
func (f *sourceFixture) measureLogBytes() int {
	const messageCount = 20
	byteCount := 0
	f.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service == platform.ServiceLog {
			byteCount += len(packet.Payload)
		}
		return true
	}
	f.publish(messageCount, imageBytes)
	f.requireCounts()
	return byteCount / messageCount
}

func TestSourceWithLittleStateLogsNoInput(t *testing.T) {
	t.Parallel()
	f := startCountingSource(t, simulator.Options{Seed: 1}, "")
	require.Less(t, f.measureLogBytes(), imageBytes/4)
	f.failOver(f.source)
	require.Less(t, f.measureLogBytes(), imageBytes/4)
	require.Zero(t, f.replayCount)
}

func TestSourceLogsItsInputsForReplay(t *testing.T) {
	t.Parallel()
	require.Greater(t, startCountingSource(t, simulator.Options{Seed: 2, ProtocolVersion: 3}, "").measureLogBytes(), 2*imageBytes, "protocol 3")
	require.Greater(t, startCountingSource(t, simulator.Options{Seed: 2}, ", standby: true").measureLogBytes(), 2*imageBytes, "a hot standby")
}

func TestFinalSnapshotsSurviveFailoversWhileTheStateVaries(t *testing.T) {
	t.Parallel()
	f := startCountingSource(t, simulator.Options{Seed: 3}, "")
	for round, paddingBytes := range []int{0, 100 << 10, 0, 0, 3000, 0, 2 << 20, 0} {
		f.paddingBytes = paddingBytes
		f.publish(round, imageBytes)
		for range 10 { // These share batches.
			f.published = append(f.published, nil)
			f.producer.Publish("key", make([]byte, imageBytes))
		}
		f.World.RunFor(time.Duration(round) * 15 * time.Millisecond)
		f.failOver(f.source)
		f.publish(100, imageBytes)
		f.requireCounts()
	}
}

func TestFailedFinalSnapshotLosesNoStep(t *testing.T) {
	t.Parallel()
	f := startCountingSource(t, simulator.Options{Seed: 4}, "")
	f.snapshotError = errors.New("planted failure")
	f.publish(5, imageBytes)
	f.requireCounts()
	require.NoError(t, f.snapshotError)
	require.Equal(t, 1, f.replayCount)
}

// remindingSource replaces its reminder with each message. Its ticks are steps that need replay.
type remindingSource struct{ countingSource }

func (s *remindingSource) Process(ctx task.Context, message task.Message) error {
	if message.Timer == "" {
		s.count++
		ctx.SetTimer(fmt.Sprint("reminder", s.count%8), time.Hour)
		ctx.CancelTimer(fmt.Sprint("reminder", (s.count-1)%8))
	}
	ctx.SetTimer("tick", 5*time.Millisecond)
	return nil
}

func TestExportHasTheTimersThatTheStepsOfAFinalSnapshotSet(t *testing.T) {
	t.Parallel()
	f := startCountingSource(t, simulator.Options{Seed: 5}, "")
	var err error
	f.pipeline, err = f.Submit("{name: remind, stages: [{name: source, handler: remind}]}")
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	f.middle = ident.NewTaskID(f.pipeline.ID, 0, 0)
	producer := f.NewProducer(f.middle, "producer")
	var publishNext func()
	publishNext = func() {
		producer.Publish("key", make([]byte, imageBytes))
		f.World.After(20*time.Millisecond, publishNext)
	}
	publishNext()
	for range 10 {
		f.World.RunFor(2 * time.Second)
		pages := f.exportState(func() {})
		var names []string
		for _, page := range pages {
			for _, timer := range page.Timers {
				names = append(names, string(timer.Name))
			}
		}
		require.ElementsMatch(t, []string{"tick", fmt.Sprint("reminder", binary.BigEndian.Uint64(pages[0].SnapshotData)%8)}, names)
	}
}
