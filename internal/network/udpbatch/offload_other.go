//go:build !linux

package udpbatch

import "net"

func adaptUDP(conn *net.UDPConn) (Socket, error) { return &plainSocket{PacketConn: conn}, nil }

// IsSegmentationError reports false, because this system has no segmentation offload.
func IsSegmentationError(error, []byte) bool { return false }
