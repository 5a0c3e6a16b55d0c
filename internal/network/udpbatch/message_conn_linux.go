package udpbatch

import (
	"cmp"
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// maxBatchLength messages are read with one system call.
const maxBatchLength = 8

// MessageConn has the calls with which QUIC reads and writes a socket. They wait in the runtime's poller like those of package
// net, but do not wake the runtime's monitor thread. It supports one reader at a time.
type MessageConn struct {
	conn    *net.UDPConn
	rawConn syscall.RawConn

	// These belong to the reader.
	zones   zoneCache
	headers [maxBatchLength]MessageHeader
	vectors [maxBatchLength]unix.Iovec
	sources [maxBatchLength]SocketAddress
}

// NewMessageConn does not take ownership of conn.
func NewMessageConn(conn *net.UDPConn) *MessageConn {
	rawConn, _ := conn.SyscallConn() // It fails only for a nil conn.
	return &MessageConn{conn: conn, rawConn: rawConn, zones: zoneCache{}}
}

// ReadBatch waits for at least one packet. It fills the first buffer of each message, and its OOB.
func (c *MessageConn) ReadBatch(messages []ipv4.Message) (count int, err error) {
	headers := c.headers[:min(len(messages), maxBatchLength)]
	for index := range headers {
		header, buffer, control := &headers[index], messages[index].Buffers[0], messages[index].OOB
		c.sources[index], c.vectors[index].Base = SocketAddress{}, unsafe.SliceData(buffer)
		c.vectors[index].SetLen(len(buffer))
		header.Msghdr = unix.Msghdr{
			Name: &c.sources[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &c.vectors[index], Iovlen: 1, Control: unsafe.SliceData(control),
		}
		header.SetControllen(len(control))
	}
	err = c.rawConn.Read(func(descriptor uintptr) (isDone bool) {
		count = ReceiveMessages(int(descriptor), headers)
		return count > 0
	})
	for index, header := range headers[:count] {
		message := &messages[index]
		message.N, message.NN, message.Flags = int(header.Length), int(header.Controllen), int(header.Flags)
		message.Addr = net.UDPAddrFromAddrPort(c.zones.decodeAddress(&c.sources[index]))
	}
	return count, err
}

// WriteMessage waits while the socket's buffer is full.
func (c *MessageConn) WriteMessage(data, control []byte, destination *net.UDPAddr) (err error) {
	if destination.Zone != "" { // zones belongs to the reader.
		_, _, err = c.conn.WriteMsgUDP(data, control, destination)
		return err
	}
	address := EncodeSocketAddress(ConvertAddress(destination), false)
	waitErr := c.rawConn.Write(func(descriptor uintptr) (isDone bool) {
		err = SendMessage(int(descriptor), data, control, &address)
		return !errors.Is(err, unix.EAGAIN)
	})
	return cmp.Or(waitErr, err)
}
