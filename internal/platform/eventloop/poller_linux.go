package eventloop

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollPoller has an epoll instance for a timerfd and all watched descriptors, and waits for that instance in the poller
// of the Go runtime. So an event wakes one thread, which continues with the loop's goroutine.
//
// Its system calls are raw. An ordinary one, like a timer of the runtime, also wakes the runtime's monitor thread. See
// journal/decisions/reactor.md.
type epollPoller struct {
	file                             *os.File
	epollDescriptor, timerDescriptor int
	handlers                         map[int32]func()
	events                           [16]unix.EpollEvent
}

func openSystemPoller() (poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(epollDescriptor, true) // The runtime polls only such files.
	p := &epollPoller{file: os.NewFile(uintptr(epollDescriptor), "epoll"), epollDescriptor: epollDescriptor, handlers: map[int32]func(){}}
	var timerErr error
	p.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err = errors.Join(err, timerErr, p.file.SetReadDeadline(time.Time{})); err == nil {
		err = p.watchDescriptor(p.timerDescriptor, func() {})
	}
	if err != nil {
		_ = p.close()
		return nil, fmt.Errorf("create the descriptors of the event loop: %w", err)
	}
	return p, nil
}

func (p *epollPoller) run(work func() bool) {
	connection, _ := p.file.SyscallConn() // It fails only for a nil file.
	// Read waits for an edge whenever work reports false, and returns early after a call of wake.
	for errors.Is(connection.Read(func(uintptr) bool { return work() }), os.ErrDeadlineExceeded) {
		_ = p.file.SetReadDeadline(time.Time{})
	}
}

// wake makes the waiting goroutine runnable without a system call. It fails only after close.
func (p *epollPoller) wake() { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }

func (p *epollPoller) setTimer(delay time.Duration) {
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(p.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (p *epollPoller) watchDescriptor(descriptor int, onReadable func()) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)}
	p.handlers[event.Fd] = onReadable
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *epollPoller) handleDescriptors() {
	for count := uintptr(len(p.events)); count == uintptr(len(p.events)); {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), count, 0, 0, 0)
		if errno != 0 { // Without a timeout, no signal interrupts the call.
			panic(os.NewSyscallError("epoll_pwait", errno))
		}
		for index := range count {
			p.handlers[p.events[index].Fd]()
		}
	}
}

func (p *epollPoller) close() error {
	return errors.Join(os.NewSyscallError("close", unix.Close(p.timerDescriptor)), p.file.Close())
}
