package replog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

func TestFaultCase01AllReplicasLosePowerAfterAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 15} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			c, first := startLog(t, nodeCount, 5)
			for _, name := range first.listReplicas() {
				c.Host(name).Crash()
				c.Host(name).Start()
			}
			second := first.history.openOn("n1", "n2")
			require.EqualValues(t, 5, second.adoptedIndex)
			second.requireComplete()
		})
	}
}

func TestFaultCase03CorruptReplicasAreRepaired(t *testing.T) {
	t.Parallel()
	for _, positions := range [][]int{{0}, {1}, {0, 1}, {1, 2}} {
		t.Run(fmt.Sprintf("replicas=%v", positions), func(t *testing.T) {
			c, owner := startLog(t, 3, 200)
			replicas := owner.listReplicas()
			for _, position := range positions {
				c.damageDisk(replicas[position], (*sim.Host).CorruptDisk)
				c.Host(replicas[position]).Start()
				require.Less(t, c.countEntries(replicas[position]), 200)
			}
			if positions[0] == 0 {
				owner = owner.history.openOn("n0", "n1")
			}
			c.RunFor(c.authority.ViewDelay)
			owner.waitUntilRepaired(2 * time.Second)
			for _, name := range replicas {
				require.Equal(t, 200, c.countEntries(name))
			}
			owner.requireComplete()
		})
	}
}

func TestFaultCase05CorruptReplicaAnswersFirst(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 15, 20)
	h, replicas := first.history, first.listReplicas()
	c.failNodes("n0")
	for h.isStoredOn("n1", 20) {
		c.damageDisk("n1", (*sim.Host).CorruptDisk)
	}
	c.Host("n1").Start()
	c.Host(replicas[2]).Pause()

	second := h.startOn(c.listOtherNodes(replicas...)[0], "")
	c.RunFor(time.Minute)
	require.False(t, second.isAdopted)
	require.Equal(t, errcode.DataUnavailable, second.log.Status().Code)

	c.Host(replicas[2]).Resume()
	second.waitUntilCommitted(2 * time.Second)
	require.EqualValues(t, 20, second.adoptedIndex)
	second.requireComplete()
}

func TestFaultCase11OwnerAndFollowerDestroyedAfterTrim(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 4, 15} {
		for _, firstIndex := range []uint64{15, 21} {
			t.Run(fmt.Sprintf("nodes=%d/firstIndex=%d", nodeCount, firstIndex), func(t *testing.T) {
				c, first := startLog(t, nodeCount, 20)
				first.trim(firstIndex)
				c.RunFor(time.Second)
				for _, name := range []string{"n0", "n1"} {
					c.damageDisk(name, (*sim.Host).WipeDisk)
					c.removeNode(name)
				}
				second := first.history.openOn(c.addNode(), c.addNode())
				require.Equal(t, firstIndex, second.log.FirstIndex())
				require.EqualValues(t, 20, second.adoptedIndex)
				second.commitEntries(1, 100)
				second.requireComplete()
			})
		}
	}
}

func TestFaultCase12FenceIsLostOrDelayedWhileOldOwnerAppends(t *testing.T) {
	t.Parallel()
	for reached := range 3 {
		for _, isDelayed := range []bool{false, true} {
			t.Run(fmt.Sprintf("reached=%d/delayed=%t", reached, isDelayed), func(t *testing.T) {
				c, first := startLog(t, 15, 5)
				replicas := first.listReplicas()
				successor := c.listOtherNodes(replicas...)[0]
				c.nodes["n0"].control.SetConnected(false)
				c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
					if packet.From.Name != successor || packet.To != replicas[(reached+1)%3] && packet.To != replicas[(reached+2)%3] {
						return message.GetRejection() == nil
					}
					if isDelayed {
						c.After(300*time.Millisecond, func() { c.deliverPacket(packet) })
					}
					return false
				})
				second := first.history.startOn(successor, "")
				for range 500 {
					if first.isUsable() {
						first.appendEntries(1, 100)
					}
					c.RunFor(5 * time.Millisecond)
				}
				require.Greater(t, first.commitIndex, uint64(5))
				second.commitEntries(1, 100)
				second.requireComplete()
			})
		}
	}
}

func TestFaultCase13MessagesOfOldEpochsAndDeletedPipelinesHaveNoEffect(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 1)
	var recorded []sim.Packet
	c.Intercept = func(packet sim.Packet) bool {
		recorded = append(recorded, packet)
		return true
	}
	replay := func() {
		for _, packet := range recorded {
			c.deliverPacket(packet)
		}
		c.RunFor(time.Second)
	}
	h := c.histories[0]
	for _, names := range [][2]string{{"n0", "n1"}, {"n3", "n4"}, {"n0", "n1"}} {
		owner := h.openOn(names[0], names[1])
		owner.commitEntries(5, 100)
		owner.trim(owner.commitIndex - 3)
		replay()
		require.False(t, owner.isFenced)
		owner.requireComplete()
		h.checkDisks()
	}

	c.apply(controlstate.DeletePipeline{ID: testPipeline})
	c.RunFor(time.Second)
	replay()
	for name, node := range c.nodes {
		require.Zero(t, node.countLogRecords(), name)
	}
}
