package chunkstore

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/node/dataplane/chunkstore/chunkstorepb"
	"furrow.example/furrow/internal/platform"
)

const (
	// The unanswered requests of a download cover windowTime and two round trips at its rate, within these bounds.
	minWindowBytes     = 2 * chunktree.MaxChunkBytes
	initialWindowBytes = 512 << 10
	maxWindowBytes     = 2 << 20
	windowTime         = 400 * time.Millisecond
	// The bounds grow with the compression of a tree, but only so far, because a part of it may not compress.
	maxCompressionFactor = 4
	maxRequestCount      = 256
	rateInterval         = time.Second
	// From minChainBytes, a download takes longer than a chain of nodes delays it.
	minChainBytes = 1 << 20
)

// download alternates between two passes over a tree. The first counts what is missing, and the second requests it: the root,
// then the pages, and then the chunks of the stream. It ends with a count that finds nothing missing.
type download struct {
	store *Store
	tree  *tree
	done  func(error)
	alarm *platform.Alarm
	// search chooses the source.
	search *search

	// counting is nil during the second pass. requesting is nil unless that pass is for the stream.
	counting, requesting *walk
	countedBytes         int64
	// damageCount is that of the store at the start of the count.
	damageCount uint64
	// queue precedes the chunks that requesting has yet to visit.
	queue   []chunktree.Reference
	pending []pendingRequest

	// sizeBytes is that of the stream, or 0 until the root is stored. isCounted means that tree.missingBytes is current.
	sizeBytes int64
	isCounted bool

	// bytesPerSecond is the last measurement, or 0. The next covers the receivedBytes since rateStartTime.
	bytesPerSecond, receivedBytes int64
	rateStartTime                 time.Duration
}

type pendingRequest struct {
	chunktree.Reference
	source string
}

// CapacityError is the BACKPRESSURE of a download that does not fit the disk.
type CapacityError struct {
	Node          string
	RequiredBytes int64
}

func (e *CapacityError) Error() string { return e.Unwrap().Error() }

func (e *CapacityError) Unwrap() error {
	return errcode.New(errcode.Backpressure, "node %s has no disk space for %d further bytes of chunks", e.Node, e.RequiredBytes)
}

// Download retains a tree, and calls done when all its chunks are stored. They are not fsynced yet. The errors are
// DATA_UNAVAILABLE, a CapacityError, and INVALID_ARGUMENT for a malformed tree; the next call continues with the
// chunks that are stored. storedBytes may be 0. The tree must have no running download.
func (s *Store) Download(root chunktree.Hash, storedBytes int64, done func(error)) {
	d := &download{store: s, tree: s.retainTree(root, storedBytes), done: done}
	d.alarm, d.search, d.tree.download = platform.NewAlarm(s.env.Clock, d.advance), newSearch(d), d
	d.startCount()
}

// StopDownload ends the download of a tree, if any, without its callback.
func (s *Store) StopDownload(root chunktree.Hash) {
	if retained := s.findTree(root); retained != nil && retained.download != nil {
		retained.download.stop()
	}
}

// MeasureDownload returns the uncompressed sizes of a tree's stream, and of what its running download lacks. isKnown is false
// until the root and the pages are stored.
func (s *Store) MeasureDownload(root chunktree.Hash) (sizeBytes, missingBytes int64, isKnown bool) {
	if retained := s.findTree(root); retained != nil && retained.download != nil && retained.download.isCounted {
		return retained.download.sizeBytes, retained.download.tree.missingBytes, true
	}
	return 0, 0, false
}

func (d *download) startCount() {
	d.counting, d.requesting, d.countedBytes, d.queue = &walk{store: d.store, root: d.tree.root}, nil, 0, nil
	d.damageCount = d.store.damageCount
	d.alarm.FireWithin(0)
}

func (d *download) advance() {
	if d.counting != nil {
		d.countNextPages()
	} else {
		d.requestChunks()
	}
}

