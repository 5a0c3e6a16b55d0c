package wal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"furrow.example/furrow/internal/platform/vfs"
)

const (
	filePrefix = "segment-"

	// reserveSegments is how many files are kept prewritten. They let the store write votes, deletions and the copies
	// of compaction when the file system is full.
	reserveSegments = 3
	// freeSpaceInterval is how often the pool looks at the free space of the file system.
	freeSpaceInterval = time.Second
	// A spare beyond the reserve is removed when the store has not needed it for a whole spareLifetime.
	spareLifetime = 30 * time.Second
	// prewriteBytes is one page. Larger writes make Linux cache the file in larger folios, and every commit then
	// dirties a whole folio.
	prewriteBytes = 4 << 10
)

// segmentFile is a file whose blocks are allocated, so that writing it cannot run out of space.
type segmentFile struct {
	vfs.File
	path string
	size int64
}

// filePool creates, recycles and removes segment files on its own goroutine, so that a commit never waits for that
// while a prewritten file is left.
type filePool struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64
	// usableFileCount is how many files the disk limit and the free space allow in all.
	usableFileCount atomic.Int64
	// isStoreBusy is Store.isBusy at the start of the last commit.
	isStoreBusy atomic.Bool
	wakeup      chan struct{}
	hasSpare    chan struct{}

	mutex     sync.Mutex
	spares    []*segmentFile
	obsolete  []*segmentFile
	usedCount int64
	// minSpareCount is the least number of spares that the writer has left since the last call of discardIdleSpares.
	minSpareCount int
	// limitBytes is Options.LimitBytes minus the reservations.
	limitBytes int64
}

func newFilePool(options Options, segmentBytes int64, usedCount int) *filePool {
	pool := &filePool{
		fs:           options.FS,
		directory:    options.Directory,
		segmentBytes: segmentBytes,
		limitBytes:   options.LimitBytes,
		wakeup:       make(chan struct{}, 1),
		hasSpare:     make(chan struct{}, 1),
		usedCount:    int64(usedCount),
	}
	pool.usableFileCount.Store(pool.getMaxFileCount())
	return pool
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// takeFile waits for a prewritten file.
func (p *filePool) takeFile(ctx context.Context) (*segmentFile, error) {
	for {
		file := p.popSpare(0)
		sendSignal(p.wakeup)
		if file != nil {
			return file, nil
		}
		select {
		case <-p.hasSpare:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// popSpare returns a spare file, which then counts as used, if there are more than keepCount.
func (p *filePool) popSpare(keepCount int) (file *segmentFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.spares) > keepCount {
		file, p.spares = p.spares[0], p.spares[1:]
		p.usedCount++
		p.minSpareCount = min(p.minSpareCount, len(p.spares))
	}
	return file
}

// discardIdleSpares lets the directory shrink after a backlog has ended.
func (p *filePool) discardIdleSpares() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idleCount := max(0, min(p.minSpareCount, len(p.spares))-reserveSegments)
	p.obsolete, p.spares = append(p.obsolete, p.spares[:idleCount]...), p.spares[idleCount:]
	p.minSpareCount = len(p.spares)
}

// returnFile takes back a used file whose content is no longer needed.
func (p *filePool) returnFile(file *segmentFile, isReusable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCount--
	// A busy store keeps more spares, because creating a file writes it once more.
	isNeeded := int64(len(p.spares)) <= 2*reserveSegments+p.usedCount && p.usedCount+int64(len(p.spares)) < p.getMaxFileCount()
	if isNeeded && isReusable && file.size == p.segmentBytes {
		p.spares = append(p.spares, file)
		sendSignal(p.hasSpare)
	} else {
		p.obsolete = append(p.obsolete, file)
		sendSignal(p.wakeup)
	}
}

func (p *filePool) run(ctx context.Context) error {
	ticker := time.NewTicker(freeSpaceInterval)
	defer ticker.Stop()
	spareTicker := time.NewTicker(spareLifetime)
	defer spareTicker.Stop()
	for {
		if err := p.adjustFiles(); err != nil {
			return err
		}
		select {
		case <-p.wakeup:
		case <-ticker.C:
		case <-spareTicker.C:
			p.discardIdleSpares()
		case <-ctx.Done():
			return nil
		}
	}
}

// adjustFiles removes the obsolete files, and creates one spare if the reserve is short.
func (p *filePool) adjustFiles() error {
	p.mutex.Lock()
	obsolete, spareCount, fileCount := p.obsolete, len(p.spares), p.usedCount+int64(len(p.spares))
	maxFileCount := p.getMaxFileCount()
	p.obsolete = nil
	p.mutex.Unlock()
	if err := p.removeFiles(obsolete); err != nil {
		return err
	}

	freeBytes, err := p.fs.FreeBytes(p.directory)
	if err != nil {
		return err
	}
	usableFileCount := min(maxFileCount, fileCount+freeBytes/p.segmentBytes)
	p.usableFileCount.Store(usableFileCount)
	// Without any spare, the limit yields: a store that was opened with a lower limit must compact to get below it.
	if spareCount >= reserveSegments || fileCount >= usableFileCount && spareCount > 0 {
		return nil
	}

	file, err := p.createFile()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		p.usableFileCount.Store(fileCount)
		return nil
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.spares = append(p.spares, file)
	p.mutex.Unlock()
	sendSignal(p.hasSpare)
	sendSignal(p.wakeup)
	return nil
}

func (p *filePool) createFile() (*segmentFile, error) {
	path := filepath.Join(p.directory, fmt.Sprintf("%s%016x", filePrefix, rand.Uint64()))
	file, err := p.fs.Open(path)
	if err != nil {
		return nil, err
	}
	if err = p.reserveSpace(file); err == nil {
		err = errors.Join(file.Sync(), p.fs.SyncDirectory(p.directory))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), p.fs.Remove(path))
	}
	return &segmentFile{File: file, path: path, size: p.segmentBytes}, nil
}

// reserveSpace extends an empty file to segmentBytes of zeros. Writing them saves each later fsync a metadata update, but
// doubles the bytes that reach the disk, so a busy store only allocates them.
func (p *filePool) reserveSpace(file vfs.File) (err error) {
	if allocator, ok := file.(vfs.Allocator); ok && p.isStoreBusy.Load() && allocator.AllocateSpace(p.segmentBytes) == nil {
		return nil
	}
	zeros := make([]byte, prewriteBytes)
	for offset := int64(0); offset < p.segmentBytes && err == nil; offset += prewriteBytes {
		_, err = file.WriteAt(zeros, offset)
	}
	return err
}
