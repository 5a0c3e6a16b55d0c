package wal

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"furrow.example/furrow/internal/platform/vfs"
)

const (
	filePrefix = "segment-"

	// reserveSegments is how many files are kept prewritten. They let the store write votes, deletions and the copies
	// of compaction when the file system is full.
	reserveSegments = 3
	// freeSpaceInterval is how often the pool looks at the free space of the file system, and at the paths of its files.
	freeSpaceInterval = time.Second
	// fileWarningInterval is how often a commit that waits for a file is logged.
	fileWarningInterval = 10 * time.Second
	// A spare beyond the reserve is removed when the store has not needed it for a whole spareLifetime. That spans several
	// intervals between checkpoints, with which the length of the log varies.
	spareLifetime = 5 * time.Minute
	// prewriteBytes is one page. Larger writes make Linux cache the file in larger folios, and every commit then
	// dirties a whole folio.
	prewriteBytes = 4 << 10
)

// segmentFile is a file whose blocks are allocated, so that overwriting it in place cannot run out of space.
type segmentFile struct {
	vfs.File
	path string
	id   vfs.FileID
	size int64
}

// filePool creates, recycles and removes segment files on its own goroutine, so that a commit never waits for that
// while a prewritten file is left.
type filePool struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64
	logger       *slog.Logger
	// usableBytes is the total size of the files that the disk limit and the free space allow. targetBytes is that
	// without shrinkingBytes, and maxTargetBytes also without the files of other programs, or 0 if those are unknown.
	usableBytes, targetBytes, maxTargetBytes atomic.Int64
	// isStoreBusy is Store.isBusy at the start of the last commit.
	isStoreBusy atomic.Bool
	wakeup      chan struct{}
	hasSpare    chan struct{}
	isStopped   atomic.Bool
	// adjustmentMutex serializes adjustFilesTo, which the writer also calls.
	adjustmentMutex sync.Mutex

	mutex sync.Mutex
	// openFiles holds the spare, obsolete and used files.
	openFiles map[*segmentFile]bool
	spares    []*segmentFile
	obsolete  []*segmentFile
	usedBytes int64
	// returnCount counts the calls of returnFile.
	returnCount uint64
	// minSpareCount is the least number of spares that the writer has left since the last call of discardIdleSpares.
	minSpareCount int
	// reservedBytes is the part of limitBytes that is for files outside the WAL.
	limitBytes, reservedBytes int64
	// availableBytes is the size of the pool's files plus the free space of the file system. totalBytes is its size, or 0.
	availableBytes, totalBytes int64
	// overwriteBytes is the free space that availableBytes omits, because an overwrite has needed some.
	overwriteBytes int64
	// maxAvailableBytes is the maximum of availableBytes since the store was opened.
	maxAvailableBytes int64
	// liveBytes is that of the store at its last commit, and minLiveBytes its minimum since the store was opened.
	liveBytes, minLiveBytes int64
	// These replace a lowered limit while they are higher, and only fall. drainingBytes leaves the live records the space
	// that their consumers need. shrinkingBytes lets writes continue until compaction has met the limit.
	drainingBytes, shrinkingBytes int64
}

// newFilePool counts all files of content as used. previousSegmentBytes is the size of its last segment, or 0.
func newFilePool(options Options, content *directoryContent, previousSegmentBytes int64) (*filePool, error) {
	segmentBytes, err := chooseSegmentBytes(options.LimitBytes, options.MaxFileCount)
	if err != nil {
		return nil, err
	}
	pool := &filePool{
		fs:           options.FS,
		directory:    options.Directory,
		segmentBytes: segmentBytes,
		logger:       options.Logger,
		limitBytes:   options.LimitBytes,
		openFiles:    map[*segmentFile]bool{},
		wakeup:       make(chan struct{}, 1),
		hasSpare:     make(chan struct{}, 1),
	}
	for _, found := range content.segments {
		pool.usedBytes += found.file.size
		pool.openFiles[found.file] = true
	}
	for _, file := range content.unusedFiles {
		pool.usedBytes += file.size
		pool.openFiles[file] = true
	}
	if err := pool.measureFileSystem(pool.usedBytes); err != nil {
		return nil, err
	}
	// Segments of another size cannot reuse the existing files.
	lacksSpace := pool.availableBytes-pool.usedBytes < minFileCount*max(pool.segmentBytes, previousSegmentBytes)
	if lacksSpace && previousSegmentBytes >= minSegmentBytes && previousSegmentBytes <= min(maxSegmentBytes, options.LimitBytes/minFileCount) {
		pool.segmentBytes = previousSegmentBytes
	}
	return pool, nil
}

