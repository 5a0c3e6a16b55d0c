package eventloop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a wakeupTimer that costs one wakeup. A timer of the runtime also wakes its monitor thread, and
// its poller twice, because that rounds timeouts down to milliseconds. See journal/decisions/idle-cpu.md.
type descriptorTimer struct {
	file       *os.File
	descriptor int
}

// newSystemTimer returns a runtimeTimer if the kernel refuses a timerfd.
func newSystemTimer(callback func()) wakeupTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeTimer(callback)
	}
	t := &descriptorTimer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}
	if t.file.SetDeadline(time.Time{}) != nil { // The poller has refused the file.
		t.close()
		return newRuntimeTimer(callback)
	}
	connection, _ := t.file.SyscallConn() // It fails only for a nil file.
	go func() {
		// Each expiry is a new edge for the poller, so the count need not be read. Read returns when the file is closed.
		_ = connection.Read(func(uintptr) (isDone bool) {
			callback()
			return false
		})
	}()
	return t
}

func (t *descriptorTimer) setDelay(delay time.Duration) {
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (t *descriptorTimer) close() { _ = t.file.Close() }
