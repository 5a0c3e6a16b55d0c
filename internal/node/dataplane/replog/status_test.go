package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestLogIsUnderReplicatedWhileADrainingWitnessMayCommit(t *testing.T) {
	t.Parallel()
	c, owner := startWithSeparateWitnesses(t)
	c.authority.HasQuorum = false
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(2 * time.Second)
	require.False(t, owner.log.Status().IsUnderReplicated)

	c.apply(controlstate.Drain{Member: c.nodes[newWitnesses[0]].env.Self})
	c.RunFor(2 * time.Second)
	require.True(t, owner.log.Status().IsUnderReplicated)
}
