package epaxos

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/platform/sim"
)

// absenceProbeTimeout is that of the base time scale.
const absenceProbeTimeout = timescale.MinAbsenceTimeout / absenceProbeCount

// shutDownAndStart cuts the power of all nodes, and starts the given ones.
func (c *cluster) shutDownAndStart(indexes ...int) {
	for _, host := range c.hosts {
		host.Crash()
	}
	c.healNetwork()
	c.restartNodes(indexes...)
}

// commitAndRollBack executes a write that only the first majority of the voters sees, and removes it from some disks.
func (c *cluster) commitAndRollBack(rolledBack ...int) {
	images, majority := map[int]sim.DiskImage{}, len(c.hosts)/2+1
	for _, index := range rolledBack {
		images[index] = c.hosts[index].CopyDisk()
	}
	c.blockLinks(listRange(0, majority), listRange(majority, len(c.hosts)))
	c.executeWrite(0, 0)
	for _, index := range rolledBack {
		c.hosts[index].RestoreDisk(images[index])
	}
}

func TestIntactMajorityResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	for voterCount := 4; voterCount <= MaxVoters; voterCount++ {
		sizes := newQuorums(voterCount)
		for returnCount := sizes.regular; returnCount < sizes.enlarged; returnCount++ {
			t.Run(fmt.Sprintf("%d of %d", returnCount, voterCount), func(t *testing.T) {
				c, survivors := newCluster(t, 1, voterCount, voterCount), listRange(voterCount-returnCount, voterCount)
				c.commitAndRollBack()
				c.shutDownAndStart(survivors...)
				c.waitForVoters(12*time.Second, survivors...)
				require.EqualValues(t, 1, c.nodes[voterCount-1].state.Registers[0].LastWriter)
			})
		}
	}
}

// Voter 2 alone still has the write, and answers last. No disk mark reveals the rollback.
func TestFourOfFiveVotersSurviveAnUndetectedRollback(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.commitAndRollBack(1)
	c.hosts[2].SyncDelay = 20 * syncDelay
	c.shutDownAndStart(1, 2, 3, 4)
	c.waitForVoters(30*time.Second, 1, 2, 3, 4)
	require.EqualValues(t, 1, c.nodes[4].state.Registers[0].LastWriter)
}

func TestRolledBackVotersWaitForTheAbsentIntactOne(t *testing.T) {
	t.Parallel()
	for _, rolledBack := range [][]int{{2}, {1, 2}} {
		t.Run(fmt.Sprint(rolledBack), func(t *testing.T) {
			c := newCluster(t, 1, 5, 5)
			c.observer.isReachable = true
			c.commitAndRollBack(rolledBack...)
			c.shutDownAndStart(append(rolledBack, 3, 4)...)
			c.world.RunFor(time.Minute)
			require.Len(t, c.history.commits, 1)

			c.restartNodes(0)
			c.waitForVoters(15*time.Second, 0, 3, 4)
			require.EqualValues(t, 1, c.nodes[4].state.Registers[0].LastWriter)
		})
	}
}

func TestRestartedVotersJoinAnUnrestartedOneOnlyWithConfirmedDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.executeWrite(0, 0)
	c.hosts[0].Crash()
	c.hosts[1].Crash()
	c.restartNodes(2, 3)
	proposed := c.proposeWrite(4, 0)
	c.world.RunFor(time.Minute)
	require.False(t, c.history.hasExecuted(proposed))

	c.observer.isReachable = true
	c.waitForVoters(10*time.Second, 2, 3, 4)
	require.True(t, c.history.hasExecuted(proposed))
}

func TestTwoRestartedVotersNeverResumeAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.shutDownAndStart(0, 1)
	c.world.RunFor(time.Minute)
	require.Empty(t, c.history.commits)
}
