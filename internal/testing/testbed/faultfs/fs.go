// Package faultfs wraps a node's file system with the disk faults of the testbed.
//
// Writes stay in memory until Sync, so the real files hold exactly the synced data. Whatever ends the process
// therefore discards the unsynced writes, and whatever reaches the real files is known to be durable.
package faultfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"furrow.example/furrow/internal/platform/vfs"
)

// Config describes the disk of one node.
type Config struct {
	DataDirectory string
	// RollbackDirectory holds what RollBack needs. It is outside DataDirectory, on the same file system.
	RollbackDirectory string
	// WaitsInKernel makes file calls cost what they do on a real disk: they are ordinary system calls also on tmpfs, and
	// Conditions.SyncDelay blocks a thread instead of a goroutine.
	WaitsInKernel bool
	// OnSynced receives each write that has become durable, before Sync returns.
	OnSynced func(data []byte)
}

// Conditions are the faults that a disk has at present.
type Conditions struct {
	// SyncDelay is added to the duration of each real fsync.
	SyncDelay time.Duration
	// IsFull means that another program has taken all free space, and takes any that is freed.
	IsFull bool
	// KeepsRollback preserves the disk's content, as it was when the field became true, for RollBack.
	KeepsRollback bool
}

// FS implements vfs.FS.
type FS struct {
	vfs.OS
	config Config

	// mutex guards the fields below, those of each file, and every change to the real files.
	mutex      sync.Mutex
	conditions Conditions
	files      map[string]*fileState
	undo       *undoLog // nil unless conditions.KeepsRollback
	usedBytes  int64
	peakBytes  int64
	meter      syncMeter
}

// New returns a file system without faults.
func New(config Config) (*FS, error) {
	usedBytes, err := MeasureDirectory(config.DataDirectory)
	return &FS{config: config, files: map[string]*fileState{}, usedBytes: usedBytes, peakBytes: usedBytes}, err
}

// SetConditions replaces the disk's conditions.
func (f *FS) SetConditions(conditions Conditions) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.conditions = conditions
	if !conditions.KeepsRollback {
		err = errors.Join(f.undo.close(), os.RemoveAll(f.config.RollbackDirectory))
		f.undo = nil
	} else if f.undo == nil {
		f.undo, err = createUndoLog(f.config.RollbackDirectory)
	}
	return err
}

// GetUsage returns the total size of the files, unsynced writes included, and its maximum since New.
func (f *FS) GetUsage() (usedBytes, peakBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.usedBytes, f.peakBytes
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.files[path]
	if state == nil {
		state = &fileState{path: path}
		info, err := os.Stat(path)
		if err == nil {
			state.size, state.syncedSize = info.Size(), info.Size()
		} else if errors.Is(err, fs.ErrNotExist) {
			state.hasUnsyncedName = true
			err = f.undo.recordCreation(path)
		}
		if err != nil {
			return nil, err
		}
	}
	backing, err := f.OS.Open(path)
	if err != nil {
		return nil, err
	}
	f.files[path] = state
	opened := &file{fileState: state, fs: f, system: backing, backing: backing}
	if !f.config.WaitsInKernel {
		opened.backing = optimizeForTmpfs(backing)
	}
	return opened, nil
}

// Remove implements vfs.FS. A removal is durable at once.
func (f *FS) Remove(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	size := info.Size()
	if state := f.files[path]; state != nil {
		size = state.size
	}
	f.usedBytes -= size
	delete(f.files, path)
	return f.undo.removeFile(path)
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(directory string) error {
	f.startSync()
	defer f.finishSync()
	f.waitForDevice(f.getConditions().SyncDelay)
	f.mutex.Lock()
	for path, state := range f.files {
		if filepath.Dir(path) == filepath.Clean(directory) {
			state.hasUnsyncedName = false
		}
	}
	f.mutex.Unlock()
	return f.OS.SyncDirectory(directory)
}

// FreeBytes implements vfs.FS.
func (f *FS) FreeBytes(directory string) (int64, error) {
	if f.getConditions().IsFull {
		return 0, nil
	}
	return f.OS.FreeBytes(directory)
}

func (f *FS) getConditions() Conditions {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.conditions
}

// CrashProcess leaves the files as they are after the process alone is killed: all writes survive. Every later call
// on the file system blocks forever.
func (f *FS) CrashProcess() error {
	f.mutex.Lock()
	var err error
	for _, state := range f.files {
		err = errors.Join(err, f.completeFlushes(state))
		err = errors.Join(err, f.persistWrites(state.path, state.unsynced))
	}
	return err
}

// CutPower leaves the files as they may be after a power loss: unsynced writes are lost or torn, and unsynced files
// and lengths may be lost. Every later call on the file system blocks forever.
func (f *FS) CutPower(random *rand.Rand) error {
	f.mutex.Lock()
	var err error
	for path, state := range f.files {
		err = errors.Join(err, f.completeFlushes(state))
		switch isTorn := random.IntN(2) == 0; {
		case isTorn:
			err = errors.Join(err, f.persistWrites(path, tearWrites(state.unsynced, random)))
		case state.hasUnsyncedName:
			err = errors.Join(err, f.undo.removeFile(path))
		default:
			err = errors.Join(err, os.Truncate(path, state.syncedSize))
		}
	}
	return err
}

// tearWrites returns a random subset of the sectors of writes, with adjacent sectors joined. It may first erase the page
// in which a write starts, with the synced bytes that share it.
func tearWrites(writes []write, random *rand.Rand) []write {
	const sectorBytes = 512
	var surviving []write
	for _, rest := range writes {
		if random.IntN(2) == 0 {
			surviving = append(surviving, write{rest.offset - rest.offset%vfs.PageBytes, make([]byte, vfs.PageBytes)})
		}
		for isKept := random.IntN(2) == 0; len(rest.data) > 0; isKept = !isKept {
			sectorCount := 1 + random.IntN(len(rest.data)/sectorBytes+1)
			length := min(sectorCount*sectorBytes-int(rest.offset%sectorBytes), len(rest.data))
			if isKept {
				surviving = append(surviving, write{rest.offset, rest.data[:length]})
			}
			rest = write{rest.offset + int64(length), rest.data[length:]}
		}
	}
	return surviving
}

func (f *FS) reportFlushedWrites(state *fileState) {
	for _, flushed := range state.unreported {
		f.config.OnSynced(flushed.data)
	}
	state.unreported = nil
}

func (f *FS) persistWrites(path string, writes []write) error {
	if len(writes) == 0 {
		return nil
	}
	backing, err := f.OS.Open(path)
	if err != nil {
		return err
	}
	for _, pending := range writes {
		err = errors.Join(err, f.writeThrough(path, backing, pending))
		f.config.OnSynced(pending.data)
	}
	return errors.Join(err, backing.Close())
}

func (f *FS) writeThrough(path string, backing vfs.File, pending write) error {
	if err := f.undo.recordOverwrite(path, backing, pending); err != nil {
		return err
	}
	_, err := backing.WriteAt(pending.data, pending.offset)
	return err
}
