package epaxos

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	defaultSeedCount = 20
	faultDuration    = 12 * time.Second
	spareNodeCount   = 3
)

// simulationSize describes the configurations of a run.
type simulationSize struct {
	voterCount, minVoterCount, maxVoterCount int
	// unreliableDiskCount is the number of hosts whose disks are rolled back and wiped.
	unreliableDiskCount int
}

var simulationSizes = []simulationSize{{1, 1, 3, 0}, {3, 2, 4, 1}, {5, 4, 6, 2}, {9, 7, 10, 2}, {15, 13, 15, 2}, {3, 3, 4, 2}}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	firstSeed, seedCount := readSetting(t, "FURROW_SIM_FIRST_SEED", 1), readSetting(t, "FURROW_SIM_SEEDS", defaultSeedCount)
	totals, runCount := map[string]uint64{}, 0
	for _, size := range simulationSizes {
		for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size.voterCount, seed), func(t *testing.T) {
				c, hasQuorum := runSimulation(t, seed, size)
				runCount++
				if hasQuorum {
					totals["runs checked for liveness"]++
				}
				for _, node := range c.incarnations {
					addCounters(totals, reflect.ValueOf(node.group.Counters()))
				}
			})
		}
	}
	t.Logf("totals of %d runs: %v", runCount, totals)
	if runCount >= defaultSeedCount*len(simulationSizes) {
		for name, total := range totals {
			require.NotZero(t, total, "no run reached %s", name)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	first, _ := runSimulation(t, 1, simulationSizes[2])
	second, _ := runSimulation(t, 1, simulationSizes[2])
	require.Equal(t, first.world.Traffic(), second.world.Traffic())
}

func readSetting(t *testing.T, name string, defaultValue uint64) uint64 {
	if os.Getenv(name) == "" {
		return defaultValue
	}
	setting, err := strconv.ParseUint(os.Getenv(name), 10, 64)
	require.NoError(t, err, name)
	return setting
}

func addCounters(totals map[string]uint64, counters reflect.Value) {
	for field, counter := range counters.Fields() {
		if counter.Kind() == reflect.Struct {
			addCounters(totals, counter)
		} else {
			totals[field.Name] += counter.Uint()
		}
	}
}

// runSimulation injects faults under load, ends them, and then requires progress unless wiped disks have destroyed
// the quorum for good.
func runSimulation(t *testing.T, seed uint64, size simulationSize) (c *cluster, hasQuorum bool) {
	c = newCluster(t, seed, size.voterCount, size.voterCount+spareNodeCount)
	injector := startFaults(c, size)
	c.world.RunFor(faultDuration)
	if c.world.DrawChance(0.3) {
		injector.shutDownFleet()
	}
	injector.stopFaults()

	isIdle := func() bool {
		voters := c.listUnrestartedVoters()
		return len(voters) > len(c.findLatestConfig().Voters)/2 && c.haveConverged(voters) &&
			!slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.group.proposals.size > 0 })
	}
	for deadline := c.world.Now() + time.Minute; !isIdle(); c.world.RunFor(time.Second) {
		if c.world.Now() > deadline {
			require.False(t, c.hasSurvivingQuorum(), "no convergence after the faults ended\n%s", c.describeNodes())
			return c, false
		}
	}
	// A restarted voter may still be about to propose its Reconfigure, which may abandon a concurrent command.
	c.world.RunFor(3 * time.Second)
	c.executeWrite(c.listUnrestartedVoters()[0], 0)
	c.waitForVoters(30*time.Second, c.listUnrestartedVoters()...)
	for _, node := range c.nodes {
		require.Empty(t, node.pending, "operations were neither executed nor abandoned")
	}
	return c, true
}

// findLatestConfig returns the newest configuration that some node has stored.
func (c *cluster) findLatestConfig() (latest Config) {
	for _, node := range c.nodes {
		if stored := node.group.storage.getConfig(); stored.Epoch > latest.Epoch {
			latest = stored
		}
	}
	return latest
}

func (c *cluster) listUnrestartedVoters() []int {
	latest := c.findLatestConfig()
	return slices.DeleteFunc(listRange(0, len(c.nodes)), func(index int) bool {
		return !slices.Contains(latest.Voters, c.hosts[index].Env().Self)
	})
}

func (c *cluster) hasSurvivingQuorum() bool {
	voters, diskCount := c.findLatestConfig().Voters, 0
	for _, host := range c.hosts {
		if slices.ContainsFunc(voters, host.Env().Self.HasSameDisk) {
			diskCount++
		}
	}
	majority := len(voters)/2 + 1
	return len(c.listUnrestartedVoters()) >= majority || diskCount >= min(majority+2, len(voters)) ||
		diskCount >= max(majority, len(voters)-2)
}