func (d *download) countNextPages() {
	for count := 0; count < pagesPerEvent && !d.counting.hasEnded; count++ {
		missing, isIndex, err := d.counting.visitNext()
		if err != nil {
			d.finish(errcode.New(errcode.InvalidArgument, "%s is malformed: %v", d.tree.root.FormatID(), err))
			return
		} else if isIndex {
			d.queue = append(d.queue, missing...)
			continue
		}
		for _, chunk := range missing {
			d.countedBytes += chunk.SizeBytes
		}
	}
	if !d.counting.hasEnded {
		d.alarm.FireWithin(0)
		return
	} else if d.damageCount != d.store.damageCount { // A chunk that has been counted may be gone.
		d.startCount()
		return
	}
	root := d.counting.parsed
	if d.counting = nil; len(d.queue) == 0 {
		d.sizeBytes, d.tree.missingBytes, d.isCounted = max(root.SizeBytes, d.countedBytes), d.countedBytes, true
		if d.tree.missingBytes == 0 {
			d.finish(nil)
			return
		} else if !d.checkCapacity(d.store.countPlannedBytes()) {
			return
		}
		if d.requesting = (&walk{store: d.store, root: d.tree.root}); d.isLarge() {
			d.bytesPerSecond, d.receivedBytes = 0, 0
			d.search.replaceSource("")
		}
	}
	d.requestChunks()
}

func (d *download) isLarge() bool { return d.isCounted && d.tree.missingBytes >= minChainBytes }

// estimateMissingBytes returns the space that the missing chunks take in the store.
func (d *download) estimateMissingBytes() int64 {
	if !d.isCounted {
		return 0
	} else if d.tree.storedBytes == 0 || d.tree.storedBytes >= d.sizeBytes {
		return d.tree.missingBytes
	}
	return int64(float64(d.tree.missingBytes) * float64(d.tree.storedBytes) / float64(d.sizeBytes))
}

// countPlannedBytes is estimateMissingBytes for all downloads, so that two do not each fill half of the disk and then fail.
func (s *Store) countPlannedBytes() (byteCount int64) {
	for _, retained := range s.trees {
		if retained.download != nil {
			byteCount += retained.download.estimateMissingBytes()
		}
	}
	return byteCount
}

// checkCapacity ends the download and returns false, unless byteCount fits the disk.
func (d *download) checkCapacity(byteCount int64) bool {
	hasCapacity := d.store.config.HasCapacity(byteCount)
	if !hasCapacity {
		d.finish(&CapacityError{Node: d.store.env.Self.Name, RequiredBytes: max(1, d.estimateMissingBytes())})
	}
	return hasCapacity
}

// computeWindowBytes returns a size before compression.
func (d *download) computeWindowBytes() int64 {
	compressionFactor := min(max(d.sizeBytes/max(1, d.tree.storedBytes), 1), maxCompressionFactor)
	if d.bytesPerSecond == 0 {
		return compressionFactor * initialWindowBytes
	}
	duration := windowTime + 2*d.store.env.Network.RoundTripTime(d.search.source)
	return min(max(int64(float64(d.bytesPerSecond)*duration.Seconds()), minWindowBytes), compressionFactor*maxWindowBytes)
}

// requestChunks fills the window once a quarter of it is free.
func (d *download) requestChunks() {
	if d.search.source == "" {
		d.search.ensureRunning()
		return
	}
	windowBytes := d.computeWindowBytes()
	freeBytes := windowBytes
	for _, request := range d.pending {
		freeBytes -= request.SizeBytes
	}
	if freeBytes < windowBytes/4 || d.store.unsyncedBytes >= maxUnsyncedBytes {
		return
	}
	if d.requesting != nil && d.search.mayWait { // A receiver that waits for this node may be ahead of it, or lack only a few chunks.
		d.queue = append(d.store.sender.takeDemand(d.tree.root), d.queue...)
	}
	firstIndex, visitCount := len(d.pending), 0
	for freeBytes > 0 && len(d.pending) < maxRequestCount && !d.isPassRequested() {
		if len(d.queue) > 0 {
			next := d.queue[0]
			if d.queue = d.queue[1:]; !d.store.markChunk(next.Hash) && d.findRequest(next.Hash) < 0 {
				d.pending, freeBytes = append(d.pending, pendingRequest{Reference: next}), freeBytes-next.SizeBytes
			}
		} else if visitCount++; visitCount <= pagesPerEvent {
			d.queue, _, _ = d.requesting.visitNext() // The next count finds any error.
		} else {
			d.alarm.FireWithin(0)
			break
		}
	}
	d.sendRequests(d.pending[firstIndex:], func(pendingRequest) bool { return true })
	if len(d.pending) == 0 && d.isPassRequested() {
		d.startCount()
	}
}

