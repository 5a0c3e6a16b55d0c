//go:build !linux

package udpbatch

import "net"

func adaptUDP(conn *net.UDPConn) Socket { return &plainSocket{conn: conn} }

// AllowFragmentation has no effect on this system.
func AllowFragmentation(*net.UDPConn) {}
