// Package workload turns the pipelines of a scenario into specs, task handlers and message schedules. Its tasks and
// payloads record what the checker needs.
package workload

import (
	"encoding/json"
	"fmt"
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ClassLabel is the node label that holds the node's class.
const ClassLabel = "class"

// Plan is the expansion of a scenario's pipelines into their copies. Every process derives the same Plan from the
// same scenario. It is immutable.
type Plan struct {
	Topology *checker.Topology
	// Pipelines is parallel to Topology.Pipelines.
	Pipelines []Pipeline
	seed      uint64
	indexes   map[string]int
}

// Pipeline is one copy of a scenario's pipeline.
type Pipeline struct {
	Name     string
	Template *scenario.Pipeline
	// Rate is the number of messages a second, summed over the producers.
	Rate      float64
	keys      *zipf
	behaviors []behavior
}

// NewPlan expands templates. seed determines all schedules, keys and payloads.
func NewPlan(templates []scenario.Pipeline, seed uint64) *Plan {
	plan := &Plan{seed: seed, indexes: map[string]int{}}
	var graphs []checker.Pipeline
	for index := range templates {
		template := &templates[index]
		stages := convertStages(template)
		shares, keys := newZipf(template.Count, template.RateSkew), newZipf(template.Keys.Count, template.Keys.Skew)
		for copyIndex := range template.Count {
			name := fmt.Sprintf("%s-%d", template.Name, copyIndex)
			plan.indexes[name] = len(graphs)
			graphs = append(graphs, checker.Pipeline{Name: name, Stages: stages})
			rate := template.InputRate * shares.getProbability(copyIndex)
			plan.Pipelines = append(plan.Pipelines, Pipeline{Name: name, Template: template, Rate: rate, keys: keys})
		}
	}
	plan.Topology = checker.NewTopology(graphs)
	for index := range plan.Pipelines {
		pipeline := &plan.Pipelines[index]
		for stageIndex, stage := range pipeline.Template.Stages {
			pipeline.behaviors = append(pipeline.behaviors, behavior{
				FirstTask: plan.Topology.ListTasks(index, stageIndex)[0], StateBytes: int(stage.StateSize),
				CPUTime: stage.CPUTime, StartupTime: stage.StartupTime, OutputsPerInput: *stage.OutputsPerInput,
				OutputSize: stage.OutputSize, IsNondeterministic: stage.Nondeterministic,
				Keyed: newKeyedLayout(stage, pipeline.Template.Keys.Count),
			})
		}
	}
	return plan
}

func convertStages(template *scenario.Pipeline) []checker.Stage {
	stages := make([]checker.Stage, len(template.Stages))
	for index, stage := range template.Stages {
		stages[index] = checker.Stage{Name: stage.Name, Parallelism: stage.Parallelism, IsKeyed: stage.StateEntrySize > 0, IsPerNode: stage.PerNode}
		stages[index].HasFinalSnapshots = len(stage.Inputs) == 0 && !retention.NeedsHotStandby(int64(stage.StateSize))
		for _, input := range stage.Inputs {
			stages[index].Inputs = append(stages[index].Inputs, findStage(template, input))
		}
		if len(stage.Inputs) == 0 && template.ProducerClass == "" {
			stages[index].ProducerCount = template.Producers
		} else if len(stage.Inputs) == 0 { // Probes and the fill must not wait in a spool, so they have a producer of their own.
			stages[index].ProducerCount, stages[index].SpoolingProducerCount = 1, template.Producers
		}
		if stage.PerNode {
			stages[index].Parallelism, stages[index].ProducerCount = template.Producers, 0
		}
	}
	return stages
}

func findStage(template *scenario.Pipeline, name string) int {
	return slices.IndexFunc(template.Stages, func(stage scenario.Stage) bool { return stage.Name == name })
}

// FindTask returns the id of a partition or of a collector, or false if its pipeline is not part of the plan.
func (p *Plan) FindTask(pipelineName string, stage, partition int) (checker.EndpointID, bool) {
	index, found := p.indexes[pipelineName]
	if !found {
		return 0, false
	}
	return p.Topology.ListReplicatedTasks(index, stage)[partition], true
}

// GetStage returns the definition of the stage of a task.
func (p *Plan) GetStage(id checker.EndpointID) *scenario.Stage {
	endpoint := p.Topology.Endpoints[id]
	return &p.Pipelines[endpoint.Pipeline].Template.Stages[endpoint.Stage]
}

// GetKeyedLayout returns the layout of the keyed state of a task.
func (p *Plan) GetKeyedLayout(id checker.EndpointID) KeyedLayout {
	endpoint := p.Topology.Endpoints[id]
	return p.Pipelines[endpoint.Pipeline].behaviors[endpoint.Stage].Keyed
}

// BuildSpec returns the definition that is submitted for the pipeline.
func (p *Pipeline) BuildSpec() *furrowv1.PipelineSpec {
	spec := &furrowv1.PipelineSpec{Name: p.Name, Priority: p.Template.GetPriority()}
	for index, stage := range p.Template.Stages {
		setting, err := json.Marshal(p.behaviors[index])
		if err != nil {
			panic(err) // A validated scenario has only finite numbers.
		}
		stageSpec := &furrowv1.StageSpec{
			Name: stage.Name, Inputs: stage.Inputs, Handler: stageHandler, Parallelism: uint32(stage.Parallelism),
			Standby: stage.Standby, Config: map[string]string{behaviorSetting: string(setting)},
		}
		if stage.Class != "" {
			stageSpec.Constraints = map[string]string{ClassLabel: stage.Class}
		}
		if stage.PerNode {
			stageSpec.Placement, stageSpec.Constraints = furrowv1.Placement_PLACEMENT_PER_NODE, map[string]string{ClassLabel: p.Template.ProducerClass}
		}
		spec.Stages = append(spec.Stages, stageSpec)
	}
	return spec
}

// BuildProbeSpec returns the smallest valid pipeline, with which the testbed finds out whether submissions succeed.
func BuildProbeSpec(name string) *furrowv1.PipelineSpec {
	return &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{{Name: "idle", Handler: idleHandler}}}
}
