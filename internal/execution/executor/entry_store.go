package executor

import "iter"

// EntryStore is the counterpart of EntryReader on the event loop.
type EntryStore interface {
	// ReadValues calls done before it returns, unless it has to wait for another node.
	ReadValues(ids []EntryID, done func(values [][]byte))
	ListNames(key string) []string
}

// loopCaller runs request on the event loop, and blocks until that calls done. It fails if the instance ends first.
type loopCaller func(request func(done func())) error

// storeReader adapts an EntryStore to the blocking calls of a backend.
type storeReader struct {
	store                         EntryStore
	callOnLoop                    loopCaller
	restartWatchdog, stopWatchdog func()
}

func (r *storeReader) ReadValues(ids []EntryID) ([][]byte, error) {
	var values [][]byte
	if err := r.callOnLoop(func(done func()) {
		isWaiting := false
		r.store.ReadValues(ids, func(read [][]byte) {
			if values = read; isWaiting {
				r.restartWatchdog()
			}
			done()
		})
		// A wait for another node must not use up an attempt of the message.
		if isWaiting = values == nil; isWaiting {
			r.stopWatchdog()
		}
	}); err != nil {
		return nil, err
	}
	return values, nil
}

func (r *storeReader) ListNames(key string) ([]string, error) {
	var names []string
	if err := r.callOnLoop(func(done func()) {
		names = r.store.ListNames(key)
		done()
	}); err != nil {
		return nil, err
	}
	return names, nil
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
func (l *simulatedLauncher) runWithLoopCaller(_ <-chan struct{}, call func(loopCaller)) {
	var resume func() (struct{}, bool)
	resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		call(func(request func(done func())) error {
			l.runInOrder(func() { request(func() { resume() }) })
			suspend(struct{}{})
			return nil
		})
	})
	resume()
}
