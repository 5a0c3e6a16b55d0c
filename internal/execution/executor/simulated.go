package executor

import (
	"os"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// simulatedCallTime is the virtual duration of a call, during which other events can happen.
const simulatedCallTime = 200 * time.Microsecond

// NewSimulatedLauncher returns a deterministic Launcher that runs the handlers of registry on the event loop itself.
// The real file of a large SnapshotBuffer takes no virtual time.
func NewSimulatedLauncher(clock platform.Clock, registry task.Registry) Launcher {
	return &simulatedLauncher{clock: clock, newBackend: NewInProcessFactory(registry)}
}

type simulatedLauncher struct {
	clock      platform.Clock
	newBackend BackendFactory
}

func (l *simulatedLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(Traits, error)) Instance {
	return startInstance(l, l.newBackend(id, pipeline), os.TempDir(), ready)
}

func (l *simulatedLauncher) runInOrder(call func()) { l.clock.AfterFunc(0, call) }
func (l *simulatedLauncher) runOnLoop(callback func()) {
	l.clock.AfterFunc(simulatedCallTime, callback)
}

func (l *simulatedLauncher) getTime() time.Time { return time.Unix(0, int64(l.clock.Now())) }

func (*simulatedLauncher) startWatchdog(func(error)) watchdog {
	return watchdog{func() {}, func() {}, func() {}}
}
