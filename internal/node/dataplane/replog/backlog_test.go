package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
)

// runBacklogs keeps the windows of one log for each load full, and returns their limits without the commit rates.
func runBacklogs(t *testing.T, loads []uint32, ownerNames []string, standby string) (baseBytes []int64) {
	c := newCluster(t, 1, 5, len(loads))
	var owners []*testOwner
	for index, h := range c.histories {
		owners = append(owners, h.openOn(ownerNames[index%len(ownerNames)], standby))
		c.apply(controlstate.SetLoad{Task: h.getRecord().ID, Epoch: h.getRecord().Epoch, KiBPerSecond: loads[index]})
	}
	const step = 250 * time.Millisecond
	for range 3 * loadInterval / step {
		c.RunFor(step)
		for _, owner := range owners {
			for owner.log.HasCapacity() {
				owner.appendEntries(1, 4096)
				owner.log.AddLoad(4096)
			}
		}
	}

	for index, owner := range owners {
		log := owner.log
		require.EqualValues(t, loads[index], log.getLoad(), "the rate of the catch-up must not be recorded")
		var anyUsage flowcontrol.LinkUsage
		commitRateBytes := log.window.ComputeLimitBytes(anyUsage) - anyUsage.ComputeShareBytes()
		baseBytes = append(baseBytes, log.CountFreeWindowBytes()+log.UncommittedBytes()-commitRateBytes)
	}
	return baseBytes
}

func TestBacklogsShareTheUplinkOfTheirOwner(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{100, 50, 50, 50, 50}, []string{"n0"}, "")
	const eighth = flowcontrol.NodeWindowBytes / 8
	require.Equal(t, []int64{4 * eighth, eighth, eighth, eighth, eighth}, windows)
}

func TestBacklogsOfDifferentOwnersShareTheDownlinkOfTheirFollower(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{100, 50}, []string{"n0", "n1"}, "n2")
	require.Equal(t, []int64{4 * flowcontrol.NodeWindowBytes / 5, flowcontrol.NodeWindowBytes / 5}, windows)
}

func TestLogsThatCouldEachFillTheLinkShareItEqually(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{2000, 300}, []string{"n0"}, "")
	require.Equal(t, []int64{flowcontrol.NodeWindowBytes / 2, flowcontrol.NodeWindowBytes / 2}, windows)
}
