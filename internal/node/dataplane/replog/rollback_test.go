package replog

import (
	"testing"
	"time"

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
		return packet.To != "n0" || message.GetRejection() == nil
	})
}

func TestReplacedOwnerCannotCommitThroughWitnessesThatLostTheFence(t *testing.T) {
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

	c.Host("n1").Resume()
	second.commitEntries(1, 100)
	second.requireComplete()
}

func TestClaimIsRepeatedOnWitnessesThatRestartBeforeTheAssignment(t *testing.T) {
	c, first := startWithSeparateWitnesses(t)
	first = first.history.reopenWithClaims()
	rollBack := c.copyDisks(oldWitnesses[:2]...)
	c.hideFailover()
	first.history.claimOn("n1", "n2", false)
	c.RunFor(2 * testRoundTrip)
	c.Isolate("n1")

	rollBack()
	first.commitEntries(1, 100)

	c.Heal()
	second := first.history.startOn("n1", "n2")
	c.Intercept = nil
	second.waitUntilCommitted(5 * time.Second)
	second.commitEntries(1, 100)
	second.requireComplete()
}
