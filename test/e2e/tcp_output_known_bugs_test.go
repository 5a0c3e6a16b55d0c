package e2e

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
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
	t.Parallel()
	const lineCount = 10
	c := startCluster(t, 3)
	reader, writer := openTCPSocketPair(t)
	// reader reads one byte and stays open until the exit, so no reset races with the acknowledgement.
	if c.waitForExitCode(c.startConsumerWithReader("tcp", lineCount, reader, writer)) != 0 {
		require.Contains(t, c.readFile("tcp.log"), "results unread")
	}
	_, expected := formatLines(1, lineCount)
	knownbug.ExpectFailure(t, "LOSS-32", c.runCommand("", "consume", "tcp", "--consumer", "test") == expected)
}
