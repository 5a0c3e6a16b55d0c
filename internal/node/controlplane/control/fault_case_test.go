package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestFaultCase04CorruptControlSnapshot(t *testing.T) {
	t.Parallel()
	flipSnapshotBit := func(c *testCluster, name string) {
		store := c.Host(name).Env().Store
		stream := store.ListStreams(platform.SpaceControl)[0]
		chunk, _ := store.Get(stream, 0)
		chunk = slices.Clone(chunk)
		chunk[len(chunk)/2] ^= 1
		store.Put(stream, 0, chunk)
		synced := &outcome{}
		store.Sync(func() { synced.isDone = true })
		c.waitForOutcome(synced)
		c.crashNodes(name)
	}
	corruptDisk := func(c *testCluster, name string) {
		c.crashNodes(name)
		c.Host(name).CorruptDisk()
	}
	for kind, corrupt := range map[string]func(*testCluster, string){"undetected by the store": flipSnapshotBit, "detected": corruptDisk} {
		for _, name := range []string{"n1", "n4"} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				c := startCluster(t, 1, 5, 3)
				c.requireSuccess(c.submit(name, 0, newCreation(1)))
				corrupt(c, name)
				c.startNodes(name)
				confirmation := &outcome{}
				c.services[name].ConfirmDeleted(1, func(isDeleted bool) {
					require.False(t, isDeleted, "this answer would delete the pipeline's stored data")
					confirmation.isDone = true
				})
				c.waitForOutcome(confirmation)
				c.waitForConvergence()
				require.True(t, c.hasPipeline(name, 1))
			})
		}
	}
}

// Writes are at least one 10 ms fsync or 20 ms hop apart, and a crash keeps a random prefix of the unsynced ones.
func TestFaultCase06PowerLossDuringSubmission(t *testing.T) {
	t.Parallel()
	outcomeCounts := map[string]int{}
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 4 * time.Millisecond {
		c := startCluster(t, uint64(delay), 4, 3)
		submission := c.startSubmit("n3", 7, newCreation(1))
		c.RunFor(delay)
		c.crashNodes(nameNodes(0, 4)...)
		c.startNodes(nameNodes(0, 4)...)
		c.waitForConvergence()
		outcomeCounts[fmt.Sprintf("acknowledged=%t tasks=%d", submission.isDone, len(c.services["n0"].state.TasksOfPipeline(1)))]++
		c.requireSuccess(c.submit("n1", 7, newCreation(1)))
	}
	require.Len(t, outcomeCounts, 3, outcomeCounts)
	for _, expected := range []string{"acknowledged=false tasks=0", "acknowledged=false tasks=5", "acknowledged=true tasks=5"} {
		require.Contains(t, outcomeCounts, expected)
	}
}

func TestFaultCase06PowerLossDuringBootstrap(t *testing.T) {
	t.Parallel()
	t.Run("with join addresses", func(t *testing.T) { checkPowerLossDuringBootstrap(t, "n0", "n1", "n2") })
	t.Run("without", func(t *testing.T) { checkPowerLossDuringBootstrap(t, "n0") })
}

func checkPowerLossDuringBootstrap(t *testing.T, joinAddresses ...string) {
	for seed := range uint64(60) {
		c := newTestCluster(t, seed)
		for _, name := range nameNodes(0, 3) {
			c.addNode(name, joinAddresses...)
		}
		c.Host("n0").SyncDelay = 200 * time.Millisecond
		c.startBootstrap("n0")
		c.RunFor(time.Duration(seed) * 5 * time.Millisecond)
		c.crashNodes("n0")
		c.startNodes("n0")
		c.RunFor(5 * time.Second)
		// A founder cannot tell this from a rollback, and needs the command again.
		require.NoError(t, c.bootstrap("n0"))
		c.waitForConvergence()
	}
}

func TestFaultCase08NodesReturnWithOtherAddresses(t *testing.T) {
	t.Parallel()
	names := nameNodes(0, 8)
	for kind, chooseAddress := range map[string]func(index int) string{
		"swapped": func(index int) string { return names[(index+3)%len(names)] },
		"all new except one learner": func(index int) string {
			if index == 7 {
				return names[index]
			}
			return fmt.Sprint("new-", index)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			c := startCluster(t, 1, len(names), 5)
			c.crashNodes(names...)
			clear(c.hostByAddress)
			for index, name := range names {
				c.addresses[name] = chooseAddress(index)
			}
			c.RunFor(time.Second)
			c.startNodes(names...)
			c.waitForConvergence()
			for _, node := range c.services["n0"].state.Nodes() {
				require.Equal(t, c.addresses[node.Member.Name], node.Address)
			}
			c.requireSuccess(c.submit("n6", 0, newCreation(1)))
		})
	}
}

func TestFaultCase09PartitionOutlastsJoinNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 9, 5)
	minority := []string{"n3", "n4", "n5", "n6"}
	for _, name := range nameNodes(9, 12) {
		c.addNode(name, "n8")
	}
	c.partitionNodes(minority...)
	c.RunFor(5 * time.Second)
	c.setVoters(nameNodes(9, 12)...)
	// Of all the nodes that the minority knows, only the learner n8 remains.
	departed := []string{"n0", "n1", "n2", "n7"}
	c.crashNodes(departed...)
	for _, name := range slices.Concat(departed, minority) {
		c.removeNode("n9", name)
	}
	c.RunFor(10 * time.Minute)

	c.Heal()
	healTime := c.Now()
	c.waitForConvergence()
	require.Less(t, c.Now()-healTime, 5*time.Second)
	require.Len(t, c.services["n3"].state.Nodes(), 8)
	c.requireSuccess(c.submit("n3", 0, newCreation(1)))
}
