package executor

// EntryStore is the counterpart of EntryReader on the event loop.
type EntryStore interface {
	// ReadValues calls done before it returns, unless it has to wait for another node.
	ReadValues(ids []EntryID, done func(values [][]byte))
	ListNames(key string) []string
	ListRange(key string, names NameRange) (page []string, nextStart string)
}

// storeReader adapts an EntryStore to the blocking calls of a backend.
type storeReader struct {
	store EntryStore
	loop  loopClient
}

func (r *storeReader) ReadValues(ids []EntryID) ([][]byte, error) {
	return awaitResult(r.loop, func(done func([][]byte, error)) {
		r.store.ReadValues(ids, func(values [][]byte) { done(values, nil) })
	})
}

func (r *storeReader) ListNames(key string) ([]string, error) {
	return awaitResult(r.loop, func(done func([]string, error)) { done(r.store.ListNames(key), nil) })
}

func (r *storeReader) ListRange(key string, names NameRange) ([]string, string, error) {
	type listing struct {
		page      []string
		nextStart string
	}
	listed, err := awaitResult(r.loop, func(done func(listing, error)) {
		page, nextStart := r.store.ListRange(key, names)
		done(listing{page, nextStart}, nil)
	})
	return listed.page, listed.nextStart, err
}
