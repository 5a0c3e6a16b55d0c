package cli

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// pollEvents returns those of requested that file has now, and its errors and hangups.
func pollEvents(file *os.File, requested int16) int16 {
	events := []unix.PollFd{{Fd: int32(file.Fd()), Events: requested}}
	for {
		if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
			return events[0].Revents
		}
	}
}
