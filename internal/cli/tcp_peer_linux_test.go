package cli

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadBytesOfALocalTCPPeerAreCounted(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "[::1]"} {
		for _, finalUnreadBytes := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s closes with %d unread bytes", host, finalUnreadBytes), func(t *testing.T) {
				listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", host+":0")
				if err != nil && host == "[::1]" {
					t.Skipf("needs IPv6: %v", err)
				}
				require.NoError(t, err)
				defer listener.Close()
				writer, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
				require.NoError(t, err)
				defer writer.Close()
				reader, err := listener.Accept()
				require.NoError(t, err)
				defer reader.Close()
				file, err := writer.(*net.TCPConn).File()
				require.NoError(t, err)
				defer file.Close()
				printer := &resultPrinter{rawOutput: file}
				waitForState := func(expected pipeState) {
					t.Helper()
					require.Eventually(t, func() bool { return printer.inspectPipe() == expected }, time.Minute, time.Millisecond, "expected %+v", expected)
				}

				_, err = writer.Write(make([]byte, 100))
				require.NoError(t, err)
				_, err = io.ReadFull(reader, make([]byte, 30))
				require.NoError(t, err)
				waitForState(pipeState{isPipe: true, unreadBytes: 70})
				_, err = io.ReadFull(reader, make([]byte, 70-finalUnreadBytes))
				require.NoError(t, err)
				require.NoError(t, reader.Close())
				if finalUnreadBytes == 0 {
					waitForState(pipeState{isPipe: true})
					return
				}
				_, err = writer.Read(make([]byte, 1)) // It clears the error, so only the peer's absence shows the reset.
				require.Error(t, err)
				require.True(t, printer.inspectPipe().isClosed)
			})
		}
	}
}

func TestListenerIsNoTCPPeer(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// The UDP socket has the listener's address as its peer, but no TCP connection.
	connection, err := new(net.Dialer).DialContext(t.Context(), "udp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	file, err := connection.(*net.UDPConn).File()
	require.NoError(t, err)
	defer file.Close()
	_, isFound := queryLocalTCPPeer(int(file.Fd()))
	require.False(t, isFound)
}
