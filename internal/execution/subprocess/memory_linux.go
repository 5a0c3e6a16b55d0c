package subprocess

import (
	"fmt"
	"os"
	"strings"
)

// measureResidentBytes sums the processes of pids. If that exceeds limitBytes, it counts shared pages once,
// which takes a walk of their page tables.
func measureResidentBytes(pids []int, limitBytes uint64) uint64 {
	if totalBytes := sumProcesses(pids, readResidentBytes); totalBytes <= limitBytes {
		return totalBytes
	}
	return sumProcesses(pids, readProportionalBytes)
}

// readResidentBytes returns 0 for a process that has exited.
func readResidentBytes(pid int) uint64 {
	var virtualPages, residentPages uint64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &virtualPages, &residentPages)
	return residentPages * uint64(os.Getpagesize())
}

// readProportionalBytes returns the PSS, or the RSS of a process that hides its mappings.
func readProportionalBytes(pid int) uint64 {
	rollup, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	_, value, _ := strings.Cut(string(rollup), "\nPss:")
	var kibibytes uint64
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return readResidentBytes(pid)
	}
	return kibibytes << 10
}

func sumProcesses(pids []int, readBytes func(pid int) uint64) (totalBytes uint64) {
	for _, pid := range pids {
		totalBytes += readBytes(pid)
	}
	return totalBytes
}

// raiseOOMScore makes the kernel kill the task before the node when the machine runs out of memory.
func raiseOOMScore(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0) // /proc may be read-only.
}
