package experiment

import (
	"fmt"
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

var simulatedActions = []scenario.Action{
	scenario.Disconnect, scenario.PowerLoss, scenario.Pause, scenario.Degrade, scenario.FillDisk, scenario.SlowDisk,
	scenario.LimitCPU, scenario.LoadBurst, scenario.StallConsumer, scenario.CutBackhaul, scenario.Roam,
}

// fault is a fault that has started.
type fault struct {
	scenario.Fault
	nodes     []string
	period    measure.Period
	latencies measure.Histogram
}

func checkFaultSupport(definition scenario.Fault) error {
	switch {
	case !slices.Contains(simulatedActions, definition.Action):
		return fmt.Errorf("action %s is not simulated: expected one of %v", definition.Action, simulatedActions)
	case definition.Return != "" && definition.Return != scenario.IntactDisk:
		return fmt.Errorf("return %s is not simulated: expected %s", definition.Return, scenario.IntactDisk)
	case (definition.Action == scenario.LoadBurst || definition.Action == scenario.StallConsumer) && !definition.Select.All:
		return fmt.Errorf("action %s is simulated only with select.all", definition.Action)
	case definition.Network.Fades != nil:
		return fmt.Errorf("network.fades of action %s is not simulated", definition.Action)
	}
	return nil
}

// InjectFault starts definition on the named nodes now, regardless of its At. It panics if that is not simulated.
func (e *Experiment) InjectFault(definition scenario.Fault, nodes ...string) {
	if err := checkFaultSupport(definition); err != nil {
		panic(err)
	}
	injected := &fault{Fault: definition, nodes: nodes, period: measure.Period{Start: e.World.Now(), End: math.MaxInt64}}
	if definition.Action == scenario.LoadBurst {
		injected.nodes = nil
		e.SetLoadFactor(e.loadFactor * definition.Factor)
	}
	if definition.Action == scenario.StallConsumer {
		injected.nodes = nil
		e.setConsumersStalled(true)
	}
	if definition.Action.SilencesNode() {
		e.openOutages(nodes)
	}
	e.meter.faults = append(e.meter.faults, injected)
	if definition.Action == scenario.CutBackhaul {
		e.applyLinkFaults()
	}
	for _, name := range injected.nodes {
		if host := e.World.Host(name); definition.Action == scenario.Roam { // It is silent until the end, so it can move now.
			cells := e.World.Mesh.ListAdjacentCells(host.Cell)
			host.Cell = cells[e.World.Random.IntN(len(cells))]
		}
		e.applyFaults(e.World.Host(name))
	}
	if definition.For > 0 {
		e.World.After(definition.For, func() { e.endFault(injected) })
	}
}

// openOutages starts a failover sample for each task of nodes, and publishes a probe so that it has an input.
func (e *Experiment) openOutages(nodes []string) {
	for _, id := range e.Plan.Topology.ListAllTasks() {
		record := e.GetTask(e.GetTaskID(id))
		if _, isOpen := e.meter.outages[id]; !isOpen && slices.Contains(nodes, record.Owner.Name) {
			e.meter.outages[id] = outage{start: e.World.Now(), epoch: max(record.Epoch, e.meter.tokens[id])}
			source := e.producers[e.Plan.FindProbeProducer(id)]
			source.publish(source.generator.DrawProbe(id, e.World.Now()))
		}
	}
}

func (e *Experiment) endFault(ended *fault) {
	if !ended.period.Contains(e.World.Now()) {
		return
	}
	ended.period.End = e.World.Now()
	if ended.Action == scenario.LoadBurst {
		e.SetLoadFactor(e.loadFactor / ended.Factor)
	}
	if ended.Action == scenario.StallConsumer {
		e.setConsumersStalled(false)
	}
	if ended.Action == scenario.CutBackhaul {
		e.applyLinkFaults()
	}
	for _, name := range ended.nodes {
		e.applyFaults(e.World.Host(name))
	}
}

func (e *Experiment) applyLinkFaults() {
	var links []mesh.Link
	for _, active := range e.meter.faults {
		if active.Action == scenario.CutBackhaul && active.period.Contains(e.World.Now()) {
			links = append(links, mesh.Link(active.Zones))
		}
	}
	e.World.SetDownLinks(links...)
}

// applyFaults combines the settings of the host's class with its active faults.
func (e *Experiment) applyFaults(host *sim.Host) {
	class, isActive := e.classes[host.Name], map[scenario.Action]bool{}
	host.SyncDelay, host.DiskCapacity, host.CPULimit, host.Link = class.FsyncDelay, int64(class.DiskLimit), 0, sim.HostLink{}
	e.World.Rejoin(host.Name)
	for _, active := range e.meter.faults {
		if !active.period.Contains(e.World.Now()) || !slices.Contains(active.nodes, host.Name) {
			continue
		}
		switch isActive[active.Action] = true; active.Action {
		case scenario.Disconnect, scenario.Roam:
			e.World.Isolate(host.Name)
		case scenario.PowerLoss:
			host.Crash()
		case scenario.Pause:
			host.Pause()
		case scenario.Degrade:
			host.Link = convertNetwork(active.Network)
		case scenario.FillDisk:
			host.DiskCapacity = host.Env().Store.Usage().LiveBytes
		case scenario.SlowDisk:
			host.SyncDelay = active.FsyncDelay
		case scenario.LimitCPU:
			host.CPULimit = active.Factor * e.baselineCPU[host.Name]
		}
	}
	if !isActive[scenario.PowerLoss] {
		host.Start()
	}
	if !isActive[scenario.Pause] {
		host.Resume()
	}
}

func convertNetwork(network scenario.Network) sim.HostLink {
	return sim.HostLink{
		Delay: getOrZero(network.RTT) / 2, Jitter: getOrZero(network.Jitter), Loss: getOrZero(network.Loss),
		BytesPerSecond: int64(getOrZero(network.NodeBandwidth)) / 8,
	}
}

func getOrZero[T any](optional *T) (value T) {
	if optional != nil {
		value = *optional
	}
	return value
}

func (e *Experiment) scheduleFade(host *sim.Host) {
	if fades := e.scenario.Network.Fades; fades != nil {
		e.World.After(time.Duration(e.World.Random.ExpFloat64()*float64(fades.MeanInterval)), func() {
			host.Fade(fades.Min + e.World.DrawDuration(fades.Max-fades.Min))
			e.scheduleFade(host)
		})
	}
}
