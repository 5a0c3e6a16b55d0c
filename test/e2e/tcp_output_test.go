package e2e

import (
	"io"
	"net"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// openTCPSocketPair returns both ends of a loopback connection.
func openTCPSocketPair(t *testing.T) (reader, writer *os.File) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	convertToFile := func(connection net.Conn, err error) *os.File {
		require.NoError(t, err)
		defer connection.Close()
		file, err := connection.(*net.TCPConn).File()
		require.NoError(t, err)
		return file
	}
	writer = convertToFile(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	return convertToFile(listener.Accept()), writer
}

func TestUnreadResultsInATCPSocketAreNotAcknowledged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the receive queue of a TCP peer")
	}
	t.Parallel()
	const lineCount = 10
	c := startCluster(t, 3)
	reader, writer := openTCPSocketPair(t)
	// reader reads one byte and stays open until the exit, so no reset races with the acknowledgement.
	command := c.startConsumerWithReader("tcp", lineCount, reader, writer)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NotZero(t, c.waitForExitCode(command))
	c.requireResults("tcp", 1, lineCount)

	reader, writer = openTCPSocketPair(t)
	command = c.startConsumerWithReader("read", lineCount, reader, writer)
	_, expected := formatLines(1, lineCount)
	_, err := io.ReadFull(reader, make([]byte, len(expected)-1))
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.Zero(t, c.waitForExitCode(command))
	require.Empty(t, c.runCommand("", "consume", "read", "--consumer", "test"))
}
