package worker

import (
	"errors"
	"os"
	"path/filepath"

	"furrow.example/furrow/internal/platform/vfs"
)

// Storage says where the nodes' data directories are.
type Storage string

// The kinds of Storage.
const (
	StorageDisk  Storage = "disk"
	StorageTmpfs Storage = "tmpfs"
	// StorageAuto selects tmpfs if the machine has too many nodes for one disk, and enough memory.
	StorageAuto Storage = "auto"
)

const (
	tmpfsDirectory       = "/dev/shm"
	maxNodesOnOneDisk    = 20
	minTmpfsBytesPerNode = 64 << 20
	directoryPrefix      = "furrow-testbed-"
)

func resolveStorage(storage Storage, nodeCount int) Storage {
	if storage != StorageAuto {
		return storage
	}
	freeBytes, err := vfs.OS{}.FreeBytes(tmpfsDirectory)
	if err == nil && nodeCount > maxNodesOnOneDisk && freeBytes >= int64(nodeCount)*minTmpfsBytesPerNode {
		return StorageTmpfs
	}
	return StorageDisk
}

// directories are the new directories of one run: work for logs and profiles, and data for the nodes' disks.
type directories struct {
	work, data string
	storage    Storage
}

func createDirectories(parent string, storage Storage) (created directories, err error) {
	if parent != "" {
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return created, err
		}
	}
	if created.work, err = os.MkdirTemp(parent, directoryPrefix); err != nil {
		return created, err
	}
	if created.storage = storage; storage == StorageTmpfs {
		created.data, err = os.MkdirTemp(tmpfsDirectory, directoryPrefix)
		return created, err
	}
	created.data = filepath.Join(created.work, "data")
	return created, os.Mkdir(created.data, 0o700)
}

// remove deletes the directories. Data on tmpfs is never kept, because it would occupy memory until the next reboot.
func (d directories) remove(keepsFiles bool) (err error) {
	if d.storage == StorageTmpfs {
		err = os.RemoveAll(d.data)
	}
	if !keepsFiles {
		err = errors.Join(err, os.RemoveAll(d.work))
	}
	return err
}
