package cli

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

var errNetworkOutput = errors.New("standard output is a network socket, whose unread results macOS does not report; " +
	"the next run repeats them, so use a pipe, a Unix socket or a file")

// inspectPipe returns the zero value unless rawOutput is a pipe or a socket.
func (p *resultPrinter) inspectPipe() (state pipeState) {
	file, isFile := p.rawOutput.(*os.File)
	var status unix.Stat_t
	if !isFile || unix.Fstat(int(file.Fd()), &status) != nil {
		return state
	}
	descriptor := int(file.Fd())
	switch kind := status.Mode & unix.S_IFMT; {
	case kind == unix.S_IFIFO && status.Dev != 0:
		// A named pipe keeps its unread bytes after the reader has closed, which only a write shows.
		_, err := unix.Write(descriptor, nil)
		state.isPipe, state.isClosed = true, errors.Is(err, unix.EPIPE)
		state.unreadBytes, state.err = countNamedPipeBytes(descriptor)
		return state
	case kind == unix.S_IFIFO:
		state.unreadBytes = status.Size
	case kind == unix.S_IFSOCK:
		state.unreadBytes, state.err = countSocketBytes(descriptor, int64(status.Blksize))
	default:
		return state
	}
	// A reader that closes resets the count, so this check must follow it. XNU reports POLLHUP only to a poll for an event.
	state.isPipe, state.isClosed = true, pollEvents(file, unix.POLLOUT)&unix.POLLHUP != 0
	if state.isClosed {
		state.unreadBytes = math.MaxInt64
	}
	return state
}

// countSocketBytes uses that the send buffer of a Unix socket shrinks by the unread bytes of its peer, and that blockBytes includes them.
func countSocketBytes(descriptor int, blockBytes int64) (int64, error) {
	address, err := unix.Getsockname(descriptor)
	switch address.(type) {
	case *unix.SockaddrInet4, *unix.SockaddrInet6:
		return 0, errNetworkOutput
	}
	bufferBytes, optionError := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF)
	return max(0, blockBytes-int64(bufferBytes)), errors.Join(err, optionError)
}

// countNamedPipeBytes uses that EVFILT_READ also works on the write end.
func countNamedPipeBytes(descriptor int) (int64, error) {
	queue, err := unix.Kqueue()
	if err != nil {
		return 0, os.NewSyscallError("kqueue", err)
	}
	defer unix.Close(queue)
	changes, events := make([]unix.Kevent_t, 1), make([]unix.Kevent_t, 1)
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, unix.EV_ADD)
	if _, err = unix.Kevent(queue, changes, events, &unix.Timespec{}); err == nil && events[0].Flags&unix.EV_ERROR != 0 {
		err = unix.Errno(events[0].Data)
	}
	return events[0].Data, os.NewSyscallError("kevent", err)
}
