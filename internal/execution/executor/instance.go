package executor

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"furrow.example/furrow/task"
)

var errAbandoned = errors.New("instance was closed or timed out")

// dispatcher decides where the blocking calls of one instance run.
type dispatcher interface {
	// runInOrder runs call after the earlier ones, without blocking the event loop.
	runInOrder(call func())
	// runOnLoop queues callback on the event loop.
	runOnLoop(callback func())
	// runWithLoopCaller lets call, within runInOrder, wait for the event loop until closed is closed.
	runWithLoopCaller(closed <-chan struct{}, call func(loopCaller))
	// startWatchdog calls expire when the handler timeout passes without a restart or stop.
	startWatchdog(expire func(error)) (restart, stop func())
	// getTime measures the duration of calls.
	getTime() time.Time
}

// instance adapts a blocking Backend to the event loop.
type instance struct {
	dispatcher dispatcher
	backend    Backend
	checker    resultChecker
	isClosed   atomic.Bool
	closed     chan struct{}
}

func startInstance(dispatcher dispatcher, backend Backend, checker resultChecker, ready func(Traits, error)) *instance {
	backend = &evidenceBackend{Backend: backend, now: dispatcher.getTime}
	started := &instance{dispatcher: dispatcher, backend: backend, checker: checker, closed: make(chan struct{})}
	started.enqueueCall(func() {
		traits, err := backend.Start()
		started.postCallback(func() { ready(traits, err) })
	})
	return started
}

func (i *instance) enqueueCall(call func())      { i.dispatcher.runInOrder(i.skipIfClosed(call)) }
func (i *instance) postCallback(callback func()) { i.dispatcher.runOnLoop(i.skipIfClosed(callback)) }

func (i *instance) skipIfClosed(function func()) func() {
	return func() {
		if !i.isClosed.Load() {
			function()
		}
	}
}

func (i *instance) Restore(snapshot []byte, done func(error)) {
	enqueueWithTimeout(i,
		func() ([]byte, error) { return nil, i.backend.Restore(snapshot) },
		func(_ []byte, err error) { done(err) },
	)
}

func (i *instance) Snapshot(done func([]byte, error)) {
	enqueueWithTimeout(i, i.backend.Snapshot, done)
}

func (i *instance) InspectState(done func(Inspection, error)) {
	enqueueWithTimeout(i, i.backend.InspectState, done)
}

// enqueueWithTimeout calls done once: with the result of call, or with an error when the handler timeout passes first.
func enqueueWithTimeout[Value any](i *instance, call func() (Value, error), done func(Value, error)) {
	i.enqueueCall(func() {
		var isFinished atomic.Bool
		_, stopWatchdog := i.dispatcher.startWatchdog(func(err error) {
			if !isFinished.Swap(true) {
				var zero Value
				i.postCallback(func() { done(zero, err) })
				i.backend.Interrupt()
			}
		})
		defer stopWatchdog()
		if result, err := call(); !isFinished.Swap(true) {
			i.postCallback(func() { done(result, err) })
		}
	})
}

func (i *instance) Process(steps []Step, done func([]Result, error)) {
	i.enqueueCall(func() {
		if len(steps) == 0 || steps[0].Store == nil {
			i.processBatch(steps, nil, done)
		} else {
			i.dispatcher.runWithLoopCaller(i.closed, func(callOnLoop loopCaller) { i.processBatch(steps, callOnLoop, done) })
		}
	})
}

// processBatch blocks. callOnLoop is nil unless the task is keyed.
func (i *instance) processBatch(steps []Step, callOnLoop loopCaller, done func([]Result, error)) {
	collector := &resultCollector{results: make([]Result, 0, len(steps))}
	finish := func(err error) bool {
		results, isFirst := collector.takeResults()
		if isFirst {
			i.postCallback(func() { done(results, err) })
		}
		return isFirst
	}
	restartWatchdog, stopWatchdog := i.dispatcher.startWatchdog(func(err error) {
		if finish(err) {
			i.backend.Interrupt()
		}
	})
	defer stopWatchdog()
	var entries EntryOverlay
	if callOnLoop != nil {
		entries.base = &storeReader{store: steps[0].Store, callOnLoop: callOnLoop, restartWatchdog: restartWatchdog, stopWatchdog: stopWatchdog}
		for index := range steps {
			steps[index].Entries = &entries
		}
	}
	var batchBytes int64
	reportedCount := 0
	finish(i.backend.Process(steps, func(result Result) error {
		restartWatchdog()
		if steps[0].IsReplay && result.Evidence.EffectsChecksum != 0 {
			result = summarizeResult(result)
		} else if err := i.checker.checkResult(result); err != nil {
			return err
		} else if batchBytes += measureResult(result); batchBytes > task.MaxStepBytes {
			return ErrBatchTooLarge
		}
		if i.isClosed.Load() || !collector.addResult(result) {
			return errAbandoned
		}
		entries.ApplyWrites(steps[reportedCount].Message.Key, result.Writes...)
		reportedCount++
		return nil
	}))
}

// summarizeResult frees the payloads of a replayed step. No limit applies to it, because it has already committed.
func summarizeResult(result Result) Result {
	for index := range result.Outputs {
		result.Outputs[index].Payload = nil
	}
	return Result{Outputs: result.Outputs, Evidence: result.Evidence}
}

func (i *instance) Close() {
	if !i.isClosed.Swap(true) {
		close(i.closed)
		i.backend.Interrupt()
		i.dispatcher.runInOrder(i.backend.Close)
	}
}

// resultCollector gives the results of a batch to whichever finishes first: the handler or its watchdog.
type resultCollector struct {
	mutex   sync.Mutex
	results []Result
	isTaken bool
}

func (c *resultCollector) addResult(result Result) (isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isTaken {
		c.results = append(c.results, result)
	}
	return !c.isTaken
}

func (c *resultCollector) takeResults() (results []Result, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirst, c.isTaken = !c.isTaken, true
	return c.results, isFirst
}
