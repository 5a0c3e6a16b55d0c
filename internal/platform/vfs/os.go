package vfs

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// OS is the file system of the operating system.
type OS struct{}

// Open implements FS.
func (OS) Open(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Stat implements FS.
func (OS) Stat(path string) (FileStatus, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileStatus{}, err
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return FileStatus{ID: FileID{Device: uint64(status.Dev), Inode: status.Ino}, Size: info.Size()}, nil //nolint:unconvert // The type of Dev depends on the system.
}

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// List implements FS.
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// FreeBytes implements FS.
func (OS) FreeBytes(directory string) (int64, error) {
	status, err := readFileSystemStatus(directory)
	return int64(status.Bavail * uint64(status.Bsize)), err
}

// MeasureTotalBytes implements Sizer.
func (OS) MeasureTotalBytes(directory string) (int64, error) {
	status, err := readFileSystemStatus(directory)
	return int64((status.Blocks - status.Bfree + status.Bavail) * uint64(status.Bsize)), err
}

func readFileSystemStatus(directory string) (status syscall.Statfs_t, _ error) {
	if err := syscall.Statfs(directory, &status); err != nil {
		return status, fmt.Errorf("statfs %s: %w", directory, err)
	}
	return status, nil
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
