package udpbatch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SocketAddress is the kernel's struct sockaddr_in or sockaddr_in6.
type SocketAddress [unix.SizeofSockaddrInet6]byte

// EncodeSocketAddress omits the zone of address. If mapsIPv4 is set, an IPv4 address becomes an IPv4-mapped IPv6 address.
func EncodeSocketAddress(address netip.AddrPort, mapsIPv4 bool) (encoded SocketAddress) {
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if mapsIPv4 || !address.Addr().Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = address.Addr().As16()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = address.Addr().As4()
	}
	return encoded
}

// Decode returns the unmapped address, without a zone.
func (a *SocketAddress) Decode() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[8:])).Unmap()
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[2:]))
}

// getInterfaceIndex returns sin6_scope_id, which is zero unless the address is link-local.
func (a *SocketAddress) getInterfaceIndex() int { return int(binary.NativeEndian.Uint32(a[24:])) }

func (a *SocketAddress) setInterfaceIndex(index int) {
	binary.NativeEndian.PutUint32(a[24:], uint32(index))
}

// MessageHeader is the kernel's struct mmsghdr.
type MessageHeader struct {
	unix.Msghdr
	Length uint32
}

// The system calls below do not block. They are raw, because an ordinary one wakes the runtime's monitor thread, which then
// polls. See journal/decisions/idle-cpu.md.

// ReceiveMessages returns how many of messages it has filled. That is fewer than all if the socket has become empty.
func ReceiveMessages(descriptor int, messages []MessageHeader) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor),
		uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 { // An unconnected socket without IP_RECVERR fails only with EAGAIN.
		return 0
	}
	return int(count)
}

// SendMessage fails with EAGAIN if the socket's buffer is full, where package net would wait.
func SendMessage(descriptor int, data, control []byte, address *SocketAddress) error {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT); errno != 0 {
		return errno
	}
	return nil
}

// DetachDescriptor closes conn, and returns a duplicate of its descriptor. The runtime's poller does not watch that one, so
// neither a received packet nor the completion of a sent one wakes a thread.
func DetachDescriptor(conn *net.UDPConn) (descriptor int, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := rawConn.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("duplicate the socket of %s: %w", conn.LocalAddr(), err)
	}
	_ = conn.Close() // It fails only if conn is closed, and then so has Control.
	return descriptor, nil
}
