package cli

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// inspectPipe returns the zero value unless rawOutput is a pipe or a socket.
func (p *resultPrinter) inspectPipe() (state pipeState) {
	file, isFile := p.rawOutput.(*os.File)
	if !isFile {
		return state
	}
	switch info, err := file.Stat(); {
	case err != nil:
	case info.Mode()&os.ModeNamedPipe != 0:
		// In this order, unreadBytes is final whenever isClosed is true.
		state.isPipe, state.isClosed = true, pollEvents(file, 0)&unix.POLLERR != 0
		unreadBytes, _ := unix.IoctlGetUint32(int(file.Fd()), unix.TIOCINQ)
		state.unreadBytes = int64(unreadBytes)
	case info.Mode()&os.ModeSocket != 0:
		state.isPipe = true
		// This is an upper bound. A reader that closes discards its unread bytes, after it has set the error.
		unreadBytes, _ := unix.IoctlGetUint32(int(file.Fd()), unix.SIOCOUTQ)
		// TCP moves bytes from that queue to the peer's, so this order misses none. A peer is gone before its reset arrives.
		receivedBytes, isPeerFound := queryLocalTCPPeer(int(file.Fd()))
		if isPeerFound {
			p.hasLocalPeer.Store(true)
		}
		events := pollEvents(file, 0)
		state.hasHungUp = events&unix.POLLHUP != 0
		state.isClosed = events&unix.POLLERR != 0 || !isPeerFound && p.hasLocalPeer.Load()
		if state.unreadBytes = int64(unreadBytes) + int64(receivedBytes); state.isClosed {
			state.unreadBytes = math.MaxInt64
		}
	}
	return state
}
