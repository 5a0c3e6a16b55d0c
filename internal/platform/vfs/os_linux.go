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

// DisableCopyOnWrite implements CopyOnWriteDisabler.
func (f osFile) DisableCopyOnWrite() bool {
	const zfsMagic, noCopyOnWriteFlag = 0x2fc12fc1, 0x00800000 // The flag is FS_NOCOW_FL.
	var status unix.Statfs_t
	descriptor := int(f.Fd())
	if unix.Fstatfs(descriptor, &status) != nil {
		return false
	}
	switch uint32(status.Type) {
	case unix.BTRFS_SUPER_MAGIC:
		flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
		const compressionFlag = 0x4 // FS_COMPR_FL is inherited from a directory, and excludes the other flag.
		return err == nil && unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags&^compressionFlag|noCopyOnWriteFlag)) == nil
	case zfsMagic, unix.BCACHEFS_SUPER_MAGIC:
		return false
	}
	return true
}
