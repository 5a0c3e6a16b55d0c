package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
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

func TestReviewDuringAManifestWriteIsRepeated(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.RunFor(2 * time.Second)
	standby := c.listOtherNodes(owner.listReplicas()...)[0]
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetStoreManifestReply() == nil })
	owner.log.publishManifest(owner.log.layout)
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.log.epoch, Standby: standby})
	c.RunFor(2 * reviewDelay)
	c.Intercept = nil
	c.waitUntil(reviewRetryDelay+time.Second, "the standby follows", func() bool { return slices.Contains(owner.listReplicas(), standby) })
}

func TestStandbyWhoseDiskWasFullIsAskedAgain(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.RunFor(2 * time.Second)
	standby := c.listOtherNodes(owner.listReplicas()...)[0]
	observed := owner.log.peers.getOrCreate(standby)
	observed.usage.UsedBytes, observed.usageTime = observed.usage.CapacityBytes, c.Now()
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.log.epoch, Standby: standby})
	c.waitUntil(observationLifetime/2, "the standby follows", func() bool { return slices.Contains(owner.listReplicas(), standby) })
}
