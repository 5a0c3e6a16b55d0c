package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// cutRoutes silences both followers of owner and a third peer.
func cutRoutes(c *cluster, owner *testOwner) {
	c.Link.RetransmitFor = time.Minute
	third := c.listOtherNodes(owner.listReplicas()...)[0]
	for _, name := range append(owner.listReplicas()[1:], third) {
		c.Block("n0", name)
	}
	c.Host("n0").Env().Network.Send(third, platform.ServiceLog, platform.ClassData, &replogpb.Message{})
	owner.appendEntries(1, 100)
}

func TestOwnerWithSeveralSilentPeersWaitsForTheRoutes(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 16, 5)
	segment := owner.log.segmentVersion
	cutRoutes(c, owner)
	c.After(2*time.Second, c.Heal)
	owner.waitUntilCommitted(3 * time.Second)
	require.Equal(t, segment, owner.log.segmentVersion)
}

func TestFollowersAreReplacedIfTheRoutesDoNotReturn(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 16, 5)
	cutRoutes(c, owner)
	owner.waitUntilCommitted(platform.RouteRepairTimeout + time.Second)
}
