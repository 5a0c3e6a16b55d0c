package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// cpuTolerance absorbs the rounding of sums such as ten times 0.1.
	cpuTolerance = 1e-6
	// maxNeighborCount bounds the upstream or downstream tasks that one choice considers.
	maxNeighborCount = 4
	// maxQuotedLength bounds the characters of a requirement that the reason of each task repeats.
	maxQuotedLength = 500
)

// reservation is the cpu and memory that tasks reserve.
type reservation struct {
	cpu float64
	// memoryBytes is a float so that no sum of user-supplied values overflows.
	memoryBytes float64
}

// addTasks returns r with count more tasks of stage. count may be negative.
func (r reservation) addTasks(stage *furrowv1.StageSpec, count int) reservation {
	return reservation{
		cpu:         r.cpu + float64(count)*stage.GetCpu(),
		memoryBytes: r.memoryBytes + float64(count)*float64(stage.GetMemoryBytes()),
	}
}

// addMemory is addTasks for memory alone.
func (r reservation) addMemory(stage *furrowv1.StageSpec, count int) reservation {
	return reservation{cpu: r.cpu, memoryBytes: r.addTasks(stage, count).memoryBytes}
}

// hasStandbyInstance reports whether the standby of task runs its code before a failover.
func hasStandbyInstance(task *controlstate.Task, stage *furrowv1.StageSpec) bool {
	return stage.GetStandby() || task.GetRecovery().NeedsHotStandby
}

// fitsNode checks the resources that stage reserves. A node that reports no capacity has no limit.
func (r reservation) fitsNode(node *controlstate.Node, stage *furrowv1.StageSpec) bool {
	return (stage.GetCpu() == 0 || node.CPU == 0 || r.cpu <= node.CPU+cpuTolerance) &&
		(stage.GetMemoryBytes() == 0 || node.MemoryBytes == 0 || r.memoryBytes <= float64(node.MemoryBytes))
}

// ReservesCapacity reports whether the tasks of stage reserve cpu or memory.
func ReservesCapacity(stage *furrowv1.StageSpec) bool {
	return stage.GetCpu() > 0 || stage.GetMemoryBytes() > 0
}

// FindStage returns the stage of a task, or nil if its pipeline does not exist.
func FindStage(state *controlstate.State, task ident.TaskID) *furrowv1.StageSpec {
	pipeline, found := state.Pipeline(task.Pipeline())
	if !found || task.StageIndex() >= len(pipeline.Spec.GetStages()) {
		return nil
	}
	return pipeline.GetTaskStage(task)
}

// isEligible reports whether node may run the tasks of stage, given enough free capacity.
func isEligible(node *controlstate.Node, stage *furrowv1.StageSpec) bool {
	return node.Status == controlstate.NodeUp && matchesConstraints(node, stage) && hasHandler(node, stage)
}

func matchesConstraints(node *controlstate.Node, stage *furrowv1.StageSpec) bool {
	return node.MeetsConstraints(stage)
}

func hasHandler(node *controlstate.Node, stage *furrowv1.StageSpec) bool {
	return stage.GetHandler() == "" || slices.Contains(node.Handlers, stage.GetHandler())
}

// listConsumers returns the downstream tasks whose owners are candidates to follow task, best first.
func listConsumers(state *controlstate.State, task ident.TaskID) []ident.TaskID {
	return selectNeighbors(state.DownstreamTasks(task), task)
}

// selectNeighbors starts at the task's own partition, so that the partitions of a stage choose different neighbors.
func selectNeighbors(neighbors []ident.TaskID, task ident.TaskID) []ident.TaskID {
	selected := make([]ident.TaskID, min(len(neighbors), maxNeighborCount))
	for index := range selected {
		selected[index] = neighbors[(task.Partition()+index)%len(neighbors)]
	}
	return selected
}

// FindUnmetRequirement returns the first requirement of task that none of nodes meets, or "" if one meets them all.
// The result completes a sentence such as "no node has ...".
func (p *Planner) FindUnmetRequirement(task *controlstate.Task, nodes []*controlstate.Node) string {
	stage := FindStage(p.state, task.ID)
	nodes, unmetRequirement := SelectMatchingNodes(nodes, stage)
	if len(nodes) == 0 {
		return unmetRequirement
	}
	if !slices.ContainsFunc(nodes, func(node *controlstate.Node) bool { return p.hasCapacity(node, task, stage) }) {
		return fmt.Sprintf("unreserved cpu %g and memory %s%s", stage.GetCpu(), humanize.IBytes(stage.GetMemoryBytes()), formatQualifier(stage))
	}
	return ""
}

// SelectMatchingNodes returns those of nodes that meet the constraints and have the handler of stage, or else what they lack.
func SelectMatchingNodes(nodes []*controlstate.Node, stage *furrowv1.StageSpec) (matching []*controlstate.Node, unmetRequirement string) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *controlstate.Node) bool { return !node.HasLabels(stage) })
	if len(nodes) == 0 {
		return nil, "the labels " + formatLabels(spec.FormatConstraints(stage))
	}
	nodes = slices.DeleteFunc(nodes, func(node *controlstate.Node) bool { return !spec.SupportsArchitecture(stage, node.Architecture) })
	if len(nodes) == 0 {
		return nil, "the architecture " + strings.Join(spec.ListArchitectures(stage), " or ") + formatQualifier(stage)
	}
	diskBytes := spec.CountArtifactDiskBytes(stage, nodes[0].Architecture)
	nodes = slices.DeleteFunc(nodes, func(node *controlstate.Node) bool { return !matchesConstraints(node, stage) })
	if len(nodes) == 0 {
		return nil, fmt.Sprintf("a disk-limit of %s for the stage's artifacts%s", humanize.IBytes(uint64(diskBytes)), formatQualifier(stage))
	}
	nodes = slices.DeleteFunc(nodes, func(node *controlstate.Node) bool { return !hasHandler(node, stage) })
	if len(nodes) == 0 {
		return nil, fmt.Sprintf("the handler %.*q%s", maxQuotedLength, stage.GetHandler(), formatQualifier(stage))
	}
	return nodes, ""
}

func formatQualifier(stage *furrowv1.StageSpec) string {
	if !spec.HasConstraints(stage) {
		return ""
	}
	return " together with the labels " + formatLabels(spec.FormatConstraints(stage))
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, fmt.Sprintf("%.*s=%.*s", maxQuotedLength, key, maxQuotedLength, labels[key]))
	}
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", maxQuotedLength, strings.Join(pairs, ",")), "\uFFFD")
}
