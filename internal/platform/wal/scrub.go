package wal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/platform"
)

const (
	// scrubBytesPerSecond is a few percent of what an SD card can read.
	scrubBytesPerSecond = 1 << 20
	// The pause between two passes doubles up to maxScrubPause. It is minScrubPause after a start, which may follow a
	// power cut, and after any damage, which tends to recur.
	minScrubPause = 20 * time.Second
	maxScrubPause = 10 * time.Minute
)

// scrubber reads all segments from the medium in turn, so that damage is found while other nodes still have a copy. It
// ends a pass by compacting the log beyond the damaged segments, which the next start then does not depend on.
type scrubber struct {
	store *Store
	alarm *platform.Alarm
	pause time.Duration
	// remaining holds the segments that this pass has not verified.
	remaining []*segment
	toReader  chan scrubRequest
}

// scrubRequest is a segment and its length when it was last synced.
type scrubRequest struct {
	segment     *segment
	syncedBytes int64
}

func startScrubber(store *Store) *scrubber {
	s := &scrubber{store: store, pause: minScrubPause, toReader: make(chan scrubRequest, 1)}
	s.alarm = platform.NewAlarm(store.options.Clock, s.continuePass)
	store.options.Clock.AfterFunc(s.pause, s.startPass)
	return s
}

func (s *scrubber) startPass() {
	s.remaining, s.pause = slices.Clone(s.store.segments), backoff.DoubleDelay(s.pause, 0, maxScrubPause)
	s.continuePass()
}

func (s *scrubber) continuePass() {
	store := s.store
	switch s.remaining = slices.DeleteFunc(s.remaining, store.isReleased); {
	case len(s.remaining) > 0:
		request := scrubRequest{segment: s.remaining[0], syncedBytes: s.remaining[0].usedBytes}
		s.remaining = s.remaining[1:]
		store.Sync(func() { s.toReader <- request })
	case slices.ContainsFunc(store.segments, func(current *segment) bool { return current.isDamaged }):
		oldest := store.segments[0]
		s.pause = minScrubPause
		if len(store.segments) == 1 {
			store.startSegment(oldest)
		}
		if store.canReleaseSegment() {
			store.releaseOldestSegment()
		}
		store.Sync(func() { s.continueAfterBytes(oldest.usedBytes) })
	default:
		store.options.Clock.AfterFunc(s.pause, s.startPass)
	}
}

func (s *scrubber) continueAfterBytes(byteCount int64) {
	s.alarm.Reset(time.Duration(byteCount) * time.Second / scrubBytesPerSecond)
}

// readSegments keeps the reads of the scrub off the event loop.
func (s *scrubber) readSegments(ctx context.Context) error {
	for {
		select {
		case request := <-s.toReader:
			isIntact, err := request.verifySegment()
			s.store.options.Post(func() { s.finishRequest(request, isIntact, err) })
		case <-ctx.Done():
			return nil
		}
	}
}

func (r scrubRequest) verifySegment() (isIntact bool, err error) {
	file := r.segment.file
	if err := file.DropCache(); err != nil {
		return false, fmt.Errorf("drop the cached pages of %s: %w", file.path, err)
	}
	scan := scanner{file: file, header: r.segment.header, limit: r.syncedBytes, visit: func(locatedRecord) {}}
	header, headerError := decodeSegmentHeader(scan.readBytes(0, segmentHeaderBytes))
	scan.scanRecords()
	return headerError == nil && header.Salt == scan.header.Salt && !scan.hasDamage && scan.end == r.syncedBytes, scan.err
}

func (s *scrubber) finishRequest(request scrubRequest, isIntact bool, err error) {
	store, verified := s.store, request.segment
	s.continueAfterBytes(request.syncedBytes)
	if store.isReleased(verified) {
		return // Its file may have been reused during the read.
	}
	if err != nil {
		store.options.Logger.Error("segment cannot be scrubbed", "error", err)
		return
	}
	store.stats.ScrubbedBytes += request.syncedBytes
	if !isIntact {
		store.options.Logger.Error("segment is damaged", "file", verified.file.path)
		verified.isDamaged = true
		for stream, source := range store.index.listLocations(verified) {
			store.readRecord(stream, source)
		}
	}
}
