package executor

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"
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
	startWatchdog(expire func(error)) watchdog
	// getTime measures the duration of calls.
	getTime() time.Time
	// measureCall returns the duration of the running call, which has started at startTime.
	measureCall(startTime time.Time) time.Duration
	// getTimeSimulator returns a function that lengthens the running call, or nil if calls take real time.
	getTimeSimulator() func(time.Duration)
}

// watchdog times one call of task code. extend restarts it with the longer timeout of an inspection.
type watchdog struct{ restart, stop, extend func() }

// instance adapts a blocking Backend to the event loop.
type instance struct {
	dispatcher dispatcher
	backend    *evidenceBackend
	isClosed   atomic.Bool
	closed     chan struct{}
	// undelivered is the last snapshot, until its callback runs.
	undelivered atomic.Pointer[SnapshotBuffer]
}

func startInstance(dispatcher dispatcher, backend Backend, snapshotDirectory string, ready func(Traits, error)) *instance {
	started := &instance{dispatcher: dispatcher, closed: make(chan struct{})}
	started.backend = &evidenceBackend{Backend: backend, now: dispatcher.getTime, snapshotDirectory: snapshotDirectory}
	started.enqueueCall(func() {
		traits, err := started.backend.Start()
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

func (i *instance) Restore(snapshot StoredSnapshot, done func(error)) {
	i.enqueueCall(func() {
		i.dispatcher.runWithLoopCaller(i.closed, func(callOnLoop loopCaller) {
			i.callWithTimeout(done, func(timeout watchdog) error {
				reader := &snapshotReader{
					loop: loopClient{callOnLoop, timeout}, readChunks: snapshot.ReadChunks,
					chunks: [][]byte{snapshot.FirstChunk}, remainingBytes: snapshot.Size,
				}
				err := i.backend.Restore(reader, snapshot.Size)
				return cmp.Or(reader.err, err)
			})
		})
	})
}

func (i *instance) Snapshot(done func(*SnapshotBuffer, error)) {
	enqueueWithTimeout(i, func() (*SnapshotBuffer, error) {
		i.backend.snapshotCount++
		buffer, err := i.backend.takeSnapshot()
		i.undelivered.Store(buffer)
		return buffer, err
	}, func(buffer *SnapshotBuffer, err error) {
		i.undelivered.CompareAndSwap(buffer, nil)
		done(buffer, err)
	})
}

func (i *instance) RunCommitCallbacks(tokens []uint64, done func(error)) {
	i.enqueueCall(func() {
		i.callWithTimeout(done, func(watchdog) error { return i.backend.RunCommitCallbacks(tokens) })
	})
}

func (i *instance) InspectState(done func(Inspection, error)) {
	enqueueWithTimeout(i, i.backend.InspectState, done)
}

func enqueueWithTimeout[Value any](i *instance, call func() (Value, error), done func(Value, error)) {
	i.enqueueCall(func() {
		var result, zero Value
		i.callWithTimeout(func(err error) {
			if err != nil { // After a timeout, call may still be running.
				done(zero, err)
			} else {
				done(result, nil)
			}
		}, func(watchdog) (err error) {
			result, err = call()
			return err
		})
	})
}

// callWithTimeout calls done once: with the result of call, or with an error when the handler timeout passes first.
func (i *instance) callWithTimeout(done func(error), call func(watchdog) error) {
	var isFinished atomic.Bool
	timeout := i.dispatcher.startWatchdog(func(err error) {
		if !isFinished.Swap(true) {
			i.postCallback(func() { done(err) })
			i.backend.Interrupt()
		}
	})
	defer timeout.stop()
	if err := call(timeout); !isFinished.Swap(true) {
		i.postCallback(func() { done(err) })
	}
}

func (i *instance) Process(steps []Step, done func([]Result, error)) {
	if len(steps) > 0 && steps[0].OnInput != nil {
		onInput := steps[0].OnInput
		steps[0].OnInput = func() { i.postCallback(onInput) }
	}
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
	collector, startTime := &resultCollector{results: make([]Result, 0, len(steps))}, i.dispatcher.getTime()
	finish := func(err error) (hasFailed bool) {
		results, isFirst := collector.takeResults()
		if len(results) == len(steps) || len(results) > 0 && results[len(results)-1].EndsBatch { // A timeout after the last result has no step to fail.
			err = nil
		}
		if isFirst {
			for err == nil && len(results) < len(steps) {
				results = append(results, Result{IsSkipped: true})
			}
			if len(results) > 0 {
				results[0].CallDuration = i.dispatcher.measureCall(startTime)
			}
			i.postCallback(func() { done(results, err) })
		}
		return isFirst && err != nil
	}
	timeout := i.dispatcher.startWatchdog(func(err error) {
		if finish(err) {
			i.backend.Interrupt()
		}
	})
	defer timeout.stop()
	i.backend.extendTimeout = timeout.extend
	var entries EntryOverlay
	if callOnLoop != nil {
		entries.base = &storeReader{store: steps[0].Store, loop: loopClient{callOnLoop, timeout}}
		for index := range steps {
			steps[index].Entries = &entries
		}
	}
	var budget *Budget
	addSimulatedTime := i.dispatcher.getTimeSimulator()
	for index := range steps {
		if index == 0 {
			budget = StartBudget(steps[0].Limit, i.dispatcher.getTime)
		}
		steps[index].Budget, steps[index].addSimulatedTime = budget, addSimulatedTime
	}
	var usage batchUsage
	reportedCount := 0
	finish(i.backend.Process(steps, func(result Result) error {
		timeout.restart()
		if steps[0].IsReplay && result.Evidence.EffectsChecksum != 0 {
			result = summarizeResult(result)
		} else if err := checkResult(steps[reportedCount], result); err != nil {
			return err
		} else if !usage.addResult(steps[reportedCount], result) {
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
		i.dispatcher.runInOrder(func() {
			i.backend.Close()
			i.undelivered.Load().Close()
		})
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
