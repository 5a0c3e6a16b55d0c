package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

const (
	// MinLimitBytes is the smallest disk limit that leaves room for the reserve and for compaction.
	MinLimitBytes = 16 << 20

	minSegmentBytes = 1 << 20
	maxSegmentBytes = 64 << 20
	minFileCount    = MinLimitBytes / minSegmentBytes
	// targetFileCount is about how many files a full store has open.
	targetFileCount = 512
)

// Options configures a Store.
type Options struct {
	FS vfs.FS
	// Committer, if not nil, belongs to FS and saves most commits the writer goroutine. Close it before the store.
	Committer vfs.Committer
	// Directory must exist, and no other process may use it.
	Directory string
	// Predecessor, if not nil, is the last store of Directory, which has ended and is not closed. If Open succeeds, it takes
	// over that store's files, also those that another program has deleted.
	Predecessor *Store
	// LimitBytes bounds the total size of the files.
	LimitBytes int64
	// MaxFileCount, if not 0, bounds the number of open files at that size.
	MaxFileCount int
	// CacheBytes bounds the latest log entries that Get returns from memory.
	CacheBytes int
	// Owner identifies the node and its cluster. A directory that another owner wrote is refused.
	Owner uint64
	Clock platform.Clock
	// Post queues a function on the event loop.
	Post   func(func())
	Logger *slog.Logger
	// OnRead, if not nil, receives the size of each buffer that is allocated to read a record.
	OnRead func(byteCount int)
}

// Open recovers the store in options.Directory. It must be called on the event loop or before that runs, and be
// followed by Run. Disk is durable after the first Sync.
func Open(options Options) (*Store, error) {
	if options.LimitBytes < MinLimitBytes {
		return nil, fmt.Errorf("disk limit of %d bytes is below the minimum of %d", options.LimitBytes, MinLimitBytes)
	}
	var inherited []*segmentFile
	if options.Predecessor != nil {
		inherited = options.Predecessor.pool.listOpenFiles()
	}
	content, err := openDirectory(options.FS, options.Directory, inherited...)
	if isOutOfDescriptors(err) {
		return nil, fmt.Errorf("%w: %w", ErrTooFewDescriptors, err)
	} else if err != nil {
		return nil, err
	}
	store, err := recoverStore(options, content)
	if err != nil {
		return nil, errors.Join(err, content.close())
	}
	for _, file := range inherited {
		options.Predecessor.pool.setFileOpen(file, false)
	}
	return store, nil
}

