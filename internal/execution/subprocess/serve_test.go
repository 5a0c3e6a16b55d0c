package subprocess

import (
	"bufio"
	"encoding/binary"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
)

// versionedChecksumBackend returns the protocol version of each kind of checksum.
type versionedChecksumBackend struct{ executor.Backend }

func (versionedChecksumBackend) ComputePartialChecksum() (uint32, error) { return 2, nil }
func (versionedChecksumBackend) ComputeChecksum() (uint32, error)        { return 3, nil }

func TestGoTaskSendsTheChecksumOfTheRequestedVersion(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	for version, request := range map[int]string{2: "\x02", 3: ""} {
		s := server{socket: writer, reader: bufio.NewReader(strings.NewReader(request)), backend: versionedChecksumBackend{}, version: numberedVersion}
		require.NoError(t, s.handleRequest(frameChecksum, len(request)))
		_, body, err := readFrame(reader)
		require.NoError(t, err)
		require.Equal(t, uint32(version), binary.LittleEndian.Uint32(body))
	}
}
