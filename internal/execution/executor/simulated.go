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
	return NewSimulatedBackendLauncher(clock, NewInProcessFactory(registry))
}

// NewSimulatedBackendLauncher is NewSimulatedLauncher for any backends that do not block.
func NewSimulatedBackendLauncher(clock platform.Clock, newBackend BackendFactory) Launcher {
	return &simulatedLauncher{clock: clock, newBackend: newBackend}
}

type simulatedLauncher struct {
	clock      platform.Clock
	newBackend BackendFactory
}

func (l *simulatedLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(Traits, error)) Instance {
	return startInstance(&simulatedDispatcher{clock: l.clock}, l.newBackend(id, pipeline), os.TempDir(), ready)
}

// SimulateWork makes the step of ctx take duration of virtual time. It has no effect outside a simulated Launcher.
func SimulateWork(ctx task.Context, duration time.Duration) {
	if context, isStepContext := ctx.(*stepContext); isStepContext && context.step.addSimulatedTime != nil {
		context.step.addSimulatedTime(duration)
	}
}

type simulatedDispatcher struct {
	clock platform.Clock
	// workTime is the sum of SimulateWork in the running call.
	workTime time.Duration
}

func (l *simulatedDispatcher) runInOrder(call func()) { l.clock.AfterFunc(0, call) }

func (l *simulatedDispatcher) runOnLoop(callback func()) {
	l.clock.AfterFunc(simulatedCallTime+l.workTime, callback)
	l.workTime = 0
}

func (l *simulatedDispatcher) getTime() time.Time {
	return time.Unix(0, int64(l.clock.Now()+l.workTime))
}

func (l *simulatedDispatcher) measureCall(time.Time) time.Duration {
	return simulatedCallTime + l.workTime
}

func (l *simulatedDispatcher) getTimeSimulator() func(time.Duration) {
	return func(duration time.Duration) { l.workTime += duration }
}

func (*simulatedDispatcher) startWatchdog(func(error)) watchdog {
	return watchdog{func() {}, func() {}, func() {}}
}
