package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

func TestReplacedOwnerCannotConfirmItsOwnership(t *testing.T) {
	t.Parallel()
	c, first := startWithSeparateWitnesses(t)
	c.nodes["n0"].control.SetConnected(false)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return packet.To != "n0" || message.GetRejection() == nil && packet.From.Name != "n1" && packet.From.Name != "n2"
	})
	first.history.openOn("n1", "n2")
	first.log.ConfirmOwnership(func() { t.Error("the replaced owner has confirmed its ownership") })
	c.RunFor(10 * time.Second)
	require.NotContains(t, first.listReplicas(), "n1", "it has tried other followers")
}

func TestOwnershipIsConfirmedDespiteLostWritesAndFollowers(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 5, 3)
	writeCount, confirmedCount := 0, 0
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool {
		if message.GetWrite() == nil {
			return true
		}
		writeCount++
		return writeCount%3 != 0
	})
	for round := 1; round <= 10; round++ {
		if round == 5 {
			c.failNodes(owner.listReplicas()[1])
		}
		for range 2 { // The reply to the first write must not end the wait for the second.
			owner.log.ConfirmOwnership(func() { confirmedCount++ })
			c.RunFor(time.Millisecond)
		}
		c.waitUntil(10*time.Second, "the ownership is confirmed", func() bool { return confirmedCount == 2*round })
	}
	require.EqualValues(t, 3, owner.log.LastIndex())
}
