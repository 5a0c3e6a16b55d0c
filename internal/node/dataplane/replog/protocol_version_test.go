package replog

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

var startsWithClaims = flag.Bool("claims", false, "start each cluster with the assignments of protocol version 2")

// Most tests use the assignments of protocol version 1, which only a cluster before or during an upgrade has.
// TestRandomFaultsWithClaims covers the skipped simulations.
func TestAllScenariosPassWithClaims(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-claims", "-test.run=^Test", "-test.skip=^TestRandomFaults|^"+t.Name())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