// measureFileSystem requires the size of the pool's files.
func (p *filePool) measureFileSystem(fileBytes int64) error {
	var totalBytes int64
	freeBytes, err := p.fs.FreeBytes(p.directory)
	if sizer, ok := p.fs.(vfs.Sizer); ok && err == nil {
		totalBytes, err = sizer.MeasureTotalBytes(p.directory)
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.availableBytes, p.totalBytes = fileBytes+max(0, freeBytes-p.overwriteBytes), totalBytes
	p.maxAvailableBytes = max(p.maxAvailableBytes, p.availableBytes)
	p.publishLimits()
	return nil
}

// countFileBytes requires the mutex, and omits the obsolete files.
func (p *filePool) countFileBytes() int64 { return p.usedBytes + int64(len(p.spares))*p.segmentBytes }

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
		case <-time.After(fileWarningInterval):
			p.logger.Warn("commit waits for a segment file; free space on the file system, or file descriptors", "directory", p.directory, "required_bytes", p.segmentBytes)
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
		p.usedBytes += file.size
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
	p.usedBytes -= file.size
	p.returnCount++
	// A busy store keeps more spares, because creating a file writes it once more.
	isNeeded := int64(len(p.spares)) <= 2*reserveSegments+p.usedBytes/p.segmentBytes && p.countFileBytes()+p.segmentBytes <= p.getMaxBytes()
	if isNeeded && isReusable && file.size == p.segmentBytes {
		p.spares = append(p.spares, file)
		sendSignal(p.hasSpare)
	} else {
		p.obsolete = append(p.obsolete, file)
		sendSignal(p.wakeup)
	}
}

func (p *filePool) run(ctx context.Context) error {
	defer p.isStopped.Store(true)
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
			if err := p.checkPaths(); err != nil {
				return err
			}
		case <-spareTicker.C:
			p.discardIdleSpares()
		case <-ctx.Done():
			return nil
		}
	}
}

// adjustFiles removes the obsolete files, and creates one spare if the reserve is short.
func (p *filePool) adjustFiles() error {
	_, err := p.adjustFilesTo(reserveSegments)
	return err
}

func (p *filePool) adjustFilesTo(targetSpareCount int) (isCreated bool, err error) {
	p.adjustmentMutex.Lock()
	defer p.adjustmentMutex.Unlock()
	p.mutex.Lock()
	obsolete := p.takeExcessFiles()
	spareCount, fileBytes := len(p.spares), p.countFileBytes()
	p.mutex.Unlock()
	if err := errors.Join(p.removeFiles(obsolete), p.measureFileSystem(fileBytes)); err != nil {
		return false, err
	}
	// Without any spare, the limit yields: a store that was opened with a lower limit must compact to get below it.
	if spareCount >= targetSpareCount || fileBytes+p.segmentBytes > p.usableBytes.Load() && spareCount > 0 {
		return false, nil
	}

	file, err := p.createFile()
	if isOutOfDescriptors(err) { // Tasks or clients hold them. Until they end, the store reuses its files.
		return false, nil
	}
	if isOutOfSpace(err) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.availableBytes = fileBytes
		p.publishLimits()
		return false, nil
	}
	if err != nil {
		return false, err
	}
	p.mutex.Lock()
	p.spares = append(p.spares, file)
	p.mutex.Unlock()
	sendSignal(p.hasSpare)
	sendSignal(p.wakeup)
	return true, nil
}

func (p *filePool) createFile() (*segmentFile, error) {
	path := filepath.Join(p.directory, fmt.Sprintf("%s%016x", filePrefix, rand.Uint64()))
	file, err := openSegmentFile(p.fs, path)
	if err != nil {
		return nil, err
	}
	if err = p.reserveSpace(file.File); err == nil {
		err = errors.Join(file.Sync(), p.fs.SyncDirectory(p.directory))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), p.fs.Remove(path))
	}
	file.size = p.segmentBytes
	p.setFileOpen(file, true)
	return file, nil
}

// reserveSpace extends an empty file to segmentBytes of zeros. Writing them saves each later fsync a metadata update, but
// doubles the bytes that reach the disk, so a busy store only allocates them. A copy-on-write file system gets random bytes,
// because it would store zeros or an allocation without reserving their space.
func (p *filePool) reserveSpace(file vfs.File) (err error) {
	disabler, ok := file.(vfs.CopyOnWriteDisabler)
	isCopiedOnWrite := ok && !disabler.DisableCopyOnWrite()
	if allocator, ok := file.(vfs.Allocator); ok && !isCopiedOnWrite && p.isStoreBusy.Load() && allocator.AllocateSpace(p.segmentBytes) == nil {
		return nil
	}
	page := make([]byte, prewriteBytes)
	for offset := int64(0); offset < p.segmentBytes && err == nil; offset += prewriteBytes {
		if isCopiedOnWrite {
			_, _ = cryptorand.Read(page) // Documented never to fail.
		}
		_, err = file.WriteAt(page, offset)
	}
	return err
}
