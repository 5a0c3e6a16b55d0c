package udpbatch

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsSegmentationError reports whether a write with the control messages control may have failed only because it
// requested segmentation, which some devices do not support.
func IsSegmentationError(err error, control []byte) bool {
	if !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EIO) {
		return false
	}
	messages, _ := unix.ParseSocketControlMessage(control) // Malformed messages request nothing.
	return slices.ContainsFunc(messages, func(message unix.SocketControlMessage) bool {
		return message.Header.Level == unix.IPPROTO_UDP && message.Header.Type == unix.UDP_SEGMENT
	})
}

// offloadSocket is read by the event loop itself. It uses generic segmentation and receive offload, with which a train of
// packets passes the kernel's network stack as one.
type offloadSocket struct {
	descriptor int
	zones      zoneCache
	// writeControl is nil if the kernel has no offload.
	writeControl []byte
	// unsegmentedWriteCount is how many more writes request no segmentation, after a device has refused it.
	unsegmentedWriteCount int
	// send is sendMessage, except in tests.
	send func(data, control []byte, destination netip.AddrPort) error
}

// segmentationRetryCount makes the failed calls negligible, and lets offload resume after a change of the route.
const segmentationRetryCount = 1000

func adaptUDP(conn *net.UDPConn) (Socket, error) {
	descriptor, err := DetachDescriptor(conn)
	if err != nil {
		return nil, err
	}
	// Package pathmtu needs a packet above the path's MTU to be lost. A socket supports only the options of its own families.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	s := &offloadSocket{descriptor: descriptor, zones: zoneCache{}}
	s.send = s.sendMessage
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1) == nil { // from Linux 5.0
		s.writeControl = make([]byte, unix.CmsgSpace(2))
		header := (*unix.Cmsghdr)(unsafe.Pointer(&s.writeControl[0]))
		header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		header.SetLen(unix.CmsgLen(2))
	}
	return s, nil
}

func (s *offloadSocket) Close() error { return os.NewSyscallError("close", unix.Close(s.descriptor)) }

func (s *offloadSocket) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	if len(data) > segmentBytes && s.unsegmentedWriteCount > 0 {
		s.unsegmentedWriteCount--
	} else if len(data) > segmentBytes && s.writeControl != nil {
		binary.NativeEndian.PutUint16(s.writeControl[unix.CmsgLen(0):], uint16(segmentBytes))
		switch err := s.send(data, s.writeControl, destination); {
		case errors.Is(err, unix.EIO): // The device has no checksum offload.
			s.unsegmentedWriteCount = segmentationRetryCount
		case errors.Is(err, unix.EINVAL), errors.Is(err, unix.EMSGSIZE): // From Linux 6.14, a segment above the MTU gives EMSGSIZE.
		default:
			return err
		}
	}
	var sizeError error
	for segment := range slices.Chunk(data, segmentBytes) {
		if err := s.send(segment, nil, destination); errors.Is(err, unix.EMSGSIZE) {
			sizeError = err // The last segment may be shorter.
		} else if err != nil {
			return err
		}
	}
	return sizeError
}

func (s *offloadSocket) sendMessage(data, control []byte, destination netip.AddrPort) error {
	address := EncodeSocketAddress(destination, false) // A dual-stack socket accepts both forms.
	zone := destination.Addr().Zone()
	if zone == "" {
		return SendMessage(s.descriptor, data, control, &address)
	}
	address.setInterfaceIndex(s.zones.findIndex(zone))
	err := SendMessage(s.descriptor, data, control, &address)
	if err != nil { // The interface may have been replaced.
		delete(s.zones, zone)
	}
	return err
}
