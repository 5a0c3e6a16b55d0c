package guard

import (
	"os"

	"golang.org/x/sys/unix"
)

// getExecutablePath names this program even after an upgrade has replaced its file.
func getExecutablePath() (string, error) { return "/proc/self/exe", nil }

func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}
