package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The access rights that a ruleset restricts. Listing directories and device ioctls stay allowed everywhere.
const (
	fileRights      = unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
	directoryRights = unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SYM
)

// getLandlockVersion returns the kernel's ABI version, or 0 if Landlock is not available.
func getLandlockVersion() int {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return 0
	}
	return int(version)
}

// startWithLandlock restricts one thread, from which the child inherits. go-landlock would restrict all threads.
func startWithLandlock(command *exec.Cmd, hiddenPaths []string, readOnlyPaths ...string) error {
	// Until that thread ends, it shares the child's Landlock domain, which would allow ptrace.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	return runOnTemporaryThread(func() error {
		if err := restrictThread(hiddenPaths, readOnlyPaths); err != nil {
			return fmt.Errorf("hide %q with Landlock: %w", hiddenPaths, err)
		}
		return command.Start()
	})
}

// runOnTemporaryThread runs function on a thread that ends afterwards.
func runOnTemporaryThread(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- function()
			return
		}
		// The main thread never ends. While it is locked, the next goroutine gets another one.
		defer runtime.UnlockOSThread()
		result <- runOnTemporaryThread(function)
	}()
	return <-result
}

type ruleset struct {
	descriptor                 uintptr
	rights                     uint64
	hiddenPaths, readOnlyPaths []string
}

func restrictThread(hiddenPaths, readOnlyPaths []string) error {
	attributes := unix.LandlockRulesetAttr{Handled_access_fs: fileRights | directoryRights}
	switch getLandlockVersion() {
	case 1:
		attributes.Handled_access_fs &^= unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_REFER
	case 2:
		attributes.Handled_access_fs &^= unix.LANDLOCK_ACCESS_FS_TRUNCATE
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		return os.NewSyscallError("landlock_create_ruleset", errno)
	}
	defer unix.Close(int(descriptor))
	if err := (ruleset{descriptor, attributes.Handled_access_fs, hiddenPaths, readOnlyPaths}).allowVisiblePaths("/"); err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, descriptor, 0, 0); errno != 0 {
		return os.NewSyscallError("landlock_restrict_self", errno)
	}
	return nil
}

// allowVisiblePaths allows the largest subtrees of path that contain no hidden path. Landlock has no rule that denies.
func (r ruleset) allowVisiblePaths(path string) error {
	if slices.Contains(r.hiddenPaths, path) {
		return nil
	}
	if slices.Contains(r.readOnlyPaths, path) {
		r.rights &= unix.LANDLOCK_ACCESS_FS_READ_FILE
	}
	if !slices.ContainsFunc(slices.Concat(r.hiddenPaths, r.readOnlyPaths), func(restricted string) bool { return isBelow(restricted, path) }) {
		return r.allowSubtree(path)
	}
	entries, err := os.ReadDir(path)
	if err != nil && !os.IsPermission(err) {
		return err
	}
	for _, entry := range entries {
		if err := r.allowVisiblePaths(filepath.Join(path, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

// allowSubtree leaves path forbidden if it has been removed, is inaccessible, or is of a type that Landlock refuses.
func (r ruleset) allowSubtree(path string) error {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		return &os.PathError{Op: "open", Path: path, Err: err}
	} else if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: r.rights, Parent_fd: int32(descriptor)}
	if status := (unix.Stat_t{}); unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFDIR {
		rule.Allowed_access &= fileRights
	}
	_, _, _ = unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, r.descriptor, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	return nil
}
