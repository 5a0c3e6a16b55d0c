package subprocess

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The node cannot tell a late surplus result of such a program from the next step's.
func TestNewProgramOfVersion2IsRefused(t *testing.T) {
	t.Parallel()
	for version, isRefused := range map[string]bool{"2": true, "3": false} {
		b := createScriptedTask(t, version, "connection.sendall(result)")
		b.stage.MinSubprocessVersion = numberedVersion
		if _, err := b.Start(); isRefused {
			require.ErrorContains(t, err, "version 2, and new code needs at least 3")
		} else {
			require.NoError(t, err)
		}
	}
}
