package vfs

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which needs no file system journal commit when a write only overwrites allocated blocks.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// DropCache implements File.
func (f osFile) DropCache() error {
	descriptor, err := f.SyscallConn() // Unlike Fd, it is safe during a concurrent Close.
	if err != nil {
		return err
	}
	controlError := descriptor.Control(func(fd uintptr) { err = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) })
	return errors.Join(controlError, os.NewSyscallError("fadvise", err))
}

// AllocateSpace implements Allocator.
func (f osFile) AllocateSpace(size int64) error {
	return os.NewSyscallError("fallocate", syscall.Fallocate(int(f.Fd()), 0, 0, size))
}
