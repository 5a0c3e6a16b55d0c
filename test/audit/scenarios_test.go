package audit

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lossDuration exceeds the 7 s after which a silent node counts as a loss.
const lossDuration = 10 * time.Second

var furtherFaults = []fault{
	{"kill a follower", 3, func(i *injector) { i.restartNodes(i.chooseHolders(2)[1:], nil) }},
	{"pause a follower", 3, func(i *injector) { i.pauseNodes(i.chooseHolders(2)[1:], i.waitRandomTime) }},
	{"kill a follower and the owner while a backlog drains", 3, (*injector).killDuringBacklog},
	{"roll back two nodes to the failure of an owner", 3, func(i *injector) { i.rollBackDuringAbsence(2, 2*maxFaultDuration) }},
	{"roll back one node to the loss of an owner", 3, func(i *injector) { i.rollBackDuringAbsence(1, lossDuration) }},
	{"wipe one holder and roll back another", 3, (*injector).wipeAndRollBack},
}

// TestPromisesHoldInFurtherScenarios takes several minutes for each seed, and runs only if FURROW_AUDIT_SEEDS is set.
func TestPromisesHoldInFurtherScenarios(t *testing.T) {
	if os.Getenv("FURROW_AUDIT_SEEDS") == "" {
		t.Skip("needs FURROW_AUDIT_SEEDS")
	}
	furrowPath, faults := buildFurrow(t), slices.Concat(defaultFaults, furtherFaults)
	t.Run("three nodes", func(t *testing.T) { runSeeds(t, furrowPath, scenario{nodeCount: 3, faults: faults}) })
	t.Run("four nodes", func(t *testing.T) { runSeeds(t, furrowPath, scenario{nodeCount: 4, faults: faults}) })
	// Each large message leaves an owner with enough uncommitted bytes that a follower forwards its writes.
	t.Run("large messages", func(t *testing.T) {
		runSeeds(t, furrowPath, scenario{nodeCount: 5, largeMessagePeriod: 40, faults: faults})
	})
}

// killDuringBacklog pauses all holders of a task, so that the producers fill their windows.
func (i *injector) killDuringBacklog() {
	holders := i.chooseHolders(3)
	i.pauseNodes(holders, func() { time.Sleep(2 * maxFaultDuration) })
	i.waitRandomTime()
	i.restartNodes(holders[1:2], nil)
	i.restartNodes(holders[:1], nil)
}

// rollBackDuringAbsence leaves the failover of an owner, and the submissions after it, on as few disks as possible.
func (i *injector) rollBackDuringAbsence(rollbackCount int, absenceDuration time.Duration) {
	nodes := i.chooseHolders(1 + rollbackCount)
	i.copyDirectories(nodes[1:])
	i.killNodes(nodes[:1])
	time.Sleep(absenceDuration)
	i.restartNodes(nodes[1:], restoreDirectory)
	i.startNodes(nodes[:1])
}

func (i *injector) wipeAndRollBack() {
	holders := i.chooseHolders(2)
	i.copyDirectories(holders[1:])
	i.waitRandomTime()
	i.killNodes(holders)
	require.NoError(i.t, os.RemoveAll(holders[0].DataDirectory))
	require.NoError(i.t, restoreDirectory(holders[1].DataDirectory))
	i.startNodes(holders)
}
