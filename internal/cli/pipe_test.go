package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var pipeOpeners = map[string]func(t *testing.T) (reader, writer *os.File){
	"pipe": func(t *testing.T) (reader, writer *os.File) {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		return reader, writer
	},
	"named pipe": func(t *testing.T) (reader, writer *os.File) {
		path := filepath.Join(t.TempDir(), "fifo")
		require.NoError(t, unix.Mkfifo(path, 0o600))
		reader, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		require.NoError(t, err)
		writer, err = os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		return reader, writer
	},
	"socket pair": func(t *testing.T) (reader, writer *os.File) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		require.NoError(t, err)
		return os.NewFile(uintptr(pair[0]), "reader"), os.NewFile(uintptr(pair[1]), "writer")
	},
}

// It is not parallel, because a process that another test forks would hold the read end until its exec.
func TestUnreadBytesOfAPipeAreCounted(t *testing.T) {
	const line = "line\n"
	for name, openPipe := range pipeOpeners {
		t.Run(name, func(t *testing.T) {
			reader, writer := openPipe(t)
			defer writer.Close()
			printer := &resultPrinter{rawOutput: writer}
			writeLine := func() {
				_, err := writer.WriteString(line)
				require.NoError(t, err)
				require.GreaterOrEqual(t, printer.inspectPipe().unreadBytes, int64(len(line)))
			}
			writeLine()
			_, err := io.ReadFull(reader, make([]byte, len(line)))
			require.NoError(t, err)
			require.Equal(t, pipeState{isPipe: true}, printer.inspectPipe())

			writeLine()
			require.NoError(t, reader.Close())
			state := printer.inspectPipe()
			require.True(t, state.isClosed)
			require.GreaterOrEqual(t, state.unreadBytes, int64(len(line)))
		})
	}
}
