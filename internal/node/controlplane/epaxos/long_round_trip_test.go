package epaxos

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// inflatedNetwork reports round-trip times that are longer by cluster.addedRoundTripTime, but delays no message.
type inflatedNetwork struct {
	platform.Network
	cluster *cluster
}

func (n inflatedNetwork) RoundTripTime(name string) time.Duration {
	return n.Network.RoundTripTime(name) + n.cluster.addedRoundTripTime
}

func TestConsensusResumesAfterLongRoundTrips(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	runWithoutMessages := func(startWork func()) {
		c.addedRoundTripTime, c.world.Intercept = time.Minute, func(sim.Packet) bool { return false }
		startWork()
		c.world.RunFor(time.Second)
		c.addedRoundTripTime, c.world.Intercept = 0, nil
	}
	var proposed operation
	runWithoutMessages(func() { proposed = c.proposeWrite(0, 0) })
	c.waitUntil(2*time.Second, "execution", func() bool { return c.history.hasExecuted(proposed) })

	runWithoutMessages(func() { c.shutDownAndStart(listRange(0, 5)...) })
	c.waitForVoters(4*time.Second, listRange(0, 5)...)
}
