package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// sectorBytes is the unit in which a power loss keeps or discards unsynced writes.
const sectorBytes = 512

// Memory is a file system in memory that can lose power, for tests.
type Memory struct {
	mutex         sync.Mutex
	files         map[string]*memoryFile
	capacityBytes int64
	lastInode     uint64
}

// NewMemory returns an empty file system.
func NewMemory(capacityBytes int64) *Memory {
	return &Memory{files: map[string]*memoryFile{}, capacityBytes: capacityBytes}
}

// CloneAfterPowerLoss returns what a restart would find: the synced data, and a random subset of the unsynced sectors.
// It may also erase whole pages that have an unsynced sector, including their synced bytes.
func (m *Memory) CloneAfterPowerLoss(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.capacityBytes)
	clone.lastInode = m.lastInode
	lossChance := []float64{0, 0.01, 0.5, 1}[random.IntN(4)]
	eraseChance := []float64{0, 0.1, 1}[random.IntN(3)]
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		file := m.files[path]
		if !file.isListed {
			continue
		}
		data := bytes.Clone(file.data)
		for _, offset := range slices.Sorted(maps.Keys(file.syncedSectors)) {
			if random.Float64() < lossChance {
				copy(data[offset:], file.syncedSectors[offset])
			}
			if random.Float64() < eraseChance {
				copy(data[offset-offset%PageBytes:], bytes.Repeat([]byte{0xff}, PageBytes))
			}
		}
		clone.files[path] = &memoryFile{fs: clone, inode: file.inode, data: data, isListed: true}
	}
	return clone
}

// SetCapacity changes the size of the file system.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// UsedBytes returns the total size of the files.
func (m *Memory) UsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileSizes()
}

func (m *Memory) sumFileSizes() (total int64) {
	for _, file := range m.files {
		total += int64(len(file.data))
	}
	return total
}

// Open implements FS.
func (m *Memory) Open(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[path] == nil {
		m.lastInode++
		m.files[path] = &memoryFile{fs: m, inode: m.lastInode}
	}
	return m.files[path], nil
}

// Stat implements FS.
func (m *Memory) Stat(path string) (FileStatus, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[path]
	if file == nil {
		return FileStatus{}, &fs.PathError{Op: "stat", Path: path, Err: syscall.ENOENT}
	}
	return FileStatus{ID: FileID{Inode: file.inode}, Size: int64(len(file.data))}, nil
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.files, path)
	return nil
}

// List implements FS.
func (m *Memory) List(directory string) (names []string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	return names, nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path, file := range m.files {
		file.isListed = file.isListed || filepath.Dir(path) == directory
	}
	return nil
}

// FreeBytes implements FS.
func (m *Memory) FreeBytes(string) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(0, m.capacityBytes-m.sumFileSizes()), nil
}

type memoryFile struct {
	fs    *Memory
	inode uint64
	data  []byte
	// syncedSectors holds, by offset, the durable content of the sectors that were written since the last Sync.
	syncedSectors map[int][]byte
	// isListed means that the file's directory entry is durable.
	isListed bool
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	count := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	end := int(offset) + len(data)
	if f.syncedSectors == nil {
		f.syncedSectors = map[int][]byte{}
	}
	for sector := int(offset) / sectorBytes * sectorBytes; sector < min(end, len(f.data)); sector += sectorBytes {
		if f.syncedSectors[sector] == nil {
			f.syncedSectors[sector] = bytes.Clone(f.data[sector:min(sector+sectorBytes, len(f.data))])
		}
	}
	if growth := end - len(f.data); growth > 0 {
		if f.fs.sumFileSizes()+int64(growth) > f.fs.capacityBytes {
			return 0, syscall.ENOSPC
		}
		f.data = append(f.data, make([]byte, growth)...)
	}
	return copy(f.data[offset:], data), nil
}

func (f *memoryFile) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.data)), nil
}

func (f *memoryFile) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.syncedSectors = nil
	return nil
}

func (*memoryFile) DropCache() error { return nil }

func (*memoryFile) Close() error { return nil }
