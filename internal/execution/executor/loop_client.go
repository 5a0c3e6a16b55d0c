package executor

import "iter"

// loopCaller runs request on the event loop, and blocks until that calls done. It fails if the instance ends first.
type loopCaller func(request func(done func())) error

// loopClient lets one blocking call of a backend read from the event loop.
type loopClient struct {
	callOnLoop loopCaller
	timeout    watchdog
}

// awaitResult runs request on the event loop. If that has to wait for another node, the handler timeout starts anew
// afterwards, so that the wait uses up no attempt.
func awaitResult[Value any](client loopClient, request func(done func(Value, error))) (Value, error) {
	var result, zero Value
	var resultError error
	if err := client.callOnLoop(func(done func()) {
		isDone, isWaiting := false, false
		request(func(value Value, err error) {
			if result, resultError, isDone = value, err, true; isWaiting {
				client.timeout.restart()
			}
			done()
		})
		if isWaiting = !isDone; isWaiting {
			client.timeout.stop()
		}
	}); err != nil {
		return zero, err
	}
	return result, resultError
}

func (w *worker) runWithLoopCaller(closed <-chan struct{}, call func(loopCaller)) {
	call(func(request func(done func())) error {
		finished := make(chan struct{})
		w.post(func() { request(func() { close(finished) }) })
		select {
		case <-finished:
			return nil
		case <-closed:
			return errAbandoned
		}
	})
}

// runWithLoopCaller runs call as a coroutine, which alternates with the event loop deterministically.
func (l *simulatedDispatcher) runWithLoopCaller(closed <-chan struct{}, call func(loopCaller)) {
	var resume func() (struct{}, bool)
	resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		call(func(request func(done func())) error {
			l.runInOrder(func() { request(func() { resume() }) })
			suspend(struct{}{})
			select {
			case <-closed:
				return errAbandoned
			default:
				return nil
			}
		})
	})
	resume()
}
