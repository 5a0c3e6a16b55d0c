// Package sharedmemory lets a worker and its node processes map the same memory.
package sharedmemory

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// CreateFile returns an anonymous file of size zero bytes, which each process passes to Map.
func CreateFile(size int) (*os.File, error) {
	const prefix = "furrow-memory-"
	file, err := os.CreateTemp("/dev/shm", prefix)
	if err != nil {
		if file, err = os.CreateTemp("", prefix); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(os.Remove(file.Name()), file.Truncate(int64(size))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Map maps a file from CreateFile. The file may be closed afterwards.
func Map(file *os.File, size int) ([]byte, error) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return mapping, os.NewSyscallError("mmap", err)
}
