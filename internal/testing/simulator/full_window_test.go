package simulator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/knownbug"
)

const fullWindowCount = 40

// fillDisks publishes windows of 10 s and 10 messages, which exceed the disks, and waits until the last stage is blocked.
func (f *windowFixture) fillDisks(stageIndex int) {
	f.setDiskCapacity(16 << 20)
	camera, payload := f.getProducer("camera", stageIndex), strings.Repeat("x", 100_000)
	camera.MaxInFlightCount = 10
	for second := range 10 * fullWindowCount {
		camera.PublishMessage(f.newMessage(second, payload))
	}
	f.waitUntil("the task is blocked", func() bool { return f.GetTaskStatus(f.getTaskID(f.lastIndex)).State == taskstatus.Blocked })
	require.Empty(f.t, f.consumer.Results)
}

func (f *windowFixture) requireFullWindows() {
	f.t.Helper()
	f.World.RunFor(4 * time.Minute)
	require.Equal(f.t, slices.Repeat([]string{"10"}, fullWindowCount), f.consumer.ListPayloads(), f.GetTaskStatus(f.getTaskID(f.lastIndex)))
	require.Empty(f.t, f.deadLetters.Results)
}

func TestWindowsCloseAfterTheFirstInputHasFilledTheDisks(t *testing.T) {
	t.Parallel()
	for name, stages := range map[string]string{
		"source":     "- {name: total, handler: size, window: {size: 10s}}\n",
		"downstream": "- {name: ingest, handler: identity}\n- {name: total, inputs: [ingest], handler: size, window: {size: 10s}}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWindowFixture(t, stages)
			f.fillDisks(0)
			f.requireFullWindows()
		})
	}
}

// fillDisksDuringAbsence returns after the vehicle has.
func fillDisksDuringAbsence(t *testing.T) *windowFixture {
	f := startWindowFixture(t, framesStage+"- {name: ground, handler: identity}\n- {name: total, inputs: [frames, ground], handler: size, window: {size: 10s, idle_timeout: 3s}}\n")
	f.World.RunFor(10 * time.Second)
	f.World.Isolate("n9")
	f.fillDisks(1)
	f.World.RunFor(time.Minute)
	require.Empty(t, f.consumer.Results)
	f.World.Rejoin("n9")
	return f
}

func TestWindowsThatFillTheDisksDuringAnAbsenceCloseWithMoreSpace(t *testing.T) {
	t.Parallel()
	f := fillDisksDuringAbsence(t)
	f.setDiskCapacity(1 << 30)
	f.requireFullWindows()
}

func TestWindowsThatFillTheDisksDuringAnAbsenceCloseAfterIt(t *testing.T) {
	t.Parallel()
	f := fillDisksDuringAbsence(t)
	f.World.RunFor(4 * time.Minute)
	knownbug.ExpectFailure(t, "HANG-110", len(f.consumer.Results) == fullWindowCount)
}
