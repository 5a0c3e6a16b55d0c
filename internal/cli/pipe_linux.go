package cli

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// inspectPipe returns the zero value unless output is a pipe.
func inspectPipe(output io.Writer) (state pipeState) {
	file, isFile := output.(*os.File)
	if !isFile {
		return state
	}
	if info, err := file.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return state
	}
	// In this order, unreadBytes is final whenever isClosed is true.
	events := []unix.PollFd{{Fd: int32(file.Fd())}}
	for {
		if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
			break
		}
	}
	unreadBytes, _ := unix.IoctlGetUint32(int(file.Fd()), unix.TIOCINQ)
	return pipeState{unreadBytes: int64(unreadBytes), isClosed: events[0].Revents&unix.POLLERR != 0}
}
