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
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, errors.Join(err, conn.Close()))
	}
	return &loopPort{port: r.addPort(socket, socket.poll)}, nil
}

// loopPort lets the event loop that reads it run the radio, by a timerfd. A packet then wakes the loop once, as it does on a
// real socket. A timer of the runtime would also wake the runtime's monitor thread.
type loopPort struct {
	*port
	timer *os.File
}

func (p *loopPort) StartReading(loop udpbatch.Loop, handle func([]udpbatch.Packet)) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	p.timer = os.NewFile(uintptr(descriptor), "timerfd")
	if err := loop.WatchDescriptor(descriptor, p.radio.handleTimer); err != nil {
		return err
	}
	p.radio.replaceTimer(func(delay time.Duration) {
		// It fails only for invalid arguments.
		_ = unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, delay)))}, nil)
	})
	return p.port.StartReading(loop, handle)
}

func (p *loopPort) Close() (err error) {
	if p.timer != nil {
		p.radio.replaceTimer(nil)
		err = p.timer.Close()
	}
	return errors.Join(err, p.port.Close())
}

// polledSocket is a non-blocking UDP socket. It uses raw system calls, which do not wake the runtime's monitor thread.
type polledSocket struct {
	localAddress net.Addr
	isIPv6       bool

	// closeMutex keeps writes from using a closed descriptor. The radio stops polling before it closes the socket.
	closeMutex sync.RWMutex
	descriptor int

	messages                 [receiveBatchSize]udpbatch.MessageHeader
	slots                    [receiveBatchSize]receiveSlot
	nextIndex, receivedCount int
}

// receiveSlot is the memory that one udpbatch.MessageHeader points to.
type receiveSlot struct {
	source  udpbatch.SocketAddress
	control struct {
		unix.Cmsghdr
		timestamp unix.Timespec
	}
	buffer [datagramBytes]byte
}

// newPolledSocket takes over the descriptor of conn.
func newPolledSocket(conn *net.UDPConn) (socket *polledSocket, err error) {
	if err = errors.Join(conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)); err != nil {
		return nil, err
	}
	socket = &polledSocket{localAddress: conn.LocalAddr(), isIPv6: udpbatch.ConvertAddress(conn.LocalAddr()).Addr().Is6()}
	if socket.descriptor, err = udpbatch.DetachDescriptor(conn); err != nil {
		return nil, err
	}
	if err = unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	for index := range socket.slots {
		socket.resetSlot(index)
	}
	return socket, nil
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
	received := udpbatch.Packet{Data: slot.buffer[:s.messages[s.nextIndex].Length], Source: slot.source.Decode()}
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
	s.receivedCount = udpbatch.ReceiveMessages(s.descriptor, s.messages[:])
	return s.receivedCount > 0
}

func (s *polledSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	destination := udpbatch.EncodeSocketAddress(udpbatch.ConvertAddress(address), s.isIPv6)
	// A full send buffer loses the packet.
	if err := udpbatch.SendMessage(s.descriptor, data, nil, &destination); err != nil && !errors.Is(err, unix.EAGAIN) {
		return 0, os.NewSyscallError("sendmsg", err)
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
