package subprocess

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// measureResidentBytes sums a process and its descendants. A process that has exited counts as 0.
func measureResidentBytes(pid int) uint64 {
	var virtualPages, residentPages uint64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &virtualPages, &residentPages)
	totalBytes := residentPages * uint64(os.Getpagesize())

	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(children)) {
			if child, err := strconv.Atoi(field); err == nil {
				totalBytes += measureResidentBytes(child)
			}
		}
	}
	return totalBytes
}

// raiseOOMScore makes the kernel kill the task before the node when the machine runs out of memory.
func raiseOOMScore(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0) // /proc may be read-only.
}
