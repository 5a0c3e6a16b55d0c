package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The replacement of n2 has joined before the verdict on n2 has committed.
func TestSmallConfigurationDoesNotGrowWithASilentVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.crashNodes("n2")
	service := c.services["n0"]
	service.Reconfigure(append(slices.Clone(service.state.Voters()), c.services["n3"].env.Self))
	c.RunFor(convergenceTimeout)
	require.Len(t, service.state.Voters(), 3)
}
