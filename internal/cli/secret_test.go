package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypedSecretIsCompleteOrRefused(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("a", 5000)
	for keys, expected := range map[string]string{long + "\r": long, "a\tb\r\n": "a\tb", "p\xe4ss\n": "p\xe4ss", "x\x15aé\x7fb\r": "ab"} {
		line, err := readTypedLine(strings.NewReader(keys))
		require.NoError(t, err)
		require.Equal(t, expected, string(line))
	}
	for keys, expected := range map[string]string{"BEGIN\rkey\rEND\r": "several lines", "a\x1b[Db\r": "control character", "a\x03": "no value"} {
		_, err := readTypedLine(strings.NewReader(keys))
		require.ErrorContains(t, err, expected)
	}
}