func recoverStore(options Options, content *directoryContent) (*Store, error) {
	if err := content.checkSameDirectory(); err != nil {
		return nil, err
	}
	last := &segment{}
	if len(content.segments) > 0 {
		last = content.segments[len(content.segments)-1]
		if last.header.Owner != options.Owner {
			return nil, fmt.Errorf("%s was written with the credentials of another node or cluster", options.Directory)
		}
	}
	replayed, err := replaySegments(content.segments)
	if err != nil {
		return nil, err
	}
	damagedCount, isCorrupt := replayed.index.damagedCount, replayed.isCorrupt()
	if damagedCount > 0 {
		options.Logger.Error("stored records are damaged", "directory", options.Directory, "record_count", damagedCount)
	}
	if isCorrupt {
		options.Logger.Error("disk is corrupt; rejoining as a new member with the intact log entries",
			"directory", options.Directory, "segment", replayed.lastCorruptSequence)
		replayed.discardUnsalvageable()
	}
	if len(content.segments) == 0 {
		replayed.disk = rand.Uint64()
	} else if isCorrupt {
		replayed.disk = replayed.disk&directoryIDMask | rand.Uint64()&^directoryIDMask
	}

	pool, err := newFilePool(options, content, last.header.FileBytes)
	if err != nil {
		return nil, err
	}
	store := &Store{
		options:  options,
		disk:     replayed.disk,
		index:    replayed.index,
		pool:     pool,
		deferred: deferredWrites{streams: map[platform.Stream]*streamChanges{}, lastSequence: last.header.Sequence + 1},
		open:     &batch{},
		writing:  &batch{},
		toWriter: make(chan *batch, 1),
		stats:    Stats{DamagedCount: damagedCount},
		summary:  replayed.summary,

		damageListeners: map[platform.Space]func(platform.Stream, uint64){},
		stateDamaged:    make(chan struct{}, 1),
	}
	store.onAsyncCommit = store.finishAsyncCommit
	store.scrubber = startScrubber(store)
	store.commitAlarm = platform.NewAlarm(options.Clock, store.startCommit)
	for _, file := range content.unusedFiles {
		store.pool.returnFile(file, true)
	}
	for _, found := range content.segments {
		if found.header.Sequence < replayed.firstLiveSequence {
			store.pool.returnFile(found.file, !found.isDamaged)
		} else {
			store.segments, store.fileBytes = append(store.segments, found), store.fileBytes+found.header.FileBytes
		}
	}
	var garbageBytes int64
	if len(store.segments) > 0 {
		garbageBytes = store.countCollectableBytes()
	}
	pool.yieldLimit(store.index.liveBytes, store.fileBytes, garbageBytes)
	canContinue := last.header.Version == formatVersion && last.header.Disk == store.disk && !last.isDamaged
	// A new segment would take the headroom that yieldLimit has counted. One of another size must end, to be compacted.
	needsFreeFiles := store.countFreeSegments() < workingSegments && last.header.FileBytes == pool.segmentBytes
	if !canContinue || store.countFreeSegments() > compactionSegments && !needsFreeFiles {
		store.startSegment(last)
	} else if err := store.continueSegment(last); err != nil {
		return nil, fmt.Errorf("erase the end of %s: %w", last.file.path, err)
	}
	// A spare file may be the work of a process that ended before it synced the directory.
	return store, options.FS.SyncDirectory(options.Directory)
}

// continueSegment appends to the last segment of the previous run, which leaves the free files to compaction. It first
// erases the remains of a torn write, which an append could make valid again.
func (s *Store) continueSegment(last *segment) error {
	withoutWaiting, cancel := context.WithCancel(context.Background())
	cancel()
	if err := s.pool.retryOverwrite(withoutWaiting, last.eraseEnd); err != nil {
		return err
	}
	last.encodedHeader = last.header.appendTo(nil)
	if alignToPage(last.usedBytes)+s.summary.measureMarker() <= last.header.FileBytes {
		s.startExtent(last)
	}
	return nil
}

func (s *segment) eraseEnd() error {
	if err := s.file.DropCache(); err != nil { // After a failed attempt, only the cache may have the zeros.
		return err
	}
	scan, zeros := scanner{file: s.file, limit: s.file.size}, make([]byte, pageBytes)
	for offset := s.usedBytes; offset < s.header.FileBytes; offset = alignToPage(offset + 1) {
		erased := zeros[:alignToPage(offset+1)-offset]
		if bytes.Equal(scan.readBytes(offset, int64(len(erased))), erased) {
			continue
		}
		if _, err := s.file.WriteAt(erased, offset); err != nil {
			return err
		}
	}
	return s.file.Sync()
}

// Run performs the store's disk writes and its scrub until ctx ends, a write fails, another program changes the
// path of a file, or it finds ErrStateDamaged. After a failed fsync the state of the file is unknown, so the caller must stop using the store.
func (s *Store) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.pool.run(groupContext) })
	group.Go(func() error { return s.writeBatches(groupContext) })
	group.Go(func() error { return s.scrubber.readSegments(groupContext) })
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *Store) writeBatches(ctx context.Context) error {
	for finishCommit := s.finishCommit; ; s.options.Post(finishCommit) {
		select {
		case next := <-s.toWriter:
			if err := next.write(ctx, s.pool); err != nil {
				return err
			}
		case <-s.stateDamaged:
			return ErrStateDamaged
		case <-ctx.Done():
			return nil
		}
	}
}

// Close closes the files, after Run and the event loop have ended. Unsynced writes are lost.
func (s *Store) Close() (err error) {
	for _, file := range s.pool.listOpenFiles() {
		err = errors.Join(err, s.pool.closeFile(file))
	}
	return err
}
