package cli

import (
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestLineThatAReadErrorTruncatesIsNotPublished(t *testing.T) {
	for _, isBinary := range []bool{false, true} {
		input := iotest.DataErrReader(io.MultiReader(strings.NewReader("yield=7\nyield=14"), iotest.ErrReader(syscall.EIO)))
		messages, err := collectMessages(lineFormat{isBinary: isBinary}, input)
		require.ErrorIs(t, err, syscall.EIO)
		require.Equal(t, []string{"=yield=7"}, messages)
	}
}
