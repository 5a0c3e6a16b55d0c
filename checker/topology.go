package checker

import "fmt"

// Pipeline is the graph of one submitted pipeline.
type Pipeline struct {
	Name   string
	Stages []Stage
}

// Stage is one stage of a Pipeline. Only a stage without Inputs has producers.
type Stage struct {
	Name string
	// Inputs holds indexes into Pipeline.Stages.
	Inputs        []int
	Parallelism   int
	ProducerCount int
	// SpoolingProducerCount further producers publish through the spool of a node.
	SpoolingProducerCount int
	// IsKeyed means that the tasks keep their state in entries under the keys of their inputs.
	IsKeyed bool
	// HasFinalSnapshots means that the stage has no inputs, and may commit a batch with a snapshot instead of its messages.
	HasFinalSnapshots bool
	// IsPerNode means that task N runs on the node of spooling producer N. The stage is not keyed, and has no other producers.
	IsPerNode bool
}

// EndpointID is an index into Topology.Endpoints.
type EndpointID int

// Endpoint is a sender of messages: a task, or a producer that publishes to a stage.
type Endpoint struct {
	Pipeline, Stage int
	// Index is the partition of a task, or the number of a producer within its stage.
	Index      int
	IsProducer bool
	// IsSpooling means that the producer publishes through a spool.
	IsSpooling bool
	// IsCollector means the replicated task of a per-node stage, which forwards the outputs of the others and records no step.
	IsCollector bool
}

// Topology numbers the tasks and producers of a run. It is immutable.
type Topology struct {
	Pipelines []Pipeline
	Endpoints []Endpoint
	layouts   [][]stageLayout
}

type stageLayout struct {
	tasks, replicatedTasks, producers []EndpointID
	readers                           []int
}

// NewTopology numbers the endpoints of pipelines. Equal arguments give equal numbers in every process.
func NewTopology(pipelines []Pipeline) *Topology {
	topology := &Topology{Pipelines: pipelines}
	for pipelineIndex, pipeline := range pipelines {
		layouts := make([]stageLayout, len(pipeline.Stages))
		for stageIndex, stage := range pipeline.Stages {
			endpoint := Endpoint{Pipeline: pipelineIndex, Stage: stageIndex}
			layouts[stageIndex].tasks = topology.addEndpoints(endpoint, stage.Parallelism)
			if layouts[stageIndex].replicatedTasks = layouts[stageIndex].tasks; stage.IsPerNode {
				layouts[stageIndex].replicatedTasks = topology.addEndpoints(Endpoint{Pipeline: pipelineIndex, Stage: stageIndex, IsCollector: true}, 1)
			}
			endpoint.IsProducer = true
			layouts[stageIndex].producers = topology.addEndpoints(endpoint, stage.ProducerCount+stage.SpoolingProducerCount)
			for _, id := range layouts[stageIndex].producers[stage.ProducerCount:] {
				topology.Endpoints[id].IsSpooling = true
			}
			for _, input := range stage.Inputs {
				layouts[input].readers = append(layouts[input].readers, stageIndex)
			}
		}
		topology.layouts = append(topology.layouts, layouts)
	}
	return topology
}

func (t *Topology) addEndpoints(endpoint Endpoint, count int) []EndpointID {
	ids := make([]EndpointID, count)
	for endpoint.Index = range ids {
		ids[endpoint.Index] = EndpointID(len(t.Endpoints))
		t.Endpoints = append(t.Endpoints, endpoint)
	}
	return ids
}

func (t *Topology) hasFinalSnapshots(task EndpointID) bool {
	return t.Pipelines[t.Endpoints[task].Pipeline].Stages[t.Endpoints[task].Stage].HasFinalSnapshots
}

// IsKeyed reports whether id is a task of a keyed stage.
func (t *Topology) IsKeyed(id EndpointID) bool {
	endpoint := t.Endpoints[id]
	return !endpoint.IsProducer && t.Pipelines[endpoint.Pipeline].Stages[endpoint.Stage].IsKeyed
}

// IsPerNode reports whether id belongs to a per-node stage.
func (t *Topology) IsPerNode(id EndpointID) bool {
	return t.Pipelines[t.Endpoints[id].Pipeline].Stages[t.Endpoints[id].Stage].IsPerNode
}

// ListReplicatedTasks is ListTasks, but returns the collector of a per-node stage.
func (t *Topology) ListReplicatedTasks(pipeline, stage int) []EndpointID {
	return t.layouts[pipeline][stage].replicatedTasks
}

// ListTasks returns the tasks of a stage, by partition.
func (t *Topology) ListTasks(pipeline, stage int) []EndpointID {
	return t.layouts[pipeline][stage].tasks
}

// ListPipelineTasks returns the replicated tasks of all stages of a pipeline.
func (t *Topology) ListPipelineTasks(pipeline int) []EndpointID {
	var tasks []EndpointID
	for _, layout := range t.layouts[pipeline] {
		tasks = append(tasks, layout.replicatedTasks...)
	}
	return tasks
}

// ListAllTasks returns the replicated tasks of all pipelines.
func (t *Topology) ListAllTasks() []EndpointID {
	var tasks []EndpointID
	for pipeline := range t.Pipelines {
		tasks = append(tasks, t.ListPipelineTasks(pipeline)...)
	}
	return tasks
}

// ListProducers returns the producers that publish to a stage.
func (t *Topology) ListProducers(pipeline, stage int) []EndpointID {
	return t.layouts[pipeline][stage].producers
}

// ListReaders returns the stages that read a stage. A stage without readers emits results.
func (t *Topology) ListReaders(pipeline, stage int) []int { return t.layouts[pipeline][stage].readers }

// ListAncestors returns a stage, followed by each stage from which it can be reached, nearest first.
func (t *Topology) ListAncestors(pipeline, stage int) []int {
	ancestors, isListed := []int{stage}, map[int]bool{}
	for next := 0; next < len(ancestors); next++ {
		for _, input := range t.Pipelines[pipeline].Stages[ancestors[next]].Inputs {
			if !isListed[input] {
				isListed[input] = true
				ancestors = append(ancestors, input)
			}
		}
	}
	return ancestors
}

// FormatEndpoint returns a name such as "survey-3/detect/1" or "survey-3/ingest/producer-0".
func (t *Topology) FormatEndpoint(id EndpointID) string {
	endpoint := t.Endpoints[id]
	pipeline := t.Pipelines[endpoint.Pipeline]
	prefix := ""
	if endpoint.IsProducer {
		prefix = "producer-"
	} else if endpoint.IsCollector {
		prefix = "collector-"
	}
	return fmt.Sprintf("%s/%s/%s%d", pipeline.Name, pipeline.Stages[endpoint.Stage].Name, prefix, endpoint.Index)
}
