package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/sim"
)

func TestFollowerThatAnsweredOnlyProbesReturnsWhenLargeMessagesArrive(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 6, 1)
	c.Intercept = func(packet sim.Packet) bool { return packet.To != "n1" || len(packet.Payload) <= 1000 }
	owner.appendEntries(1, 4000)
	owner.waitUntilCommitted(maxTransferTime + 5*time.Second)
	c.Intercept = func(packet sim.Packet) bool {
		isDelayed := packet.To == "n1" && len(packet.Payload) > 1000
		if isDelayed {
			c.After(3*time.Second, func() { c.deliverPacket(packet) })
		}
		return !isDelayed
	}
	for range 120 {
		c.RunFor(time.Second)
		require.NotContains(t, owner.listReplicas(), "n1")
	}

	c.Intercept = nil
	c.waitUntil((requiredPaddedProbeCount+1)*reviewRetryDelay, "the standby follows again", func() bool { return slices.Contains(owner.listReplicas(), "n1") })
}
