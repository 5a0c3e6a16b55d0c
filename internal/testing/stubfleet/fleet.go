// Package stubfleet measures the control plane of a fleet that is too large to simulate with whole nodes.
//
// The voters and a few learners are whole nodes. Every other member is a stub without state: it answers the voters, fades, leaves
// and returns. The requests of all stubs go through one learner, the agent. The network is the simulator's ideal link, so the
// figures omit handshakes, the transport's CPU time, and the data plane.
package stubfleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	voterCount = 15
	zoneCount  = 40
	// childCount stubs subscribe to each voter and to the measured learner, as in the control tree.
	childCount = 5
	// observerStubCount stubs run the failure detector, and observe the others around their faults. They never fail.
	observerStubCount = 64
	// pipelinesPerTwoNodes gives each node 7.5 tasks.
	pipelinesPerTwoNodes = 3
	operationsPerRequest = 100
	setupTimeout         = 10 * time.Minute
)

// pipelineFormat has the stages of scenarios/two_thousand_nodes.yaml.
const pipelineFormat = `
name: survey-%d
stages:
  - {name: ingest, handler: workload, constraints: {class: drone}, config: {state_size: "0", cpu_time: 0s, outputs_per_input: "1"}}
  - {name: detect, handler: workload, inputs: [ingest], parallelism: 2, constraints: {class: tractor}, config: {state_size: "8192", cpu_time: 100us, outputs_per_input: "1"}}
  - {name: aggregate, handler: workload, inputs: [detect], constraints: {class: tractor}, config: {state_size: "16384", cpu_time: 20us, outputs_per_input: "1"}}
  - {name: yield_map, handler: workload, inputs: [aggregate], constraints: {class: mast}, config: {state_size: "65536", cpu_time: 20us, outputs_per_input: "1"}}
`

// Fleet is a simulated cluster. Its methods must run on one locked thread, whose CPU time it reads.
type Fleet struct {
	World *sim.World
	// Learner is a measured inner node of the control tree.
	Learner *node.Node

	voters []*node.Node
	agent  *node.Node
	// state is the agent's view, which all stubs share.
	state      *controlstate.State
	stubs      []*stub
	stubByName map[string]*stub
	meter      meter
}

// Start returns a fleet of stubCount stubs whose tasks all have owners and witnesses.
func Start(seed uint64, stubCount int) (*Fleet, error) {
	f := &Fleet{World: sim.NewWorld(seed), stubByName: map[string]*stub{}, meter: meter{hosts: map[string]*hostMeter{}, lossTimes: map[ident.TaskID]time.Duration{}}}
	f.World.Link = sim.Link{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.01, RetransmitFor: 2 * time.Second, BytesPerSecond: 1_250_000}
	f.World.Intercept = f.meter.countPacket
	for _, step := range []func() error{f.startWholeNodes, func() error { return f.startStubs(stubCount) }, f.createPipelines} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *Fleet) waitUntil(description string, condition func() bool) error {
	for deadline := f.World.Now() + setupTimeout; !condition(); f.World.RunFor(100 * time.Millisecond) {
		if f.World.Now() >= deadline {
			return fmt.Errorf("wait until %s: not within %v", description, setupTimeout)
		}
	}
	return nil
}

func (f *Fleet) startWholeNode(name string, index int, labels map[string]string) (started *node.Node) {
	f.World.AddHost(name, func(env platform.Env) {
		record := controlstate.Node{Address: name, Zone: fmt.Sprint("z", index), Labels: labels}
		started = node.New(f.meter.wrapEnv(f.World, env), node.Config{
			Control: control.Config{Node: record, JoinAddresses: []string{"voter-0"}}, Launcher: executor.NewSimulatedLauncher(env.Clock, nil),
		})
	}).Start()
	return started
}

func (f *Fleet) startWholeNodes() (err error) {
	for index := range voterCount {
		f.voters = append(f.voters, f.startWholeNode(fmt.Sprint("voter-", index), index, map[string]string{"voter": "preferred"}))
	}
	f.agent, f.Learner = f.startWholeNode("agent", 0, nil), f.startWholeNode("learner", 1, nil)
	f.state = f.agent.Control.State()
	f.voters[0].Control.Bootstrap(func(result error) { err = result })
	f.World.RunFor(15 * time.Second) // Only a node with some uptime is preferred.
	return errors.Join(err, f.waitUntil("the whole nodes have joined", func() bool { return f.state.CountNodes() == len(f.World.Hosts()) }))
}

func (f *Fleet) startStubs(count int) error {
	var joins []controlstate.Operation
	for index := range count {
		started := f.startStub(index)
		f.stubs, f.stubByName[started.host.Name] = append(f.stubs, started), started
		joins = append(joins, started.newJoin())
	}
	f.agent.Control.Watch(f.handleChange)
	if err := f.executeAll(joins); err != nil {
		return err
	}
	for index, parent := range append(slices.Clone(f.voters), f.Learner) {
		for _, child := range f.stubs[index*childCount:][:childCount] {
			child.pollParent(parent.Env.Self.Name)
		}
	}
	for _, observer := range f.stubs[:observerStubCount] {
		observer.startHeartbeats() // An observer that hears no node takes itself for cut off.
	}
	return f.waitUntil("all whole voters vote", func() bool {
		return !slices.ContainsFunc(f.voters, func(voter *node.Node) bool { return !voter.Control.IsVoter() })
	})
}

func (f *Fleet) createPipelines() error {
	var creations []controlstate.Operation
	for index := range len(f.stubs) * pipelinesPerTwoNodes / 2 {
		file, err := spec.Parse(fmt.Appendf(nil, pipelineFormat, index))
		if err != nil {
			return err
		}
		creations = append(creations, controlstate.CreatePipeline{ID: ident.NewPipelineID(f.World.Random.Uint64()), Spec: file.Pipeline})
	}
	if err := f.executeAll(creations); err != nil {
		return err
	}
	if err := f.waitUntil("all tasks have owners", func() bool { return len(f.state.TasksOwnedBy("")) == 0 }); err != nil {
		return err
	}
	var changes []controlstate.Operation
	for _, pipeline := range f.state.Pipelines() {
		changes = append(changes, f.listWitnessChanges(f.state.TasksOfPipeline(pipeline.ID))...)
	}
	return f.executeAll(changes)
}

// executeAll proposes one request at a time.
func (f *Fleet) executeAll(operations []controlstate.Operation) (err error) {
	for batch := range slices.Chunk(operations, operationsPerRequest) {
		isDone := false
		f.agent.Control.Propose(0, batch, setupTimeout, func(_ []error, result error) { isDone, err = true, errors.Join(err, result) })
		f.World.RunUntil(2*setupTimeout, func() bool { return isDone })
	}
	return err
}
