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
	// openTime is a deadline that has passed.
	openTime time.Time
	watches  []watch
	isMasked bool
	events   [16]unix.EpollEvent
}

type watch struct {
	descriptor int
	onReadable func()
}

// timerIndex takes the place of an index of epollPoller.watches.
const timerIndex = -1

func openSystemPoller() (poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(epollDescriptor, true) // The runtime polls only such files.
	p := &epollPoller{file: os.NewFile(uintptr(epollDescriptor), "epoll"), epollDescriptor: epollDescriptor, openTime: time.Now()}
	var timerErr error
	p.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err = errors.Join(err, timerErr, p.file.SetReadDeadline(time.Time{})); err == nil {
		err = p.controlDescriptor(unix.EPOLL_CTL_ADD, p.timerDescriptor, timerIndex, true)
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
func (p *epollPoller) wake() { _ = p.file.SetReadDeadline(p.openTime) }

func (p *epollPoller) setTimer(delay time.Duration) {
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(p.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (p *epollPoller) watchDescriptor(descriptor int, onReadable func()) error {
	if err := p.controlDescriptor(unix.EPOLL_CTL_ADD, descriptor, len(p.watches), !p.isMasked); err != nil {
		return err
	}
	p.watches = append(p.watches, watch{descriptor, onReadable})
	return nil
}

func (p *epollPoller) controlDescriptor(operation, descriptor, index int, isEnabled bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLET, Fd: int32(index)}
	if isEnabled {
		event.Events |= unix.EPOLLIN
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, operation, descriptor, &event))
}

func (p *epollPoller) setMasked(isMasked bool) {
	p.isMasked = isMasked
	for index, w := range p.watches {
		_ = p.controlDescriptor(unix.EPOLL_CTL_MOD, w.descriptor, index, !isMasked) // It fails only for a closed descriptor.
	}
}

func (p *epollPoller) handleDescriptors() {
	if p.isMasked {
		for _, w := range p.watches {
			w.onReadable()
		}
		return
	}
	for count := uintptr(len(p.events)); count == uintptr(len(p.events)); {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), count, 0, 0, 0)
		if errno != 0 { // Without a timeout, no signal interrupts the call.
			panic(os.NewSyscallError("epoll_pwait", errno))
		}
		for index := range count {
			if watchIndex := p.events[index].Fd; watchIndex != timerIndex {
				p.watches[watchIndex].onReadable()
			}
		}
	}
}

func (p *epollPoller) close() error {
	return errors.Join(os.NewSyscallError("close", unix.Close(p.timerDescriptor)), p.file.Close())
}
