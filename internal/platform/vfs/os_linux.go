package vfs

import (
	"errors"
	"os"
	"syscall"
)

// Sync uses fdatasync, which needs no file system journal commit when a write only overwrites allocated blocks.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// AllocateSpace implements Allocator.
func (f osFile) AllocateSpace(size int64) error {
	return os.NewSyscallError("fallocate", syscall.Fallocate(int(f.Fd()), 0, 0, size))
}
