package radioquic

import (
	"net"

	"golang.org/x/sys/unix"
)

// allowFragmentation lets full-size packets cross a path with a smaller MTU, such as a VPN tunnel.
// Errors are ignored, because a socket supports only the options of its own address families.
func allowFragmentation(conn *net.UDPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_WANT)
		})
	}
}
