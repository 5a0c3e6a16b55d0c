package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"furrow.example/furrow/internal/platform/wal"

	"furrow.example/furrow/task"

	"furrow.example/furrow/internal/model/spec"
)

// validator collects every problem of a scenario, so that one run shows them all.
type validator struct {
	scenario   *Scenario
	classSizes map[string]int
	nodeCount  int
	stageNames map[string]bool
	problems   []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func (s *Scenario) validate() error {
	v := &validator{scenario: s, classSizes: map[string]int{}, stageNames: map[string]bool{}}
	v.require(s.Name != "", "name is missing")
	v.require(s.Warmup >= 0, "warmup %v is negative", s.Warmup)
	v.require(s.Duration > 0, "duration %v must be positive", s.Duration)
	v.require(s.Zones > 0, "zones %d must be positive", s.Zones)
	v.validateNodes()
	validateMix(v, "leave_mix", s.LeaveMix, Disconnect, PowerLoss, Pause, Drain)
	validateMix(v, "join_mix", s.JoinMix, IntactDisk, StaleDisk, EmptyDisk, NewNode)
	v.validateNetwork("network", s.Network)
	v.validateMesh()
	names := map[string]bool{"": true}
	for index, pipeline := range s.Pipelines {
		path := fmt.Sprintf("pipelines[%d]", index)
		v.require(!names[pipeline.Name], "%s.name %q is empty or repeated", path, pipeline.Name)
		names[pipeline.Name] = true
		v.validatePipeline(path, pipeline)
	}
	for index, fault := range s.Faults {
		v.validateFault(fmt.Sprintf("faults[%d]", index), fault)
	}
	return errors.Join(v.problems...)
}

func (v *validator) validateNodes() {
	for index, class := range v.scenario.Nodes {
		v.require(class.Class != "", "nodes[%d].class is missing", index)
		v.require(class.Count > 0, "nodes[%d].count %d must be positive", index, class.Count)
		v.require(class.DiskLimit >= wal.MinLimitBytes, "nodes[%d].disk_limit %d is below the minimum of %d bytes",
			index, class.DiskLimit, wal.MinLimitBytes)
		v.require(class.FsyncDelay >= 0, "nodes[%d].fsync_delay %v is negative", index, class.FsyncDelay)
		v.require(class.Uptime == nil || *class.Uptime != RandomDuration{}, "nodes[%d].uptime must be positive", index)
		v.classSizes[class.Class] += class.Count
		v.nodeCount += class.Count
	}
	v.require(v.nodeCount >= 3, "nodes has %d nodes in total: expected at least 3", v.nodeCount)
}

func validateMix[T ~string](v *validator, path string, mix Mix[T], choices ...T) {
	sum := 0.0
	for _, choice := range slices.Sorted(maps.Keys(mix)) {
		v.require(slices.Contains(choices, choice), "%s has unknown key %q: expected one of %v", path, choice, choices)
		v.require(mix[choice] >= 0, "%s.%s %v is negative", path, choice, mix[choice])
		sum += mix[choice]
	}
	v.require(math.Abs(sum-1) < 0.011, "%s sums to %v: expected 1", path, sum)
}

func (v *validator) validateNetwork(path string, network Network) {
	if network.RTT != nil {
		v.require(*network.RTT >= 0, "%s.rtt %v is negative", path, *network.RTT)
	}
	if network.Jitter != nil {
		v.require(*network.Jitter >= 0, "%s.jitter %v is negative", path, *network.Jitter)
	}
	if network.Loss != nil {
		v.require(0 <= *network.Loss && *network.Loss <= 1, "%s.loss %v is outside [0, 1]", path, *network.Loss)
	}
	if fades := network.Fades; fades != nil {
		v.require(fades.MeanInterval > 0 && 0 <= fades.Min && fades.Min <= fades.Max,
			"%s.fades %+v is invalid: expected mean_interval > 0 and 0 <= min <= max", path, *fades)
	}
}

func isFiniteNonNegative(value float64) bool { return value >= 0 && !math.IsInf(value, 0) }

func (v *validator) validatePipeline(path string, pipeline Pipeline) {
	v.require(pipeline.Count > 0, "%s.count %d must be positive", path, pipeline.Count)
	v.require(isFiniteNonNegative(pipeline.InputRate), "%s.input_rate %v is out of range", path, pipeline.InputRate)
	v.require(isFiniteNonNegative(pipeline.RateSkew), "%s.rate_skew %v is out of range", path, pipeline.RateSkew)
	v.require(pipeline.Producers > 0, "%s.producers %d must be positive", path, pipeline.Producers)
	v.require(pipeline.ProducerClass == "" || v.classSizes[pipeline.ProducerClass] > 0, "%s.producer_class %q has no nodes", path, pipeline.ProducerClass)
	_, isPriorityValid := spec.ParsePriority(pipeline.Priority)
	v.require(isPriorityValid || pipeline.Priority == "", "%s.priority %q must be %s", path, pipeline.Priority, spec.PriorityChoices)
	v.validateCells(path+".consumer_zones", pipeline.ConsumerZones)
	v.require(pipeline.Keys.Count > 0, "%s.keys.count %d must be positive", path, pipeline.Keys.Count)
	v.require(isFiniteNonNegative(pipeline.Keys.Skew), "%s.keys.skew %v is out of range", path, pipeline.Keys.Skew)
	v.require(len(pipeline.Stages) > 0, "%s.stages is empty", path)
	names := map[string]bool{"": true}
	for index, stage := range pipeline.Stages {
		path := fmt.Sprintf("%s.stages[%d]", path, index)
		v.require(!names[stage.Name], "%s.name %q is empty or repeated", path, stage.Name)
		names[stage.Name], v.stageNames[stage.Name] = true, true
		v.require(stage.Class == "" || v.classSizes[stage.Class] > 0, "%s.class %q has no nodes", path, stage.Class)
		v.require(stage.Parallelism > 0, "%s.parallelism %d must be positive", path, stage.Parallelism)
		v.require(stage.StateEntrySize == 0 || MinStateEntrySize <= stage.StateEntrySize && stage.StateEntrySize <= task.MaxEntryBytes,
			"%s.state_entry_size %d is outside [%d, %d]", path, stage.StateEntrySize, MinStateEntrySize, task.MaxEntryBytes)
		v.require(!stage.PerNode || pipeline.Producers == v.classSizes[pipeline.ProducerClass] && stage.Class == "",
			"%s.per_node needs a producer_class with %d nodes, one for each producer, and no class", path, pipeline.Producers)
		v.require(!stage.PerNode || v.scenario.JoinMix[NewNode] == 0, "%s.per_node cannot be combined with %s", path, NewNode)
		v.require(stage.StateEntrySize == 0 || !pipeline.HasPerNodeStage(), "%s.state_entry_size cannot be combined with per_node", path)
		v.require(stage.CPUTime >= 0, "%s.cpu_time %v is negative", path, stage.CPUTime)
		v.require(stage.StartupTime >= 0, "%s.startup_time %v is negative", path, stage.StartupTime)
		v.require(isFiniteNonNegative(*stage.OutputsPerInput), "%s.outputs_per_input %v is out of range",
			path, *stage.OutputsPerInput)
	}
	v.validateGraph(path, pipeline.Stages)
}

// validateGraph requires that the stages have a topological order.
func (v *validator) validateGraph(path string, stages []Stage) {
	isOrdered := map[string]bool{}
	for range stages {
		for _, stage := range stages {
			isOrdered[stage.Name] = !slices.ContainsFunc(stage.Inputs, func(input string) bool { return !isOrdered[input] })
		}
	}
	for index, stage := range stages {
		v.require(isOrdered[stage.Name], "%s.stages[%d].inputs %v leads to an unknown stage or a cycle",
			path, index, stage.Inputs)
	}
}

func (v *validator) validateFault(path string, fault Fault) {
	v.require(0 <= fault.At && fault.At < v.scenario.Duration, "%s.at %v is outside the duration %v",
		path, fault.At, v.scenario.Duration)
	v.require(fault.For >= 0, "%s.for %v is negative", path, fault.For)
	actions := slices.Concat(Actions, MeshActions)
	v.require(slices.Contains(actions, fault.Action), "%s.action %q is unknown: expected one of %v", path, fault.Action, actions)
	returns := []Return{IntactDisk}
	if !fault.Action.TargetsPipelines() && fault.Action != CutBackhaul {
		returns = append(returns, StaleDisk, EmptyDisk, CorruptDisk, Never)
	}
	v.require(slices.Contains(returns, fault.Return), "%s.return %q is invalid: expected one of %v",
		path, fault.Return, returns)

	requireParameter := func(key string, isSet bool, actions ...Action) {
		v.require(isSet == slices.Contains(actions, fault.Action), "%s.%s must be set for the actions %v and no other: action is %s",
			path, key, actions, fault.Action)
	}
	requireParameter("network", fault.Network != Network{}, Degrade)
	requireParameter("fsync_delay", fault.FsyncDelay != 0, SlowDisk)
	requireParameter("offset", fault.Offset != 0, ClockSkew)
	requireParameter("factor", fault.Factor != 0, LoadBurst, LimitCPU)
	requireParameter("zones", len(fault.Zones) > 0, CutBackhaul)
	v.require(fault.FsyncDelay >= 0, "%s.fsync_delay %v is negative", path, fault.FsyncDelay)
	v.require(isFiniteNonNegative(fault.Factor), "%s.factor %v is out of range", path, fault.Factor)
	v.validateNetwork(path+".network", fault.Network)
	v.validateMeshFault(path, fault)
	if fault.Action != CutBackhaul {
		v.validateSelector(path+".select", fault.Select)
	}
}

func (v *validator) validateSelector(path string, selector Selector) {
	requireRange := func(key string, value, lowest, highest int) {
		v.require(lowest <= value && value <= highest, "%s.%s %d is outside [%d, %d]", path, key, value, lowest, highest)
	}
	switch selector {
	case Selector{}:
		v.require(false, "%s is missing", path)
	case Selector{All: true}:
	case Selector{Zones: selector.Zones}:
		requireRange("zones", selector.Zones, 1, v.scenario.Zones)
	case Selector{Cells: selector.Cells}:
		requireRange("cells", selector.Cells, 1, v.scenario.Zones)
	case Selector{Random: selector.Random}:
		v.require(selector.Random > 0, "%s.random %d must be positive", path, selector.Random)
	case Selector{Class: selector.Class, Random: selector.Random}:
		v.require(v.classSizes[selector.Class] > 0, "%s.class %q has no nodes", path, selector.Class)
		requireRange("random", selector.Random, 0, v.classSizes[selector.Class])
	case Selector{HostsOfStage: selector.HostsOfStage, Random: selector.Random}:
		v.require(v.stageNames[selector.HostsOfStage], "%s.hosts_of_stage %q is no stage", path, selector.HostsOfStage)
		requireRange("random", selector.Random, 0, v.nodeCount)
	case Selector{Voters: VotersAll, Random: selector.Random}:
		requireRange("random", selector.Random, 0, v.nodeCount)
	case Selector{Voters: selector.Voters}:
		v.require(selector.Voters == VotersMajority || selector.Voters == VotersAll,
			"%s.voters %q is unknown: expected %s or %s", path, selector.Voters, VotersMajority, VotersAll)
	case Selector{HoldersOfBusiestTask: selector.HoldersOfBusiestTask}:
		requireRange("holders_of_busiest_task", selector.HoldersOfBusiestTask, 1, 3)
		v.require(len(v.scenario.Pipelines) > 0, "%s.holders_of_busiest_task needs a pipeline", path)
	default:
		v.require(false, "%s %+v combines several selectors", path, selector)
	}
}
