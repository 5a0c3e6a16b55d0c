package placement

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxNodeFootprint keeps a node's memory for idle tasks within a few hundred MiB.
var maxNodeFootprint = footprint{taskCount: 1200, connectionCount: 65536}

// footprint counts tasks, and their connections to upstream and downstream tasks. Each edge has two.
type footprint struct{ taskCount, connectionCount float64 }

func (f footprint) addShare(other footprint, nodeCount int) footprint {
	return footprint{f.taskCount + other.taskCount/float64(nodeCount), f.connectionCount + other.connectionCount/float64(nodeCount)}
}

// measureStages returns the footprint of each stage of definition.
func measureStages(definition *furrowv1.PipelineSpec) []footprint {
	stages := definition.GetStages()
	footprints := make([]footprint, len(stages))
	for index, stage := range stages {
		footprints[index].taskCount = float64(stage.GetParallelism())
		for _, input := range stage.GetInputs() {
			if inputIndex, found := spec.FindStage(definition, input); found {
				edgeCount := float64(stage.GetParallelism() * stages[inputIndex].GetParallelism())
				footprints[index].connectionCount += edgeCount
				footprints[inputIndex].connectionCount += edgeCount
			}
		}
	}
	return footprints
}

// estimatePeakFootprint returns the most that definition adds to one of nodes, if each stage is spread evenly over those
// that match it. The stages that match none may all go to one future node.
func estimatePeakFootprint(nodes []*controlstate.Node, definition *furrowv1.PipelineSpec) (peak footprint) {
	byNode := make(map[*controlstate.Node]footprint, len(nodes))
	for index, total := range measureStages(definition) {
		matching, _ := SelectMatchingNodes(nodes, definition.GetStages()[index])
		if len(matching) == 0 {
			matching = []*controlstate.Node{nil}
		}
		for _, node := range matching {
			sum := byNode[node].addShare(total, len(matching))
			byNode[node], peak = sum, footprint{max(peak.taskCount, sum.taskCount), max(peak.connectionCount, sum.connectionCount)}
		}
	}
	return peak
}

// The bounds of the limit for all definitions together. Every node holds them in memory, and several times on its disk.
const (
	minDefinitionBytes    = 2 << 20
	maxDefinitionBytes    = 32 << 20
	definitionDiskDivisor = 16
)

// definitionCost is what a stored definition needs.
type definitionCost struct {
	byteCount int
	total     footprint
}

// FootprintChecker remembers the cost of each stored definition, so that a submission does not measure thousands again. Its
// zero value is ready.
type FootprintChecker struct {
	costs map[*furrowv1.PipelineSpec]definitionCost
}

// sumCosts returns the cost of those pipelines that have another name, and the definition of the named one or nil.
func (c *FootprintChecker) sumCosts(pipelines []*controlstate.Pipeline, name string) (sum definitionCost, replaced *furrowv1.PipelineSpec) {
	costs := make(map[*furrowv1.PipelineSpec]definitionCost, len(pipelines))
	for _, pipeline := range pipelines {
		cost, isKnown := c.costs[pipeline.Spec]
		if !isKnown {
			cost.byteCount = pipeline.Spec.SizeVT()
			for _, stage := range measureStages(spec.GetDefinition(pipeline.Spec)) {
				cost.total = cost.total.addShare(stage, 1)
			}
		}
		if costs[pipeline.Spec] = cost; pipeline.Spec.GetName() == name {
			replaced = pipeline.Spec
		} else {
			sum = definitionCost{sum.byteCount + cost.byteCount, sum.total.addShare(cost.total, 1)}
		}
	}
	c.costs = costs
	return sum, replaced
}

func checkDefinitionBytes(nodes []*controlstate.Node, totalBytes int, definition *furrowv1.PipelineSpec) error {
	var diskLimits []int64
	for _, node := range nodes {
		diskLimits = append(diskLimits, node.DiskLimit)
	}
	slices.Sort(diskLimits)
	if limit := min(max(diskLimits[len(nodes)/2]/definitionDiskDivisor, minDefinitionBytes), maxDefinitionBytes); int64(totalBytes) > limit {
		return errcode.New(errcode.TooLarge, "with pipeline %q, all definitions would have %d bytes; the limit is %d; put large settings in an artifact",
			definition.GetName(), totalBytes, limit)
	}
	return nil
}

// CheckFootprint returns TOO_LARGE if nodes cannot hold definition beside pipelines. It replaces the pipeline of its name,
// and is always admitted if it needs no more than that. nodes must not be empty.
func (c *FootprintChecker) CheckFootprint(nodes []*controlstate.Node, pipelines []*controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	others, replaced := c.sumCosts(pipelines, definition.GetName())
	if replaced.SizeVT() < definition.SizeVT() {
		if err := checkDefinitionBytes(nodes, others.byteCount+definition.SizeVT(), definition); err != nil {
			return err
		}
	}
	added := estimatePeakFootprint(nodes, definition)
	if replaced != nil {
		if peak := estimatePeakFootprint(nodes, spec.GetDefinition(replaced)); added.taskCount <= peak.taskCount && added.connectionCount <= peak.connectionCount {
			return nil
		}
	}
	total := added.addShare(others.total, len(nodes))
	if total.taskCount > maxNodeFootprint.taskCount || total.connectionCount > maxNodeFootprint.connectionCount {
		return errcode.New(errcode.TooLarge, "with pipeline %q, a node would have about %.0f tasks with %.0f connections to other tasks; the limits are "+
			"%.0f and %.0f; lower the parallelism, or add nodes that meet the constraints",
			definition.GetName(), total.taskCount, total.connectionCount, maxNodeFootprint.taskCount, maxNodeFootprint.connectionCount)
	}
	return nil
}
