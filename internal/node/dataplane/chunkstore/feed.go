package chunkstore

import (
	"slices"

	"furrow.example/furrow/internal/model/chunktree"
)

// maxFeedBytes bounds the recent chunks that a feed keeps for its other receivers.
const maxFeedBytes = 2 * maxWindowBytes

// Feed makes a client the source of a tree. The node asks the client for the chunks that downloads request, and passes them
// on without storing them. So the client sends only what those nodes lack, whichever node it reaches.
type Feed struct {
	store       *Store
	root        chunktree.Hash
	storedBytes int64
	onRequest   func()
	requests    []feedRequest
	recent      []feedChunk
	recentBytes int
}

type feedRequest struct {
	hash   chunktree.Hash
	number uint64
}

type feedChunk struct {
	hash    chunktree.Hash
	encoded []byte
}

// OpenFeed returns the feed of a tree, which must not have one. onRequest runs when ListRequests has a new element, and must
// not call the Store.
func (s *Store) OpenFeed(root chunktree.Hash, storedBytes int64, onRequest func()) *Feed {
	feed := &Feed{store: s, root: root, storedBytes: storedBytes, onRequest: onRequest}
	s.feeds = append(s.feeds, feed)
	s.sender.rerouteRequests(root)
	return feed
}

func (s *Store) findFeed(root chunktree.Hash) *Feed {
	if index := slices.IndexFunc(s.feeds, func(feed *Feed) bool { return feed.root == root }); index >= 0 {
		return s.feeds[index]
	}
	return nil
}

// Close refuses the requests that wait for the client.
func (f *Feed) Close() {
	f.store.feeds = slices.DeleteFunc(f.store.feeds, func(feed *Feed) bool { return feed == f })
	f.store.sender.rerouteRequests(f.root)
}

// ListRequests returns the unanswered requests after cursor, and the cursor that follows them, which is never 0.
func (f *Feed) ListRequests(cursor uint64) (hashes []chunktree.Hash, nextCursor uint64) {
	for _, request := range f.requests {
		if request.number > cursor {
			hashes = append(hashes, request.hash)
		}
	}
	return hashes, f.store.requestCount
}

// SupplyChunk answers a request. The caller has verified that encoded has this hash, and does not modify it afterwards.
func (f *Feed) SupplyChunk(hash chunktree.Hash, encoded []byte) {
	index := f.findRequest(hash)
	if index < 0 {
		return
	}
	f.requests = slices.Delete(f.requests, index, index+1)
	f.recent, f.recentBytes = append(f.recent, feedChunk{hash, encoded}), f.recentBytes+len(encoded)
	for f.recentBytes > maxFeedBytes || len(f.recent) > 2*maxRequestCount {
		f.recentBytes -= len(f.recent[0].encoded)
		f.recent = slices.Delete(f.recent, 0, 1)
	}
	f.store.sender.handleArrival(hash)
}

func (f *Feed) findRequest(hash chunktree.Hash) int {
	return slices.IndexFunc(f.requests, func(request feedRequest) bool { return request.hash == hash })
}

func (f *Feed) requestChunk(hash chunktree.Hash) {
	if f.findRequest(hash) < 0 {
		f.store.requestCount++
		f.requests = append(f.requests, feedRequest{hash, f.store.requestCount})
		f.onRequest()
	}
}

// findChunk returns a recent chunk, or nil. f may be nil.
func (f *Feed) findChunk(hash chunktree.Hash) []byte {
	if f != nil {
		if index := slices.IndexFunc(f.recent, func(chunk feedChunk) bool { return chunk.hash == hash }); index >= 0 {
			return f.recent[index].encoded
		}
	}
	return nil
}
