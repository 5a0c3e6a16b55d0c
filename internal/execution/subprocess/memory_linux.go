package subprocess

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// measureResidentBytes sums a process and its descendants. If that exceeds limitBytes, it counts shared pages once,
// which takes a walk of their page tables.
func measureResidentBytes(pid int, limitBytes uint64) uint64 {
	if totalBytes := sumProcessTree(pid, readResidentBytes); totalBytes <= limitBytes {
		return totalBytes
	}
	return sumProcessTree(pid, readProportionalBytes)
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

func sumProcessTree(pid int, readBytes func(pid int) uint64) uint64 {
	totalBytes := readBytes(pid)
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(children)) {
			if child, err := strconv.Atoi(field); err == nil {
				totalBytes += sumProcessTree(child, readBytes)
			}
		}
	}
	return totalBytes
}

// raiseOOMScore makes the kernel kill the task before the node when the machine runs out of memory.
func raiseOOMScore(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0) // /proc may be read-only.
}
