package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestDamagedArtifactIsFetchedAgain(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 2, 5)
	c.submitPipeline()
	for index, name := range c.requireCopies(3, 5) {
		host := c.World.Host(name)
		stream := host.SyncedDisk().ListStreams(platform.SpaceArtifact)[0]
		host.DamageRecord(stream, uint64(index), time.Second)
		c.World.RunFor(5 * time.Second)
		_, isIntact := host.SyncedDisk().Get(stream, uint64(index))
		require.True(t, isIntact)
		require.Contains(t, c.requireCopies(3, 5), name)
	}
}
