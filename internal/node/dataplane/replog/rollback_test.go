package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

// copyDisks returns a function that restarts the named nodes with their disks as they are now.
func (c *cluster) copyDisks(names ...string) (rollBack func()) {
	var images []sim.DiskImage
	for _, name := range names {
		images = append(images, c.Host(name).CopyDisk())
	}
	return func() {
		for index, name := range names {
			c.damageDisk(name, func(host *sim.Host) { host.RestoreDisk(images[index]) })
			c.Host(name).Start()
		}
	}
}

// hideFailover keeps n1's fence from the third witness, and every sign of the failover from n0.
func (c *cluster) hideFailover() {
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if packet.From.Name == "n1" {
			return packet.To != "n0" && (packet.To != oldWitnesses[2] || message.GetFenceWitness() == nil)
		}
		return packet.To != "n0" || message.GetRejection() == nil && packet.From.Name != "n2" // Only a silent follower is replaced.
	})
}

func TestReplacedOwnerCannotCommitThroughWitnessesThatLostTheFence(t *testing.T) {
	t.Parallel()
	c, first := startWithSeparateWitnesses(t)
	rollBack := c.copyDisks(oldWitnesses[:2]...)
	c.nodes["n0"].control.SetConnected(false)
	c.Host("n0").Pause()
	c.hideFailover()
	c.Isolate(oldWitnesses[2])
	second := first.history.startOn("n1", "n2")
	c.waitUntil(time.Second, "n1 adopts the log", func() bool { return second.isAdopted })
	c.Host("n1").Pause()
	c.RunFor(time.Second)

	rollBack()
	c.Heal()
	c.Host("n0").Resume()
	requireNoCommit(t, first)
	require.NotContains(t, first.listReplicas(), "n1")
	require.NotContains(t, first.listReplicas(), "n2")

	if c.enablesClaims {
		c.Intercept = nil // To replace the restarted witnesses, n1 must close their range, which needs the third one.
	}
	c.Host("n1").Resume()
	second.commitEntries(1, 100)
	second.requireComplete()
}

// A claim needs all three witnesses, so the owner can pass it unnoticed only if all of them lose it.
func TestClaimIsRepeatedOnWitnessesThatRestartBeforeTheAssignment(t *testing.T) {
	t.Parallel()
	c, first := startWithSeparateWitnesses(t)
	first = first.history.reopenWithClaims()
	rollBack := c.copyDisks(oldWitnesses...)
	c.interceptMessages(func(packet sim.Packet, _ *replogpb.Message) bool {
		return packet.From.Name != "n1" || packet.To != "n0"
	})
	first.history.claimOn("n1", "n2", false)
	c.RunFor(2 * testRoundTrip)
	claimed := c.nodes["n1"].service.logs[first.history.task]
	require.True(t, claimed.witnesses.isFenceComplete())
	c.Isolate("n1")

	rollBack()
	first.commitEntries(1, 100)
	require.NotEqual(t, phaseClosed, claimed.phase, "the claim has expired")

	c.Heal()
	second := first.history.startOn("n1", "n2")
	c.Intercept = nil
	second.waitUntilCommitted(5 * time.Second)
	second.commitEntries(1, 100)
	second.requireComplete()
}
