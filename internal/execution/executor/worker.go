package executor

import (
	"fmt"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// NewLauncher returns a Launcher that runs each backend on its own goroutine. post queues a function on the event loop.
func NewLauncher(post func(func()), newBackend BackendFactory) Launcher {
	return &workerLauncher{post: post, newBackend: newBackend}
}

type workerLauncher struct {
	post       func(func())
	newBackend BackendFactory
}

func (l *workerLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(Traits, error)) Instance {
	timeout := time.Duration(pipeline.Stages[id.StageIndex()].TimeoutMs) * time.Millisecond
	return startInstance(&worker{post: l.post, timeout: timeout}, l.newBackend(id, pipeline), newResultChecker(id, pipeline), ready)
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

func (w *worker) startWatchdog(expire func(error)) (restart, stop func()) {
	if w.timeout == 0 {
		return func() {}, func() {}
	}
	timer := time.AfterFunc(w.timeout, func() { expire(fmt.Errorf("handler exceeded its timeout of %v", w.timeout)) })
	return func() { timer.Reset(w.timeout) }, func() { timer.Stop() }
}
