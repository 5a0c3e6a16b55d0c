// Package experiment runs the testbed's scenario files on simulated nodes, to measure load and gray failures in virtual
// time and reproducibly. It measures; package simulator checks the promises. docs/testbed.md lists what it omits.
package experiment

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
	"furrow.example/furrow/task"
)

// The CPU time of a node for each message that it sends or receives. See journal/decisions/load-experiments.md.
const (
	messageTime  = 100 * time.Microsecond
	kibibyteTime = 20 * time.Microsecond
)

// Experiment is a simulated cluster under the load of a scenario.
type Experiment struct {
	*simulator.Cluster
	// Plan numbers the tasks and the producers.
	Plan *workload.Plan

	scenario    *scenario.Scenario
	classes     map[string]*scenario.NodeClass
	pipelineIDs []ident.PipelineID
	producers   map[checker.EndpointID]*producer
	consumers   map[checker.EndpointID]*consumer
	calls       callTable
	meter       meter
	// oneWayDelay is that of a typical path.
	oneWayDelay time.Duration
	// loadFactor multiplies the rates of all producers.
	loadFactor float64
	// isFilling is set while messages fill the keyed state, before warmup.
	isFilling bool
	// baselineCPU holds the CPU time per second of each node in the last third of warmup.
	baselineCPU map[string]float64
}

// Start starts the cluster and the load of definition, and returns at the end of warmup.
func Start(definition *scenario.Scenario) (*Experiment, error) {
	if err := checkSupport(definition); err != nil {
		return nil, err
	}
	e := &Experiment{
		Plan: workload.NewPlan(definition.Pipelines, definition.Seed), scenario: definition, loadFactor: 1, oneWayDelay: definition.ComputeTypicalRTT() / 2,
		classes: map[string]*scenario.NodeClass{}, producers: map[checker.EndpointID]*producer{}, baselineCPU: map[string]float64{},
		consumers: map[checker.EndpointID]*consumer{}, calls: callTable{callbacks: map[uint64]func(){}},
	}
	if err := e.startCluster(); err != nil {
		return nil, err
	}
	if err := e.submitPipelines(); err != nil {
		return nil, err
	}
	if err := e.startClients(); err != nil {
		return nil, err
	}
	e.runWarmup()
	return e, nil
}

func checkSupport(definition *scenario.Scenario) error {
	var problems []error
	for index, class := range definition.Nodes {
		if class.Uptime != nil {
			problems = append(problems, fmt.Errorf("nodes[%d].uptime is not simulated", index))
		}
	}
	for _, pipeline := range definition.Pipelines {
		if pipeline.ProducerClass != "" {
			problems = append(problems, fmt.Errorf("producer_class of pipeline %s is not simulated", pipeline.Name))
		}
		var inputs []string
		for _, stage := range pipeline.Stages {
			if !slices.Equal(stage.Inputs, inputs) || *stage.OutputsPerInput > 1 {
				problems = append(problems, fmt.Errorf(
					"stage %s is not simulated: expected inputs %v and outputs_per_input of at most 1", stage.Name, inputs))
			}
			inputs = []string{stage.Name}
		}
	}
	for _, fault := range definition.Faults {
		problems = append(problems, checkFaultSupport(fault))
	}
	return errors.Join(problems...)
}

func (e *Experiment) startCluster() (err error) {
	link := convertNetwork(e.scenario.Network)
	options := simulator.Options{
		Seed: e.scenario.Seed, NodeCount: e.scenario.CountNodes(), ZoneCount: e.scenario.Zones,
		Handlers:     task.Registry{stageHandler: e.newStageTask},
		WrapLauncher: simulator.DelayTasks(e.getTaskDelays),
		Mesh:         e.scenario.BuildMeshConfig(),
		Link:         sim.Link{Delay: link.Delay, Jitter: link.Jitter, Loss: link.Loss, BytesPerSecond: link.BytesPerSecond, HasTransport: true},
	}
	var classes []*scenario.NodeClass
	for _, class := range e.scenario.Nodes {
		for range class.Count {
			classes, options.Labels = append(classes, &class), append(options.Labels, map[string]string{workload.ClassLabel: class.Class})
		}
	}
	if e.Cluster, err = simulator.StartCluster(options); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	for index, host := range e.World.Hosts() {
		e.classes[host.Name], host.MessageTime, host.KibibyteTime = classes[index], messageTime, kibibyteTime
		e.applyFaults(host)
	}
	return nil
}

