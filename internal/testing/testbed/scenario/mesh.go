package scenario

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform/sim/mesh"
)

// maxCellCount bounds the time for computing routes.
const maxCellCount = 1024

// Mesh makes each zone a cell on a grid.
type Mesh struct {
	Columns     int           `yaml:"columns"`
	Cell        MeshCell      `yaml:"cell"`
	Backhaul    MeshHop       `yaml:"backhaul"`
	Convergence time.Duration `yaml:"convergence"`
}

// MeshHop describes a backhaul link, or one channel of a cell. A Bandwidth of zero is unlimited.
type MeshHop struct {
	RTT       time.Duration `yaml:"rtt"`
	Jitter    time.Duration `yaml:"jitter"`
	Loss      float64       `yaml:"loss"`
	Bandwidth Bandwidth     `yaml:"bandwidth"`
}

// MeshCell describes the medium that the nodes and clients of a cell share. Without Channels, it has one.
type MeshCell struct {
	MeshHop    `yaml:",inline"`
	AccessTime time.Duration `yaml:"access_time"`
	Channels   *float64      `yaml:"channels"`
}

func (h MeshHop) convert() mesh.Hop {
	return mesh.Hop{Delay: h.RTT / 2, Jitter: h.Jitter, Loss: h.Loss, BitsPerSecond: int64(h.Bandwidth), ChannelCount: 1}
}

// BuildMeshConfig returns nil for a flat network.
func (s *Scenario) BuildMeshConfig() *mesh.Config {
	definition := s.Network.Mesh
	if definition == nil {
		return nil
	}
	config := &mesh.Config{
		CellCount: s.Zones, ColumnCount: definition.Columns, ConvergenceTime: definition.Convergence,
		Cell: definition.Cell.convert(), Backhaul: definition.Backhaul.convert(),
	}
	config.Cell.AccessTime, config.Cell.ChannelCount = definition.Cell.AccessTime, *cmp.Or(definition.Cell.Channels, new(1.0))
	return config
}

// ComputeTypicalRTT returns the rtt of a flat network, or the mean between two cells of a mesh.
func (s *Scenario) ComputeTypicalRTT() time.Duration {
	if config := s.BuildMeshConfig(); config != nil {
		return 2 * config.ComputeMeanPath().Delay
	}
	return *cmp.Or(s.Network.RTT, new(time.Duration))
}

// ComputeTypicalJitter is ComputeTypicalRTT for the jitter.
func (s *Scenario) ComputeTypicalJitter() time.Duration {
	if config := s.BuildMeshConfig(); config != nil {
		return config.ComputeMeanPath().Jitter
	}
	return *cmp.Or(s.Network.Jitter, new(time.Duration))
}

// LocateClients returns the cells of the producers and of the consumer of a pipeline. pipelineIndex counts the copies
// of all entries of Pipelines. They take the cells in ascending and descending order in turns, which evens out a
// rate_skew.
func (s *Scenario) LocateClients(pipelineIndex int) (producerCell, consumerCell int) {
	if producerCell = pipelineIndex % s.Zones; pipelineIndex/s.Zones%2 == 1 {
		producerCell = s.Zones - 1 - producerCell
	}
	templateIndex, copyIndex := 0, pipelineIndex
	for ; copyIndex >= s.Pipelines[templateIndex].Count; templateIndex++ {
		copyIndex -= s.Pipelines[templateIndex].Count
	}
	if zones := s.Pipelines[templateIndex].ConsumerZones; len(zones) > 0 {
		return producerCell, zones[copyIndex%len(zones)]
	}
	return producerCell, producerCell
}

func (v *validator) validateMesh() {
	network := v.scenario.Network
	if network.Mesh == nil {
		return
	}
	definition := network.Mesh
	v.require(network.RTT == nil && network.Jitter == nil && network.Loss == nil,
		"network.mesh replaces network.rtt, network.jitter and network.loss: expected none of them")
	v.require(v.scenario.Zones <= maxCellCount, "zones %d exceeds the %d cells of a mesh", v.scenario.Zones, maxCellCount)
	v.require(definition.Columns > 0, "network.mesh.columns %d must be positive", definition.Columns)
	v.require(definition.Convergence >= 0, "network.mesh.convergence %v is negative", definition.Convergence)
	v.require(definition.Cell.AccessTime >= 0, "network.mesh.cell.access_time %v is negative", definition.Cell.AccessTime)
	if channels := definition.Cell.Channels; channels != nil {
		v.require(isFiniteNonNegative(*channels) && *channels > 0, "network.mesh.cell.channels %v must be positive and finite", *channels)
	}
	validateHop := func(path string, hop MeshHop) {
		v.validateNetwork(path, Network{RTT: &hop.RTT, Jitter: &hop.Jitter, Loss: &hop.Loss})
	}
	validateHop("network.mesh.cell", definition.Cell.MeshHop)
	validateHop("network.mesh.backhaul", definition.Backhaul)
}

// validateCells reports whether cells exist.
func (v *validator) validateCells(path string, cells []int) bool {
	exist := !slices.ContainsFunc(cells, func(cell int) bool { return cell < 0 || cell >= v.scenario.Zones })
	v.require(exist, "%s %v is outside [0, %d]", path, cells, v.scenario.Zones-1)
	v.require(len(cells) == 0 || v.scenario.Network.Mesh != nil, "%s needs network.mesh", path)
	return exist
}

func (v *validator) validateMeshFault(path string, fault Fault) {
	config := v.scenario.BuildMeshConfig()
	v.require(fault.Network.Mesh == nil, "%s.network.mesh cannot change during a run", path)
	v.require(config != nil || fault.Select.Cells == 0, "%s.select.cells needs network.mesh", path)
	if fault.Action == Roam {
		v.require(config != nil && config.CellCount > 1, "%s.action %s needs network.mesh and at least 2 zones", path, Roam)
		v.require(fault.For > 0, "%s.for must be set for the action %s", path, Roam)
	}
	if fault.Action != CutBackhaul {
		return
	}
	v.require(fault.Select == Selector{}, "%s.select must not be set for the action %s", path, CutBackhaul)
	if v.validateCells(path+".zones", fault.Zones) && config != nil && config.ColumnCount > 0 {
		v.require(len(fault.Zones) == 2 && config.CountLinksBetween(fault.Zones[0], fault.Zones[1]) == 1,
			"%s.zones %v is invalid: expected two adjacent cells in a grid of %d columns", path, fault.Zones, config.ColumnCount)
	}
}
