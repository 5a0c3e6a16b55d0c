package simulator

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

// forkTime is enough for a founder and two new nodes to become three voters.
const forkTime = 10 * time.Second

// runOutageRound first waits for the scheduled ends of earlier faults, which would start hosts and repair links.
func (t *trial) runOutageRound() error {
	t.cluster.World.RunFor(2 * maxFaultDuration)
	return drawElement(t.cluster.World.Random, t.runShutdownRound, t.runFounderRollbackRound)()
}

// runShutdownRound cuts the power of all nodes of a healthy cluster in the middle of requests. Some voters return only
// after the others have resumed without them.
func (t *trial) runShutdownRound() error {
	world, voters := t.cluster.World, listExpectedVoters(t.cluster.DrawActiveNode().Control.State())
	spareCount := len(voters) - max(3, len(voters)/2+1)
	if spareCount == 0 {
		return nil
	}
	t.counts["fault: shutdown with partial return"]++
	for range 3 {
		t.publishMessage()
		t.submitProbe()
		world.RunFor(world.DrawDuration(publishInterval))
	}
	var absent []string
	for _, index := range world.Random.Perm(len(voters))[:max(1, spareCount-world.Random.IntN(2))] {
		absent = append(absent, voters[index].Name)
	}
	t.cluster.events.logger.Info("SHUTDOWN", "absent", absent)
	for _, host := range world.Hosts() {
		host.Crash()
	}
	for _, host := range world.Hosts() {
		if !slices.Contains(absent, host.Name) {
			world.After(world.DrawDuration(maxFaultDuration), func() { t.faults.startHost(host) })
		}
	}
	world.RunFor(maxFaultDuration)
	if err := t.cluster.WaitUntil(func() error { return t.readPipeline(t.cluster.DrawActiveNode().Env.Self.Name) }); err != nil {
		return fmt.Errorf("liveness: the voters %v did not resume without %v: %w", voters, absent, err)
	}
	t.publishMessage()
	t.submitProbe()
	world.RunFor(submitTimeout + world.DrawDuration(maxRoundDuration))
	for _, name := range absent {
		world.Host(name).Start()
	}
	return t.checkRecovery()
}

// runFounderRollbackRound requires that the founder's disk from the bootstrap forms no second cluster.
func (t *trial) runFounderRollbackRound() error {
	if t.faults.isRetired[t.cluster.World.Hosts()[0].Name] {
		return nil
	}
	t.counts["fault: stale founder"]++
	t.faults.diskLossCount++
	for _, name := range t.cluster.PartitionStaleFounder() {
		if err := t.readPipeline(name); errcode.Of(err) != errcode.NoQuorum {
			return fmt.Errorf("P6: %s is cut off with the rolled-back founder; expected NO_QUORUM, got code %q", name, errcode.Of(err))
		}
	}
	t.cluster.World.Heal()
	return t.checkRecovery()
}

func (t *trial) readPipeline(through string) error {
	return t.cluster.Execute(t.cluster.Node(through), controlstate.ReadPipeline{ID: t.pipeline.ID})
}

// PartitionStaleFounder runs the founder, on its disk from the bootstrap, and two new nodes in a partition for forkTime.
// It returns the names of the three.
func (c *Cluster) PartitionStaleFounder() (names []string) {
	founder, others := c.World.Hosts()[0], slices.Clone(c.World.Hosts()[1:])
	c.events.logger.Info("STALE FOUNDER")
	founder.RestoreDisk(c.bootstrapImage)
	founder.Start()
	for _, host := range []*sim.Host{founder, c.AddNode(), c.AddNode()} {
		names = append(names, host.Name)
		for _, other := range others {
			c.World.Block(host.Name, other.Name)
			c.World.Block(other.Name, host.Name)
		}
	}
	c.World.RunFor(forkTime)
	return names
}
