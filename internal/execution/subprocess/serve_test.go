package subprocess

import (
	"bufio"
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
)

// versionedChecksumBackend returns the protocol version of each kind of checksum.
type versionedChecksumBackend struct{ executor.Backend }

func (versionedChecksumBackend) ComputePartialChecksum() (uint32, error) { return 2, nil }
func (versionedChecksumBackend) ComputeChecksum() (uint32, error)        { return 3, nil }

func TestGoTaskSendsTheChecksumOfTheSelectedVersion(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	for _, version := range []int{2, 3} {
		s := server{socket: writer, reader: bufio.NewReader(reader), backend: versionedChecksumBackend{}, version: version}
		require.NoError(t, s.handleRequest(frameChecksum, 0))
		_, body, err := readFrame(reader)
		require.NoError(t, err)
		require.Equal(t, uint32(version), binary.LittleEndian.Uint32(body))
	}
}
