package radio

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/network/udpbatch"
)

const receiveBatchSize = 8

// ListenPacket opens a UDP socket whose traffic crosses the radio. It suits a process with one radio.
//
// The socket is not registered with the Go runtime, so an arriving packet wakes no thread. The radio reads the socket
// in batches whenever its timer expires, and takes each packet's arrival time from the kernel.
func (r *Radio) ListenPacket(address string) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	socket, err := newPolledSocket(conn.(*net.UDPConn))
	if err := errors.Join(err, conn.Close()); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	if err := r.startSystemTimer(); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return r.addPort(socket, socket.poll), nil
}

// startSystemTimer runs the radio by a timerfd until the process ends, so that a packet wakes one thread, as on a real socket.
func (r *Radio) startSystemTimer() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.inbound.setSystemTimer != nil {
		return nil
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	connection, _ := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn()
	go connection.Read(func(uintptr) bool {
		r.handleTimer()
		return false
	})
	r.inbound.wakeTime, r.inbound.setSystemTimer = never, func(delay time.Duration) {
		_ = unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, delay)))}, nil)
	}
	return nil
}

// polledSocket is a non-blocking UDP socket. It uses raw system calls, which do not wake the runtime's monitor thread.
type polledSocket struct {
	localAddress net.Addr
	isIPv6       bool

	// closeMutex keeps writes from using a closed descriptor. The radio stops polling before it closes the socket.
	closeMutex sync.RWMutex
	descriptor int

	messages                 [receiveBatchSize]messageHeader
	slots                    [receiveBatchSize]receiveSlot
	nextIndex, receivedCount int
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// receiveSlot is the memory that one messageHeader points to.
type receiveSlot struct {
	source  udpbatch.SocketAddress
	control struct {
		unix.Cmsghdr
		timestamp unix.Timespec
	}
	buffer [datagramBytes]byte
}

// newPolledSocket duplicates the descriptor of conn.
func newPolledSocket(conn *net.UDPConn) (*polledSocket, error) {
	rawConn, err := conn.SyscallConn()
	if err = errors.Join(err, conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)); err != nil {
		return nil, err
	}
	socket := &polledSocket{localAddress: conn.LocalAddr(), isIPv6: udpbatch.ConvertAddress(conn.LocalAddr()).Addr().Is6()}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		if err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err == nil {
			socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	for index := range socket.slots {
		socket.resetSlot(index)
	}
	return socket, errors.Join(controlErr, err)
}

func (s *polledSocket) resetSlot(index int) {
	slot, message := &s.slots[index], &s.messages[index]
	if message.Iov == nil {
		message.Iov, message.Iovlen = &unix.Iovec{Base: &slot.buffer[0], Len: datagramBytes}, 1
	}
	message.Name, message.Namelen = &slot.source[0], uint32(len(slot.source))
	message.Control = (*byte)(unsafe.Pointer(&slot.control))
	message.SetControllen(int(unsafe.Sizeof(slot.control)))
}

func (s *polledSocket) poll() (udpbatch.Packet, time.Time) {
	if s.nextIndex == s.receivedCount && !s.receiveBatch() {
		return udpbatch.Packet{}, time.Time{}
	}
	slot := &s.slots[s.nextIndex]
	received := udpbatch.Packet{Data: slot.buffer[:s.messages[s.nextIndex].length], Source: slot.source.Decode()}
	s.resetSlot(s.nextIndex)
	s.nextIndex++
	return received, time.Unix(slot.control.timestamp.Unix())
}

// receiveBatch reports whether it read any packets. After a partial batch, which emptied the socket, it returns false
// once without a system call.
func (s *polledSocket) receiveBatch() bool {
	wasPartial := s.receivedCount > 0 && s.receivedCount < receiveBatchSize
	s.nextIndex, s.receivedCount = 0, 0
	if wasPartial {
		return false
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&s.messages[0])), receiveBatchSize, unix.MSG_DONTWAIT, 0, 0)
	if errno == 0 {
		s.receivedCount = int(count)
	}
	return s.receivedCount > 0
}

func (s *polledSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	destination := udpbatch.EncodeSocketAddress(udpbatch.ConvertAddress(address), s.isIPv6)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(&data[0])),
		uintptr(len(data)), unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&destination)), uintptr(len(destination)))
	if errno != 0 && errno != unix.EAGAIN { // A full send buffer loses the packet.
		return 0, os.NewSyscallError("sendto", errno)
	}
	return len(data), nil
}

func (s *polledSocket) LocalAddr() net.Addr { return s.localAddress }

func (s *polledSocket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	descriptor := s.descriptor
	s.descriptor = -1
	return unix.Close(descriptor)
}
