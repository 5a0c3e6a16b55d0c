package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/controlstate"
)

func TestBacklogsShareTheNodeWindowByUsualRate(t *testing.T) {
	loads := []uint32{200, 50, 50, 50, 50, 50, 50}
	c := newCluster(t, 1, 3, len(loads))
	var owners []*testOwner
	for index, h := range c.histories {
		owners = append(owners, h.openOn("n0", ""))
		c.apply(controlstate.SetLoad{Task: h.getRecord().ID, Epoch: h.getRecord().Epoch, KiBPerSecond: loads[index]})
	}
	const step = 250 * time.Millisecond
	for range 2 * loadInterval / step {
		c.RunFor(step)
		for _, owner := range owners {
			for owner.log.HasCapacity() {
				owner.appendEntries(1, 4096)
			}
		}
	}

	for index, owner := range owners {
		log := owner.log
		require.EqualValues(t, loads[index], log.getLoad(), "the rate of the catch-up must not be recorded")
		commitRateBytes := log.capacity.window.getCommitRateBytes()
		require.Equal(t, nodeWindowBytes*log.getLoad()/500, log.CountFreeWindowBytes()+log.UncommittedBytes()-commitRateBytes)
	}
}
