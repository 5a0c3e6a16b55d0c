package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func TestArtifactUploadInAMinorityIsRefused(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 1, 40)
	c.World.Isolate("n1")
	startTime := c.World.Now()
	require.Equal(t, errcode.NoQuorum, errcode.Of(c.uploadArchive("n1")))
	require.Less(t, c.World.Now()-startTime, 5*time.Second)
}
