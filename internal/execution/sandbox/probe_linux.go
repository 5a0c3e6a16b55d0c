package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

var namespaceProbe = &probe{runLauncher: runProbeLauncher}

// probe finds out whether the kernel allows the launcher, because AppArmor and seccomp can allow a namespace but forbid mounts in it.
type probe struct {
	runLauncher func() error
	// hasSucceeded caches only success, so that a change of the kernel's settings takes effect.
	hasSucceeded atomic.Bool
}

func runProbeLauncher() error {
	command := &exec.Cmd{}
	if err := startInNamespace(command, []string{"/proc"}); err != nil {
		return err
	}
	return command.Wait()
}

// checkSupport returns an error if the probe has failed for any cause but a refusal, such as a shortage of descriptors,
// memory or processes. Such a failure must not select a weaker mechanism.
func (p *probe) checkSupport() (isSupported bool, err error) {
	if p.hasSucceeded.Load() {
		return true, nil
	}
	switch err = p.runLauncher(); {
	case err == nil:
		p.hasSucceeded.Store(true)
		return true, nil
	case isRefusal(err):
		return false, nil
	}
	return false, fmt.Errorf("probe the kernel's support for task isolation: %w", err)
}

// isRefusal reports whether err means that the kernel lacks namespaces or mounts, or that a policy forbids them.
func isRefusal(err error) bool {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		status, _ := exit.Sys().(syscall.WaitStatus)
		return status.ExitStatus() == refusalCode || status.Signaled() && status.Signal() == syscall.SIGSYS // seccomp sends SIGSYS.
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	if errno == syscall.ENOSPC { // Either the namespaces of the user are exhausted, or it may have none.
		return hasZeroLimit("max_user_namespaces") || hasZeroLimit("max_mnt_namespaces")
	}
	return slices.Contains([]syscall.Errno{syscall.EPERM, syscall.EACCES, syscall.EINVAL, syscall.ENOSYS, syscall.ENODEV, syscall.EOPNOTSUPP, syscall.EROFS}, errno)
}

func hasZeroLimit(name string) bool {
	content, _ := os.ReadFile("/proc/sys/user/" + name) // An unreadable limit is no evidence of a refusal.
	return strings.TrimSpace(string(content)) == "0"
}
