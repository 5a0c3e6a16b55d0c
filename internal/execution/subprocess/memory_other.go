//go:build !linux

package subprocess

import (
	"os/exec"
	"strconv"
	"strings"
)

// measureResidentBytes measures a process without its descendants. A process that has exited counts as 0.
func measureResidentBytes(pid int, _ uint64) uint64 {
	output, _ := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(pid)).Output()
	kibibytes, _ := strconv.ParseUint(strings.TrimSpace(string(output)), 10, 64)
	return kibibytes << 10
}

func raiseOOMScore(int) {}
