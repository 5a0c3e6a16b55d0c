package udpbatch

import (
	"encoding/binary"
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

// transferMessage makes the system call SYS_SENDMSG or SYS_RECVMSG, without blocking. The call is raw, because an
// ordinary one wakes the runtime's monitor thread, which then polls. See journal/decisions/idle-cpu.md.
func transferMessage(call, descriptor uintptr, data, control []byte, address *SocketAddress) (length, controlLength int, err error) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	result, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(result), int(header.Controllen), nil
}
