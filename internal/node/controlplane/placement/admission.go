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
	byNode := map[*controlstate.Node]footprint{}
	for index, total := range measureStages(definition) {
		matching, _ := SelectMatchingNodes(nodes, definition.GetStages()[index])
		if len(matching) == 0 {
			matching = []*controlstate.Node{nil}
		}
		for _, node := range matching {
			byNode[node] = byNode[node].addShare(total, len(matching))
			peak = footprint{max(peak.taskCount, byNode[node].taskCount), max(peak.connectionCount, byNode[node].connectionCount)}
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

func checkDefinitionBytes(nodes []*controlstate.Node, pipelines []*controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	totalBytes, diskLimits := definition.SizeVT(), []int64{}
	for _, pipeline := range pipelines {
		if pipeline.Spec.GetName() != definition.GetName() {
			totalBytes += pipeline.Spec.SizeVT()
		} else if pipeline.Spec.SizeVT() >= definition.SizeVT() {
			return nil
		}
	}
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
func CheckFootprint(nodes []*controlstate.Node, pipelines []*controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	if err := checkDefinitionBytes(nodes, pipelines, definition); err != nil {
		return err
	}
	added := estimatePeakFootprint(nodes, definition)
	total := added
	for _, pipeline := range pipelines {
		existing := spec.GetDefinition(pipeline.Spec)
		if existing.GetName() != definition.GetName() {
			for _, stage := range measureStages(existing) {
				total = total.addShare(stage, len(nodes))
			}
		} else if replaced := estimatePeakFootprint(nodes, existing); added.taskCount <= replaced.taskCount && added.connectionCount <= replaced.connectionCount {
			return nil
		}
	}
	if total.taskCount > maxNodeFootprint.taskCount || total.connectionCount > maxNodeFootprint.connectionCount {
		return errcode.New(errcode.TooLarge, "with pipeline %q, a node would have about %.0f tasks with %.0f connections to other tasks; the limits are "+
			"%.0f and %.0f; lower the parallelism, or add nodes that meet the constraints",
			definition.GetName(), total.taskCount, total.connectionCount, maxNodeFootprint.taskCount, maxNodeFootprint.connectionCount)
	}
	return nil
}
