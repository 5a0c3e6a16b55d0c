//go:build !linux

package nodeproc

import (
	"errors"
	"os/exec"
	"syscall"
)

// startChild ignores ReducesWakeups. When the parent ends, a running child sees the end of its standard input, and a
// paused one receives SIGHUP because its process group is orphaned.
func startChild(child *exec.Cmd, _ Options) error {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return child.Start()
}

// readRSS returns the largest resident size of this process as both values. macOS reports it in bytes.
func readRSS() (rssBytes, peakBytes int64) {
	peakBytes = readResourceUsage().Maxrss
	return peakBytes, peakBytes
}

func openCPUClock(int) (cpuClock, error) {
	return nil, errors.New("the action limit_cpu requires Linux")
}
