//go:build amd64 || arm64

package faultfs

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/platform/vfs"
)

// tmpfsFile uses raw system calls, which is safe because tmpfs never waits for a device. An ordinary call wakes the
// runtime's monitor thread, which then polls every 20 µs.
type tmpfsFile struct {
	vfs.File
	descriptor uintptr
}

// optimizeForTmpfs returns file itself unless it is on tmpfs.
func optimizeForTmpfs(file vfs.File) vfs.File {
	descriptor := file.(interface{ Fd() uintptr }).Fd()
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(descriptor), &status); err != nil || status.Type != unix.TMPFS_MAGIC {
		return file
	}
	return tmpfsFile{file, descriptor}
}

func (f tmpfsFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transferAt(unix.SYS_PREAD64, "pread", buffer, offset, io.EOF)
}

func (f tmpfsFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.transferAt(unix.SYS_PWRITE64, "pwrite", data, offset, unix.ENOSPC)
}

// Sync does what fsync does on tmpfs: nothing.
func (tmpfsFile) Sync() error { return nil }

func (f tmpfsFile) transferAt(call uintptr, callName string, buffer []byte, offset int64, shortErr error) (int, error) {
	count, _, errno := unix.RawSyscall6(call, f.descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)), uintptr(offset), 0, 0)
	switch {
	case errno != 0:
		return 0, os.NewSyscallError(callName, errno)
	case int(count) < len(buffer):
		return int(count), shortErr
	default:
		return len(buffer), nil
	}
}

// statOnTmpfs is vfs.OS.Stat with a raw system call.
func statOnTmpfs(path string) (vfs.FileStatus, error) {
	var status unix.Stat_t
	terminatedPath, directory := append([]byte(path), 0), unix.AT_FDCWD
	_, _, errno := unix.RawSyscall6(unix.SYS_NEWFSTATAT, uintptr(directory), uintptr(unsafe.Pointer(&terminatedPath[0])), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	if errno != 0 {
		return vfs.FileStatus{}, &os.PathError{Op: "stat", Path: path, Err: errno}
	}
	return vfs.FileStatus{ID: vfs.FileID{Device: status.Dev, Inode: status.Ino}, Size: status.Size}, nil
}
