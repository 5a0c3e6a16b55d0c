package connector

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// kernelFileSystems show the node's memory, environment and descriptors as regular files.
var kernelFileSystems = []uint32{unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.DEBUGFS_MAGIC, unix.TRACEFS_MAGIC, unix.CGROUP2_SUPER_MAGIC}

func isKernelFile(file *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) == nil && slices.Contains(kernelFileSystems, uint32(status.Type))
}

// isOpenForWriting asks for a read lease, which the kernel refuses while the file has a writer. Only the file's owner and
// a process with CAP_LEASE may ask.
func isOpenForWriting(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends the lease too.
	}
	var status unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(file.Fd()), &status) != nil {
		return false
	}
	// A network file system refuses the lease also without a writer.
	return !slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(status.Type))
}
