package audit

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromisesHoldWithACopiedNode(t *testing.T) {
	t.Parallel()
	faults := []fault{{"start a copy of an owner", 5, (*injector).startCopyOfOwner}}
	runSeeds(t, buildFurrow(t), scenario{nodeCount: 5, faults: faults})
}

// startCopyOfOwner requires the copy to exit with the cause, and the original to keep running and to restart.
func (i *injector) startCopyOfOwner() {
	original := i.chooseHolders(1)[0]
	i.copyDirectories([]*node{original})
	i.waitUntilHealthy()
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	flags := []string{"--data-dir", original.DataDirectory + ".stale", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"}
	command := exec.CommandContext(ctx, original.Argv[0], slices.Concat(original.Argv[1:], flags)...)
	output, err := command.CombinedOutput()
	require.EqualError(i.t, err, "exit status 78")
	require.Contains(i.t, string(output),
		fmt.Sprintf("another agent is running with the same credentials: node %q is at %s", original.Name, original.Address))
	i.waitUntilHealthy()
	i.restartNodes([]*node{original}, nil)
}
