package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/platform/sim/mesh"
)

const (
	meshCellCount, meshColumnCount = 4, 2
	// roamingTime lets the nodes measure their new cells, and move their replicas, witnesses and voters.
	roamingTime = 90 * time.Second
)

var meshFaultKinds = []faultKind{
	{"roam", (*faultInjector).exchangeCells},
	{"roam", (*faultInjector).exchangeCells},
	{"roam", (*faultInjector).exchangeCells},
	{"lost cell", (*faultInjector).disconnectCell},
	{"cut backhaul", (*faultInjector).cutBackhaul},
}

// RunMeshTrial is RunTrial with the node's own transport, on a mesh whose nodes roam. At its end, one cell is lost for good.
func RunMeshTrial(seed uint64) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 11))
		t.useChecksOfFixedGraph()
		t.editOptions = func(options *Options) {
			options.NodeCount, options.ZoneCount = meshCellCount*drawElement(random, 2, 3, 4), meshCellCount
			options.Link = sim.Link{Loss: 0.005, BytesPerSecond: 2_500_000, HasTransport: true}
			options.Mesh = &mesh.Config{
				CellCount: meshCellCount, ColumnCount: meshColumnCount, ConvergenceTime: time.Second,
				Cell: mesh.Hop{Delay: 3 * time.Millisecond, ChannelCount: 1}, Backhaul: mesh.Hop{Delay: 6 * time.Millisecond, ChannelCount: 1},
			}
		}
		if err := t.start(seed, random, drawPipelineFile); err != nil {
			return err
		}
		t.faults.kinds = slices.Concat(faultKinds, meshFaultKinds)
		if err := t.cluster.WaitUntil(t.cluster.checkGeography); err != nil {
			return err
		}
		if err := t.runRounds(); err != nil {
			return err
		}
		return t.runCellLoss()
	})
}

func (c *Cluster) checkGeography() error {
	for _, member := range c.ListActiveNodes() {
		if !member.Control.State().HasGeography() {
			return fmt.Errorf("node %v knows no geography", member.Env.Self)
		}
	}
	return nil
}

// runCellLoss requires delivery and a quorum while all nodes of a cell are silent.
func (t *trial) runCellLoss() error {
	world := t.cluster.World
	world.RunFor(roamingTime)
	cell := world.Random.IntN(meshCellCount)
	t.cluster.events.logger.Info("CELL LOST", "cell", cell)
	for _, host := range t.faults.listHostsInCell(cell) {
		host.Crash()
	}
	for keyIndex := range keyCount {
		t.publishWithKey(keyIndex, 0)
	}
	if err := t.checkRecovery(); err != nil {
		return fmt.Errorf("after the loss of cell %d: %w", cell, err)
	}
	return nil
}

func (f *faultInjector) listHostsInCell(cell int) []*sim.Host {
	return slices.DeleteFunc(slices.Clone(f.world.Hosts()), func(host *sim.Host) bool { return host.Cell != cell })
}

// exchangeCells keeps the size of each cell.
func (f *faultInjector) exchangeCells(host *sim.Host) func() {
	other := f.drawHost()
	if f.isRetired[other.Name] {
		return nil
	}
	host.Cell, other.Cell = other.Cell, host.Cell
	return func() {}
}

func (f *faultInjector) disconnectCell(host *sim.Host) func() {
	return f.blockLinks(func(from, to *sim.Host) bool { return from.Cell == host.Cell || to.Cell == host.Cell })
}

func (f *faultInjector) cutBackhaul(host *sim.Host) func() {
	f.world.SetDownLinks(mesh.Link{host.Cell, drawElement(f.world.Random, f.world.Mesh.ListAdjacentCells(host.Cell)...)})
	return func() { f.world.SetDownLinks() }
}
