//go:build !linux

package subprocess

import (
	"os/exec"
	"strconv"
	"strings"
)

// measureResidentBytes measures the only process that this system lists. A process that has exited counts as 0.
func measureResidentBytes(pids []int, _ uint64) uint64 {
	output, _ := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(pids[0])).Output()
	kibibytes, _ := strconv.ParseUint(strings.TrimSpace(string(output)), 10, 64)
	return kibibytes << 10
}

func raiseOOMScore(int) {}
