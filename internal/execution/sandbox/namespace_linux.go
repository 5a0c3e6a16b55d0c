package sandbox

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Go runs no code between fork and exec. So this program starts again in the new namespaces, as a launcher with the
// arguments "HIDDEN_PATH... -- PROGRAM ARGV...". It mounts over the hidden paths and executes PROGRAM, if there is one.
// A path with readOnlyPrefix is made read-only instead.
const (
	readOnlyPrefix    = "ro:"
	launcherName      = "furrow-task-launcher"
	argumentSeparator = "--"
	launchFailureCode = 127
	// refusalCode is the exit status of a probe whose mount the kernel has refused.
	refusalCode = 126
)

// init takes over before main, which belongs to the user in a custom node binary. It runs on a locked thread.
func init() {
	if len(os.Args) == 0 || os.Args[0] != launcherName {
		return
	}
	index := slices.Index(os.Args, argumentSeparator)
	if err := runLauncher(os.Args[1:index], os.Args[index+1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		if isProbe := os.Args[index+1] == ""; isProbe && isRefusal(err) {
			os.Exit(refusalCode)
		}
		os.Exit(launchFailureCode)
	}
	syscall.Exit(0) // os.Exit(0) sleeps for a second under the race detector.
}

func startInNamespace(command *exec.Cmd, hiddenPaths []string, readOnlyPaths ...string) error {
	arguments := []string{launcherName}
	for _, path := range readOnlyPaths {
		arguments = append(arguments, readOnlyPrefix+path)
	}
	command.Args = slices.Concat(arguments, hiddenPaths, []string{argumentSeparator, command.Path}, command.Args)
	command.Path = "/proc/self/exe"
	attributes := cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
	attributes.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
	attributes.UidMappings, attributes.GidMappings = buildIdentityMapping(os.Geteuid()), buildIdentityMapping(os.Getegid())
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	command.SysProcAttr = attributes
	return command.Start()
}

// buildIdentityMapping maps ownID to itself. Root maps all usual ids, which keeps its access to the files of other users.
func buildIdentityMapping(ownID int) []syscall.SysProcIDMap {
	if os.Geteuid() == 0 {
		return []syscall.SysProcIDMap{{Size: UnmappedID}}
	}
	return []syscall.SysProcIDMap{{ContainerID: ownID, HostID: ownID, Size: 1}}
}

func runLauncher(hiddenPaths, arguments []string) error {
	for _, path := range hiddenPaths {
		if directory, isReadOnly := strings.CutPrefix(path, readOnlyPrefix); isReadOnly {
			if err := mountReadOnly(directory); err != nil {
				return fmt.Errorf("make %s read-only: %w", directory, err)
			}
		} else if err := mountOverPath(path, hasHiddenSibling(path, hiddenPaths)); err != nil {
			return fmt.Errorf("hide %s: %w", path, err)
		}
	}
	// The working directory may be on a covered mount, to which no file can be renamed by its absolute path.
	if directory, err := unix.Getwd(); err == nil {
		_ = os.Chdir(directory) // If the path is inaccessible, so are all absolute ones.
	}
	if err := dropMountCapability(); err != nil {
		return fmt.Errorf("drop CAP_SYS_ADMIN: %w", err)
	}
	if program := arguments[0]; program != "" {
		return fmt.Errorf("execute %s: %w", program, syscall.Exec(program, arguments[1:], os.Environ()))
	}
	return nil
}

// mountReadOnly also makes the parent of directory a mount point, which cannot be renamed.
func mountReadOnly(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return err
	}
	if err := unix.Mount(directory, directory, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	lockedFlags := uintptr(status.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC) // A user namespace may not clear them.
	if err := unix.Mount("", directory, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|lockedFlags, ""); err != nil {
		return err
	}
	return unix.Mount(filepath.Dir(directory), filepath.Dir(directory), "", unix.MS_BIND|unix.MS_REC, "")
}

// hasHiddenSibling reports whether another of hiddenPaths is in the directory of path. That is then the node's data directory.
func hasHiddenSibling(path string, hiddenPaths []string) bool {
	return slices.ContainsFunc(hiddenPaths, func(other string) bool { return other != path && filepath.Dir(other) == filepath.Dir(path) })
}

// mountOverPath makes path appear empty. Mounts do not propagate out of a less privileged namespace.
func mountOverPath(path string, isInDataDirectory bool) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return unix.Mount("tmpfs", path, "tmpfs", unix.MS_RDONLY, "")
	}
	// Linux detaches the mount over a file when another namespace replaces that file.
	if directory := filepath.Dir(path); directory != "/" && (isInDataDirectory || isReadOnlyDirectory(directory)) {
		if err := mountDirectoryCopy(directory, filepath.Base(path)); err != nil {
			return err
		}
	}
	return unix.Mount(os.DevNull, path, "", unix.MS_BIND, "")
}

// isReadOnlyDirectory reports whether this user may list directory, but not create files in it.
func isReadOnlyDirectory(directory string) bool {
	info, err := os.Stat(directory)
	return err == nil && unix.Access(directory, unix.R_OK) == nil && (info.Mode()&0o222 == 0 || unix.Access(directory, unix.W_OK) != nil)
}

// mountDirectoryCopy fixes the entries that directory has in this namespace. That of hiddenName is an empty file.
func mountDirectoryCopy(directory, hiddenName string) error {
	original, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer original.Close()
	entries, err := original.ReadDir(0)
	if err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=755"); err != nil {
		return err
	}
	for _, entry := range entries {
		source, target := fmt.Sprintf("/proc/self/fd/%d/%s", original.Fd(), entry.Name()), filepath.Join(directory, entry.Name())
		if entry.Name() == hiddenName {
			err = os.WriteFile(target, nil, 0o600)
		} else {
			err = bindEntry(source, target, entry.IsDir())
		}
		if err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return unix.Mount("", directory, "", unix.MS_REMOUNT|unix.MS_RDONLY, "")
}

// bindEntry creates target as a bind mount of source, or as a copy if source is a symbolic link.
func bindEntry(source, target string, isDirectory bool) error {
	link, err := os.Readlink(source)
	switch {
	case err == nil:
		return os.Symlink(link, target)
	case isDirectory:
		err = os.Mkdir(target, 0o700)
	default:
		err = os.WriteFile(target, nil, 0o600)
	}
	if err != nil {
		return err
	}
	return unix.Mount(source, target, "", unix.MS_BIND|unix.MS_REC, "")
}

func dropMountCapability() error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	sets[0].Permitted &^= 1 << unix.CAP_SYS_ADMIN
	sets[0].Inheritable = 0
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return err
	}
	return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // Otherwise root regains the capability with exec.
}
