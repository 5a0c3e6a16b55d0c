package audit

import (
	"context"
	"os"
	"slices"
	"strings"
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

var defaultOperationFaults = []fault{
	{"move every task", 7, (*injector).moveEveryTask},
	{"drain and wipe an owner", 7, func(i *injector) { i.drainAndWipe(1, 0) }},
	{"isolate an owner", 7, func(i *injector) { i.isolateMinority(1, listTwoWayLinks) }},
	{"starve an owner", 7, func(i *injector) { i.starveNodes(i.chooseHolders(1)) }},
}

var furtherOperationFaults = []fault{
	{"move tasks during restarts", 7, func(i *injector) { i.moveTasksDuring(i.restartRepeatedly) }},
	{"move tasks during changing partitions", 7, func(i *injector) { i.moveTasksDuring(i.partitionRepeatedly) }},
	{"move tasks while two nodes starve", 7, func(i *injector) { i.moveTasksDuring(func() { i.starveNodes(i.chooseHolders(2)) }) }},
	{"kill a draining owner", 7, (*injector).killDuringDrain},
	{"drain an owner, and wipe it with two other nodes", 7, func(i *injector) { i.drainAndWipe(1, 2) }},
	{"drain and wipe the voter majority", 7, func(i *injector) { i.drainAndWipe(4, 0) }},
	{"drop the packets from two holders", 7, func(i *injector) { i.isolateMinority(2, listOutboundLinks) }},
	{"drop the packets to two holders", 7, func(i *injector) { i.isolateMinority(2, listInboundLinks) }},
	{"separate three holders from the voter majority", 7, func(i *injector) { i.isolateHolders(listTwoWayLinks) }},
	{"drop the packets from the voter majority", 7, func(i *injector) { i.isolateHolders(listInboundLinks) }},
	{"split into three minorities", 7, (*injector).splitWithoutMajority},
	{"separate an owner from its followers", 7, (*injector).separateOwnerFromFollowers},
	{"starve the voter majority", 7, func(i *injector) { i.starveNodes(i.chooseHolders(4)) }},
}

// TestPromisesHoldUnderOperationsAndPartitions injects moves, drains, partitions and CPU starvation: one of each, or all
// if FURROW_AUDIT_SEEDS is set. FURROW_AUDIT_FAULT keeps only the faults whose names contain its value.
func TestPromisesHoldUnderOperationsAndPartitions(t *testing.T) {
	t.Parallel()
	faults := slices.Clone(defaultOperationFaults)
	if os.Getenv("FURROW_AUDIT_SEEDS") != "" {
		faults = append(faults, furtherOperationFaults...)
	}
	faults = slices.DeleteFunc(faults, func(f fault) bool { return !strings.Contains(f.name, os.Getenv("FURROW_AUDIT_FAULT")) })
	runSeeds(t, buildFurrow(t), scenario{nodeCount: 7, faults: faults, recreateCluster: (*devCluster).recreateBehindRelays})
}

// starveNodes lets nodes run for about 7% of the time. Its stalls are both shorter and longer than the failure timeout.
func (i *injector) starveNodes(nodes []*node) {
	const cycleCount, runDuration, minStallDuration, maxStallDuration = 16, 20 * time.Millisecond, 100 * time.Millisecond, 450 * time.Millisecond
	timeoutCount := 0
	for cycle := range cycleCount {
		i.pauseNodes(nodes, func() {
			ctx, cancel := context.WithTimeout(i.t.Context(), minStallDuration+time.Duration(i.random.Int64N(int64(maxStallDuration-minStallDuration))))
			defer cancel()
			if _, err := nodes[cycle%len(nodes)].direct.ListMembers(ctx); err != nil {
				timeoutCount++
			}
			<-ctx.Done()
		})
		time.Sleep(runDuration)
	}
	i.t.Logf("%d of %d calls to starved nodes timed out", timeoutCount, cycleCount)
	// SIGSTOP is asynchronous, so a node can still answer an occasional call.
	require.Greater(i.t, timeoutCount, cycleCount/2, "number of calls that timed out")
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
