package coordinator

import (
	"time"

	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

// shareInterval is how often the usage of the mesh is read, and its hops are divided anew among the machines.
const shareInterval = 100 * time.Millisecond

// changeMesh applies change on all machines, after the earlier changes.
func (s *session) changeMesh(change worker.MeshChange) {
	if err := change.Apply(s.mesh); err != nil {
		s.abort(err)
	}
	for _, m := range s.machines {
		s.enqueueCall(&m.meshCalls, m, "ChangeMesh", change)
	}
}

// locateNodes tells all radios the cells of nodes.
func (f *fleet) locateNodes(nodes ...*node) {
	if f.mesh == nil {
		return
	}
	var change worker.MeshChange
	for _, n := range nodes {
		n.component = f.mesh.FindComponent(n.cell)
		change.Locations = append(change.Locations, worker.NodeLocation{Addresses: n.addresses, Cell: n.cell})
	}
	f.changeMesh(change)
}

// moveToAdjacentCells starts a roam. Its nodes are disconnected until it ends, so they can change their cells now.
func (f *fleet) moveToAdjacentCells(roam *fault) {
	for _, n := range roam.nodes {
		n.cell = drawSubset(f.newRandom("roam", roam.logged.Index, n.name), f.mesh.ListAdjacentCells(n.cell), 1)[0]
	}
	f.locateNodes(roam.nodes...)
}

// reconcileLinks makes the backhaul match the active faults now, and the routes after the convergence time.
func (i *injector) reconcileLinks() {
	var links []mesh.Link
	for _, active := range i.active {
		if active.Action == scenario.CutBackhaul {
			links = append(links, mesh.Link(active.Zones))
		}
	}
	sendLinks := func() {
		i.changeMesh(worker.MeshChange{SetsLinks: true, DownLinks: i.downLinks, AvoidedLinks: i.avoidedLinks})
	}
	i.downLinks = links
	sendLinks()
	for _, n := range i.nodes {
		n.component = i.mesh.FindComponent(n.cell)
	}
	i.loop.AfterFunc(i.mesh.ConvergenceTime, func() {
		i.avoidedLinks = links
		sendLinks()
	})
}

// isBackhaulIntact is also true in a flat network.
func (f *fleet) isBackhaulIntact() bool { return len(f.downLinks) == 0 && len(f.avoidedLinks) == 0 }

// shareMesh records the usage of the mesh and divides it among the machines, until the run ends.
func (s *session) shareMesh() error {
	totals, readAt := make([]mesh.Usage, len(s.machines)), s.now()
	for ticks := time.Tick(shareInterval); ; <-ticks {
		samples := make([]mesh.Sample, len(s.machines))
		err := s.forEachMachine(func(m *machine) error { return m.call(s.ctx, "ReadMeshSample", worker.Empty{}, &samples[m.index]) })
		if err != nil {
			return err
		}
		now := s.now()
		used := &measure.MeshUsed{CellCount: s.mesh.CellCount, Elapsed: now - readAt}
		for index, sample := range samples {
			samples[index].Usage, totals[index] = sample.Usage.Subtract(totals[index]), sample.Usage
			used.Usage = used.Usage.Add(samples[index].Usage)
		}
		readAt = now
		s.loop.Post(func() { s.recordEvent(now, "", used) })
		if len(s.machines) == 1 {
			continue
		}
		allocations := mesh.AllocateHops(samples, used.Elapsed)
		if err := s.forEachMachine(func(m *machine) error { return m.call(s.ctx, "SetMeshAllocations", allocations[m.index], nil) }); err != nil {
			return err
		}
	}
}
