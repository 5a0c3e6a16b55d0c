//go:build !linux

package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestUnreadBytesOfAPipeAreCountedWithoutLinux(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	writtenBytes, err := writer.WriteString("line\n")
	require.NoError(t, err)
	printer := &resultPrinter{rawOutput: writer}
	knownbug.ExpectFailure(t, "LOSS-32", printer.inspectPipe().unreadBytes == int64(writtenBytes))
}
