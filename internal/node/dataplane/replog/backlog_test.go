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
		anyUsage := flowcontrol.LinkUsage{RoundTripTime: log.measureLinkUsage().RoundTripTime}
		commitRateBytes := log.window.ComputeLimitBytes(anyUsage) - anyUsage.ComputeShareBytes()
		baseBytes = append(baseBytes, log.CountFreeWindowBytes()+log.UncommittedBytes()-commitRateBytes)
	}
	return baseBytes
}

func TestBacklogsShareTheUplinkOfTheirOwner(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{100, 50, 50, 50, 50}, []string{"n0"}, "")
	const sixth = flowcontrol.NodeWindowBytes / 6
	require.Equal(t, []int64{2 * sixth, sixth, sixth, sixth, sixth}, windows)
}

func TestBacklogsOfDifferentOwnersShareTheDownlinkOfTheirFollower(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{100, 50}, []string{"n0", "n1"}, "n2")
	require.Equal(t, []int64{2 * flowcontrol.NodeWindowBytes / 3, flowcontrol.NodeWindowBytes / 3}, windows)
}

func TestLogsThatCouldEachFillTheLinkShareItEqually(t *testing.T) {
	t.Parallel()
	windows := runBacklogs(t, []uint32{controlstate.MaxLoad, 300}, []string{"n0"}, "")
	require.Equal(t, []int64{flowcontrol.NodeWindowBytes / 2, flowcontrol.NodeWindowBytes / 2}, windows)
}

func TestShareAndLoadOfALogFollowTheInputsThatWaitForIt(t *testing.T) {
	t.Parallel()
	const stepBytes, arrivalKiBPerSecond = 4096, 4000
	c := newCluster(t, 1, 5, 2)
	var owners []*testOwner
	for _, h := range c.histories {
		owners = append(owners, h.openOn("n0", ""))
		c.apply(controlstate.SetLoad{Task: h.getRecord().ID, Epoch: h.getRecord().Epoch, KiBPerSecond: 100})
	}
	lagging, other := owners[0].log, owners[1].log
	const step = 250 * time.Millisecond
	var waitingBytes int64
	for range 3 * loadInterval / step {
		c.RunFor(step)
		waitingBytes += arrivalKiBPerSecond << 10 / int64(time.Second/step)
		for _, owner := range owners {
			for owner.log.HasCapacity() {
				owner.appendEntries(1, stepBytes)
				owner.log.AddLoad(stepBytes)
				if owner.log == lagging {
					waitingBytes -= stepBytes
					lagging.SetInputBacklog(waitingBytes)
				}
			}
		}
	}
	require.Greater(t, lagging.measureLinkUsage().ComputeShareBytes(), 10*other.measureLinkUsage().ComputeShareBytes())
	require.EqualValues(t, controlstate.MaxLoad, lagging.getLoad())
	require.EqualValues(t, 100, other.getLoad())
}
