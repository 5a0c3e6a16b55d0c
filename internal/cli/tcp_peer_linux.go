package cli

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// inetDiagID is inet_diag_sockid of linux/inet_diag.h. Its ports and addresses have the network's byte order.
type inetDiagID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	InterfaceIndex              uint32
	Cookie                      uint64
}

// inetDiagRequest is a netlink message with an inet_diag_req_v2.
type inetDiagRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               inetDiagID
}

// inetDiagResponse is the start of a netlink message with an inet_diag_msg.
type inetDiagResponse struct {
	Header            unix.NlMsghdr
	_                 [4]byte
	ID                inetDiagID
	_                 uint32
	ReceiveQueueBytes uint32
}

// queryLocalTCPPeer returns the bytes that the TCP peer of socket has received and not read. isFound is false unless that
// peer is in the network namespace of this process.
func queryLocalTCPPeer(socket int) (unreadBytes uint32, isFound bool) {
	request, isConnected := newPeerRequest(socket)
	if !isConnected {
		return 0, false
	}
	netlink, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer func() { _ = unix.Close(netlink) }()
	message, _ := binary.Append(nil, binary.NativeEndian, request) // The type has a fixed size.
	if _, err := unix.Write(netlink, message); err != nil {
		return 0, false
	}
	// The kernel queues its response during the write, and truncates it to the buffer.
	var response inetDiagResponse
	message = make([]byte, binary.Size(response))
	count, err := unix.Read(netlink, message)
	if err == nil {
		_, err = binary.Decode(message[:count], binary.NativeEndian, &response)
	}
	// Without such a connection, the response is an error or describes a listener, which has no remote port.
	if err != nil || response.Header.Type != unix.SOCK_DIAG_BY_FAMILY || response.ID.RemotePort != request.ID.RemotePort {
		return 0, false
	}
	return response.ReceiveQueueBytes, true
}

// newPeerRequest returns the query for the connection whose local address is the remote address of socket, and conversely.
func newPeerRequest(socket int) (request inetDiagRequest, isConnected bool) {
	const anyCookie = 1<<64 - 1
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	request.Protocol, request.ID.Cookie = unix.IPPROTO_TCP, anyCookie
	setEndpoint := func(getAddress func(int) (unix.Sockaddr, error), port *[2]byte, ip *[16]byte) bool {
		address, _ := getAddress(socket) // It is nil after an error.
		switch address := address.(type) {
		case *unix.SockaddrInet4:
			request.Family = unix.AF_INET
			copy(ip[:], address.Addr[:])
			binary.BigEndian.PutUint16(port[:], uint16(address.Port))
		case *unix.SockaddrInet6:
			request.Family, *ip, request.ID.InterfaceIndex = unix.AF_INET6, address.Addr, address.ZoneId
			binary.BigEndian.PutUint16(port[:], uint16(address.Port))
		default:
			return false
		}
		return true
	}
	isConnected = setEndpoint(unix.Getsockname, &request.ID.RemotePort, &request.ID.RemoteAddress) &&
		setEndpoint(unix.Getpeername, &request.ID.LocalPort, &request.ID.LocalAddress)
	return request, isConnected
}