func (d *download) isPassRequested() bool {
	return len(d.queue) == 0 && (d.requesting == nil || d.requesting.hasEnded)
}

func (d *download) findRequest(hash chunktree.Hash) int {
	return slices.IndexFunc(d.pending, func(request pendingRequest) bool { return request.Hash == hash })
}

// sendRequests sends the selected ones of requests to the current source. They queue behind the node's own data, so a link
// that is behind slows the download.
func (d *download) sendRequests(requests []pendingRequest, isSelected func(pendingRequest) bool) {
	message := &chunkstorepb.Request{MayWait: d.search.mayWait, IsLarge: d.isLarge()}
	for index, request := range requests {
		if isSelected(request) {
			requests[index].source, message.Hashes = d.search.source, append(message.Hashes, request.Hash[:])
		}
	}
	if len(message.Hashes) > 0 {
		d.store.sendMessage(d.search.source, d.tree.root, platform.ClassData, &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Request{Request: message}})
		d.search.expectProgress()
	}
}

func (d *download) handleReply(from string, envelope *chunkstorepb.Envelope) {
	switch body := envelope.GetBody().(type) {
	case *chunkstorepb.Envelope_Answer:
		d.search.handleAnswer(from, body.Answer)
	case *chunkstorepb.Envelope_Refusal:
		d.search.excludeSource(from)
	case *chunkstorepb.Envelope_Chunk:
		if _, hash, err := chunktree.DecodeChunk(body.Chunk); err == nil && (d.findRequest(hash) >= 0 || d.store.markChunk(hash)) {
			d.storeChunk(hash, body.Chunk)
		} else if from == d.search.source {
			d.store.env.Logger.Warn("received chunk matches no requested hash", "tree", d.tree.root.FormatID(), "source", from)
			d.search.excludeSource(from)
		}
	}
}

// storeChunk ignores a chunk that is not requested.
func (d *download) storeChunk(hash chunktree.Hash, encoded []byte) {
	index := d.findRequest(hash)
	if index < 0 || !d.checkCapacity(max(d.estimateMissingBytes(), int64(len(encoded)))) {
		return
	}
	sizeBytes := d.pending[index].SizeBytes
	if d.requesting != nil {
		d.tree.missingBytes = max(0, d.tree.missingBytes-sizeBytes)
	}
	d.measureRate(sizeBytes)
	d.pending = slices.Delete(d.pending, index, index+1)
	d.store.writeChunk(hash, encoded)
	d.search.recordProgress(sizeBytes)
	d.alarm.FireWithin(0)
}

func (d *download) measureRate(byteCount int64) {
	now := d.store.env.Clock.Now()
	if d.receivedBytes == 0 && d.bytesPerSecond == 0 {
		d.rateStartTime = now
	}
	if d.receivedBytes += byteCount; now-d.rateStartTime >= rateInterval {
		d.bytesPerSecond, d.receivedBytes, d.rateStartTime = max(1, int64(float64(d.receivedBytes)/(now-d.rateStartTime).Seconds())), 0, now
	}
}

func (d *download) stop() {
	d.alarm.Stop()
	d.search.stop()
	d.tree.download = nil
	d.store.sender.rerouteRequests(d.tree.root)
}

func (d *download) finish(err error) {
	d.tree.isComplete = err == nil
	d.stop()
	d.done(err)
}
