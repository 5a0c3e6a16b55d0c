package simulator_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// startSingleStage runs newTask as the only stage on three nodes with large disks, and starts its consumer.
func startSingleStage(t *testing.T, newTask task.Factory) *chain {
	return startWrappedSingleStage(t, newTask, nil)
}

func startWrappedSingleStage(t *testing.T, newTask task.Factory, wrapLauncher func(platform.Clock, executor.Launcher) executor.Launcher) *chain {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"only": newTask}, WrapLauncher: wrapLauncher})
	require.NoError(t, err)
	c := submitWithoutConsumer(t, cluster, "name: single\nstages:\n- {name: source, handler: only}")
	c.setDiskCapacity(1 << 30)
	c.startConsumer()
	return c
}

// setFreeBytes sets the capacity of all disks to freeBytes more than the fullest one stores, and lets the nodes report it.
func (c *chain) setFreeBytes(freeBytes int64) {
	c.setDiskCapacity(c.measureLiveBytes() + freeBytes)
	c.World.RunFor(3 * time.Second)
}

func (c *chain) publishPayload(key, payload string) {
	c.published = append(c.published, payload)
	c.producer.Publish(key, []byte(payload))
}

// paddedTask emits each message, and has a snapshot of snapshotBytes.
type paddedTask struct{ snapshotBytes int }

func (paddedTask) Process(context task.Context, message task.Message) error {
	context.Emit(message.Key, message.Payload)
	return nil
}

func (p paddedTask) Snapshot(w io.Writer) error {
	_, err := w.Write(make([]byte, p.snapshotBytes))
	return err
}

func (paddedTask) Restore(io.Reader) error { return nil }

func TestStepsDoNotUseTheReservationOfACheckpoint(t *testing.T) {
	t.Parallel()
	c := startSingleStage(t, func(task.Config) (task.Task, error) { return paddedTask{snapshotBytes: 1_000_000}, nil })
	c.publish(10, 20_000)
	c.requireDelivery()
	c.World.RunFor(10 * time.Second)
	c.setFreeBytes(2_000_000)
	c.publish(120, 20_000)
	c.waitForResults(len(c.published))
	c.requireDelivery()
}

func TestRemainderOfAReservationAdmitsNoStepBeyondTheQuota(t *testing.T) {
	t.Parallel()
	const outputBytes = admissionDiskBytes / 17
	c := startSingleStage(t, task.Stateless(func(context task.Context, message task.Message) error {
		context.Emit(message.Key, make([]byte, outputBytes))
		return nil
	}))
	c.setDiskCapacity(admissionDiskBytes)
	c.publishPayload("key", "first")
	c.waitForResults(1)
	c.consumer.IsStalled = true
	for range 30 {
		c.publishPayload("key", "later")
	}
	c.World.RunFor(30 * time.Second)
	require.Less(t, c.measureLiveBytes(), int64(admissionDiskBytes*3/4))
	c.consumer.IsStalled = false
	c.waitForResults(len(c.published))
}
