//go:build !linux

package radioquic

import "net"

// allowFragmentation has no effect on this system, where every path needs an MTU of 1,500 bytes.
func allowFragmentation(*net.UDPConn) {}
