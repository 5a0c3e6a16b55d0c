package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

func TestLostWriteToAFollowerThatAnswersCostsOneTimeout(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	replicas, isLost := owner.listReplicas(), false
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if isLost || packet.To != "n1" || message.GetWrite().GetEntries() == nil {
			return true
		}
		isLost = true
		return false
	})
	owner.appendEntries(1, maxWriteBytes*3/4)
	owner.waitUntilCommitted(testFollowerTimeout + 3*testRound)
	require.True(t, isLost)
	require.Equal(t, replicas, owner.listReplicas())
}

func TestLateFollowersGetNoCopyAndAreNotReplaced(t *testing.T) {
	t.Parallel()
	const delay = 8 * time.Second
	c, owner := startLog(t, 8, 1)
	replicas, entryWriteCount := owner.listReplicas(), 0
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if message.GetWrite().GetEntries() != nil {
			entryWriteCount++
		}
		if message.GetWrite() != nil {
			c.After(delay, func() { c.deliverPacket(packet) })
		}
		return message.GetWrite() == nil
	})
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(delay + 2*testRound)
	require.Equal(t, replicas, owner.listReplicas())
	require.Equal(t, followerCount, entryWriteCount)
}
