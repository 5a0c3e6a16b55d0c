package udpbatch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// forbidFragmentation makes a packet that exceeds the path's MTU a lost packet, which package pathmtu depends on.
func forbidFragmentation(conn *net.UDPConn) {
	// A socket supports only the options of its own address families.
	_ = setOption(conn, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = setOption(conn, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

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

func setOption(conn *net.UDPConn, level, option, value int) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlErr, err)
}

// offloadSocket uses generic segmentation and receive offload, with which a train of packets passes the kernel's
// network stack as one.
type offloadSocket struct {
	conn    *net.UDPConn
	rawConn syscall.RawConn

	readBuffer                [64 << 10]byte
	readControl, writeControl []byte
	packets                   []Packet
	// zones caches the names of interfaces by index, for the reader.
	zones map[int]string
	// unsegmentedWriteCount is how many more writes request no segmentation, after a device has refused it.
	unsegmentedWriteCount int
	// send is sendMessage, except in tests.
	send func(data, control []byte, destination netip.AddrPort) error
}

// segmentationRetryCount makes the failed calls negligible, and lets offload resume after a change of the route.
const segmentationRetryCount = 1000

func adaptUDP(conn *net.UDPConn) Socket {
	forbidFragmentation(conn)
	rawConn, err := conn.SyscallConn()
	if err != nil || setOption(conn, unix.IPPROTO_UDP, unix.UDP_GRO, 1) != nil { // before Linux 5.0
		return &plainSocket{conn: conn}
	}
	s := &offloadSocket{
		conn:         conn,
		rawConn:      rawConn,
		zones:        map[int]string{},
		readControl:  make([]byte, unix.CmsgSpace(4)),
		writeControl: make([]byte, unix.CmsgSpace(2)),
	}
	s.send = s.sendMessage
	header := (*unix.Cmsghdr)(unsafe.Pointer(&s.writeControl[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	return s
}

func (s *offloadSocket) ReadPackets() ([]Packet, error) {
	for s.packets = s.packets[:0]; len(s.packets) == 0; {
		length, controlLength, source, err := s.receiveMessage()
		if err != nil {
			return nil, err
		}
		segmentBytes := length
		if controlLength >= unix.CmsgLen(4) { // UDP_GRO is the only control message that the socket has enabled.
			segmentBytes = int(binary.NativeEndian.Uint32(s.readControl[unix.CmsgLen(0):]))
		}
		for segment := range slices.Chunk(s.readBuffer[:length], max(1, segmentBytes)) {
			s.packets = append(s.packets, Packet{segment, source})
		}
	}
	return s.packets, nil
}

// receiveMessage waits for a train of packets, and reads it into readBuffer and readControl.
func (s *offloadSocket) receiveMessage() (length, controlLength int, source netip.AddrPort, err error) {
	waitErr := s.rawConn.Read(func(descriptor uintptr) (isDone bool) {
		var address SocketAddress
		length, controlLength, err = transferMessage(unix.SYS_RECVMSG, descriptor, s.readBuffer[:], s.readControl, &address)
		source = address.Decode()
		if index := address.getInterfaceIndex(); index != 0 {
			source = netip.AddrPortFrom(source.Addr().WithZone(s.getZone(index)), source.Port())
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return length, controlLength, source, cmp.Or(waitErr, err)
}

// getZone returns the name of an interface, or "" if it has been removed.
func (s *offloadSocket) getZone(interfaceIndex int) string {
	if s.zones[interfaceIndex] == "" {
		if device, err := net.InterfaceByIndex(interfaceIndex); err == nil {
			s.zones[interfaceIndex] = device.Name
		}
	}
	return s.zones[interfaceIndex]
}

func (s *offloadSocket) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	if destination.Addr().Zone() != "" { // Only package net caches the indexes of interfaces.
		return writeEachSegment(s.conn, data, segmentBytes, destination)
	}
	if len(data) > segmentBytes && s.unsegmentedWriteCount > 0 {
		s.unsegmentedWriteCount--
	} else if len(data) > segmentBytes {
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

// sendMessage fails if the socket's buffer is full, where package net would wait.
func (s *offloadSocket) sendMessage(data, control []byte, destination netip.AddrPort) (err error) {
	controlErr := s.rawConn.Control(func(descriptor uintptr) {
		address := EncodeSocketAddress(destination, false) // A dual-stack socket accepts both forms.
		_, _, err = transferMessage(unix.SYS_SENDMSG, descriptor, data, control, &address)
	})
	return errors.Join(controlErr, err)
}