func (e *Experiment) submitPipelines() error {
	for _, pipeline := range e.Plan.Pipelines {
		creation := controlstate.CreatePipeline{ID: ident.NewPipelineID(e.World.Random.Uint64()), Spec: pipeline.BuildSpec()}
		for _, stage := range creation.Spec.Stages {
			stage.Handler, stage.Config = stageHandler, nil
		}
		if err := spec.Normalize(creation.Spec); err != nil {
			return err
		}
		if err := e.Execute(e.DrawActiveNode(), creation); err != nil {
			return fmt.Errorf("submit pipeline %s: %w", pipeline.Name, err)
		}
		e.pipelineIDs = append(e.pipelineIDs, creation.ID)
	}
	return e.WaitUntilHealthy()
}

// startClients returns when the keyed state is filled.
func (e *Experiment) startClients() error {
	world := e.World
	e.meter = meter{
		world: world, plan: e.Plan, pipelines: map[string]*pipelineSamples{}, outages: map[checker.EndpointID]outage{},
		tokens: map[checker.EndpointID]uint64{}, falseFailoverTimes: map[string]time.Duration{},
	}
	for index, endpoint := range e.Plan.Topology.Endpoints {
		if id := checker.EndpointID(index); endpoint.IsProducer {
			e.producers[id] = e.startProducer(id)
		} else if len(e.Plan.Topology.ListReaders(endpoint.Pipeline, endpoint.Stage)) == 0 {
			e.consumers[id] = e.startConsumer(id)
		}
	}
	for e.isFilling = true; e.meter.undeliveredCount > 0; {
		if previousCount := e.meter.undeliveredCount; !world.RunUntil(simulator.SettleTimeout, func() bool { return e.meter.undeliveredCount < previousCount }) {
			return fmt.Errorf("fill keyed state: %d messages are undelivered", previousCount)
		}
	}
	e.isFilling, e.meter.latencies, e.meter.pipelines = false, measure.Histogram{}, map[string]*pipelineSamples{}
	return nil
}

func (e *Experiment) runWarmup() {
	world := e.World
	warmup := measure.Period{Start: world.Now(), End: world.Now() + e.scenario.Warmup}
	e.meter.warmup = warmup
	for index := range e.Plan.Topology.Endpoints {
		if p := e.producers[checker.EndpointID(index)]; p != nil {
			p.timer = world.After(p.startDelay, p.scheduleMessage)
		}
	}
	for _, host := range world.Hosts() {
		e.scheduleFade(host)
	}
	baseline, initialCPUTimes := warmup.SelectLastThird(), map[string]time.Duration{}
	world.RunFor(baseline.Start - world.Now())
	for _, host := range world.Hosts() {
		initialCPUTimes[host.Name] = host.CPUTime()
	}
	world.RunFor(baseline.End - world.Now())
	for _, host := range world.Hosts() {
		e.baselineCPU[host.Name] = float64(host.CPUTime()-initialCPUTimes[host.Name]) / float64(max(1, baseline.End-baseline.Start))
	}
	e.meter.warmupBytes, e.meter.warmupDiskBytes = world.Traffic().WireByteCount, e.meter.countDiskBytes()
	if world.Mesh != nil {
		e.meter.warmupMeshUsage = world.Mesh.ReadUsage()
	}
	e.OnRecord(e.meter.observeRecord)
}

// Finish injects the scenario's faults, and runs until the end of its duration. Then load and faults end, and delivery
// has simulator.SettleTimeout to complete.
func (e *Experiment) Finish() Result {
	world, start := e.World, e.meter.warmup.End
	for _, definition := range e.scenario.Faults {
		timer := world.After(start+definition.At-world.Now(), func() { e.InjectFault(definition, e.SelectNodes(definition.Select)...) })
		if definition.At >= e.scenario.Duration {
			timer.Stop()
		}
	}
	world.RunFor(max(0, start+e.scenario.Duration-world.Now()))
	for _, injected := range e.meter.faults {
		e.endFault(injected)
	}
	e.SetLoadFactor(0)
	world.RunUntil(simulator.SettleTimeout, func() bool { return e.meter.undeliveredCount == 0 })
	return e.meter.summarize()
}

// GetTaskID returns the cluster's id of a task of the Plan.
func (e *Experiment) GetTaskID(id checker.EndpointID) ident.TaskID {
	endpoint := e.Plan.Topology.Endpoints[id]
	return ident.NewTaskID(e.pipelineIDs[endpoint.Pipeline], endpoint.Stage, endpoint.Index)
}
