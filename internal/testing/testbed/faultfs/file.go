package faultfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"furrow.example/furrow/internal/platform/vfs"
)

type write struct {
	offset int64
	data   []byte
}

// fileState is shared by all handles of one path.
type fileState struct {
	path             string
	size, syncedSize int64
	unsynced         []write
	hasUnsyncedName  bool
	// unreported holds the writes that are in the real file while its fsync runs. They survive the process.
	unreported []write
	// isFlushing is set while the system's committer has the first write of unsynced.
	isFlushing bool
	// syncMutex serializes the calls of Sync. It is taken before FS.mutex.
	syncMutex sync.Mutex
}

// file implements vfs.File.
type file struct {
	*fileState
	fs *FS
	// system is the real file. backing is the same with Config.WaitsInKernel, and otherwise its optimizeForTmpfs.
	system, backing vfs.File
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.bufferWrite(data, offset, bytes.Clone)
}

// bufferWrite is WriteAt, and keeps retain(data) until the next Sync has ended.
func (f *file) bufferWrite(data []byte, offset int64, retain func([]byte) []byte) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	growth := max(0, offset+int64(len(data))-f.size)
	if growth > 0 && f.fs.conditions.IsFull {
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	// Zeros that preallocate a file hold no data, and buffering them would distort the node's RSS.
	if offset >= f.size && bytes.Count(data, []byte{0}) == len(data) {
		if err := f.fs.writeThrough(f.path, f.backing, write{offset, data}); err != nil {
			return 0, err
		}
	} else {
		f.unsynced = append(f.unsynced, write{offset, retain(data)})
	}
	f.fs.meter.WrittenBytes += int64(len(data))
	f.size += growth
	f.fs.usedBytes += growth
	f.fs.peakBytes = max(f.fs.peakBytes, f.fs.usedBytes)
	return len(data), nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	available := buffer[:min(int64(len(buffer)), max(0, f.size-offset))]
	count, err := f.backing.ReadAt(available, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	clear(available[count:])
	for _, pending := range f.unsynced {
		start := max(offset, pending.offset)
		if start-offset < int64(len(available)) && start-pending.offset < int64(len(pending.data)) {
			copy(available[start-offset:], pending.data[start-pending.offset:])
		}
	}
	if len(available) < len(buffer) {
		return len(available), io.EOF
	}
	return len(available), nil
}

func (f *file) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return f.size, nil
}

// Sync covers only the writes that precede the call, and they stay unsynced throughout the delay.
func (f *file) Sync() error {
	f.fs.startSync()
	defer f.fs.finishSync()
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	writes, size, delay := f.captureUnsynced()
	f.fs.waitForDevice(delay)
	if err := errors.Join(f.flushWrites(writes, size), f.backing.Sync()); err != nil {
		return err
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.reportFlushedWrites(f.fileState)
	return nil
}

// captureUnsynced returns what an fsync that starts now covers, and its delay.
func (f *file) captureUnsynced() (writes []write, size int64, delay time.Duration) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return slices.Clone(f.unsynced), f.size, f.fs.conditions.SyncDelay
}

func (f *file) flushWrites(writes []write, size int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	for _, pending := range writes {
		if err := f.fs.writeThrough(f.path, f.backing, pending); err != nil {
			return err
		}
	}
	f.unsynced, f.unreported, f.syncedSize = slices.Delete(f.unsynced, 0, len(writes)), writes, size
	return nil
}

// DropCache does nothing, because the real file stands for the medium.
func (*file) DropCache() error { return nil }

// Close keeps the unsynced writes, as a page cache does.
func (f *file) Close() error { return f.backing.Close() }
