package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestFlushingReaderFlushesBeforeItWaits(t *testing.T) {
	input, writer := io.Pipe()
	flushError := errors.New("flush failed")
	flushResults := []func() error{
		func() error { _, err := writer.Write([]byte("line\n")); return err },
		func() error { return flushError },
	}
	defer writer.Close()
	content, err := io.ReadAll(newFlushingReader(t.Context(), input, func() error {
		next := flushResults[0]
		flushResults = flushResults[1:]
		return next()
	}))
	require.Equal(t, "line\n", string(content))
	require.ErrorIs(t, err, flushError)
}

func TestFlushingReaderReturnsAllOfItsInput(t *testing.T) {
	content := strings.Repeat("0123456789", readAheadChunkBytes*readAheadChunkCount/4)
	actual, err := io.ReadAll(newFlushingReader(t.Context(), iotest.DataErrReader(strings.NewReader(content)), func() error { return nil }))
	require.NoError(t, err)
	require.Equal(t, content, string(actual))
}
