package executor

import (
	"fmt"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// An inspection within a step may take a minute, or inspectionTimeoutFactor times the handler timeout.
const inspectionTimeoutFactor = 20

// NewLauncher returns a Launcher that runs each backend on its own goroutine. post queues a function on the event loop.
// snapshotDirectory holds large snapshots until they are logged. If it is empty, they stay in memory.
func NewLauncher(post func(func()), newBackend BackendFactory, snapshotDirectory string) Launcher {
	return &workerLauncher{post: post, newBackend: newBackend, snapshotDirectory: snapshotDirectory}
}

type workerLauncher struct {
	post              func(func())
	newBackend        BackendFactory
	snapshotDirectory string
}

func (l *workerLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(Traits, error)) Instance {
	stage, directory := pipeline.Stages[id.StageIndex()], l.snapshotDirectory
	if stage.CheckpointEveryStep { // Such a snapshot is one record of the log.
		directory = ""
	}
	timeout := time.Duration(stage.TimeoutMs) * time.Millisecond
	if spec.IsConnector(stage) { // It applies the timeout to each request, and then waits without using an attempt.
		timeout = 0
	}
	return startInstance(&worker{post: l.post, timeout: timeout}, l.newBackend(id, pipeline), directory, ready)
}

// worker is a dispatcher with a goroutine that exists only while calls are queued.
type worker struct {
	post    func(func())
	timeout time.Duration

	mutex     sync.Mutex
	calls     []func()
	isRunning bool
}

func (w *worker) runOnLoop(callback func()) { w.post(callback) }

func (*worker) getTime() time.Time { return time.Now() }

func (*worker) measureCall(startTime time.Time) time.Duration { return time.Since(startTime) }

func (*worker) getTimeSimulator() func(time.Duration) { return nil }

func (w *worker) runInOrder(call func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.calls = append(w.calls, call)
	if !w.isRunning {
		w.isRunning = true
		go w.drainCalls()
	}
}

func (w *worker) drainCalls() {
	for {
		w.mutex.Lock()
		calls := w.calls
		w.calls, w.isRunning = nil, len(calls) > 0
		w.mutex.Unlock()
		if len(calls) == 0 {
			return
		}
		for _, call := range calls {
			call()
		}
	}
}

func (w *worker) startWatchdog(expire func(error)) watchdog {
	if w.timeout == 0 {
		return watchdog{func() {}, func() {}, func() {}}
	}
	countdown := newCountdown(w.timeout, func() { expire(fmt.Errorf("handler exceeded its timeout of %v", w.timeout)) })
	return watchdog{
		restart: func() { countdown.setRemaining(w.timeout) }, stop: countdown.stop,
		extend: func() { countdown.setRemaining(max(time.Minute, inspectionTimeoutFactor*w.timeout)) },
	}
}
