// Package simulator runs whole nodes, wired as in a node process, on the seeded platform of package sim.
package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/task"
)

const (
	// SettleTimeout is the virtual time that a cluster has to recover after faults have ended.
	SettleTimeout = time.Minute
	// SpoolLimitBytes is the default of every node.
	SpoolLimitBytes = 64 << 20
	submitTimeout   = 5 * time.Second
	pollInterval    = 20 * time.Millisecond
)

// RadioLink is the field radio as the transport presents it: lost packets are retransmitted.
var RadioLink = sim.Link{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.01, RetransmitFor: 2 * time.Second}

// Options describes a cluster.
type Options struct {
	Seed      uint64
	NodeCount int
	// ZoneCount defaults to 3.
	ZoneCount int
	// Handlers are added to the stock handlers.
	Handlers task.Registry
	// Link defaults to RadioLink.
	Link sim.Link
	// Mesh, unless nil, has a cell for each zone. It needs Link.HasTransport.
	Mesh *mesh.Config
	// Labels replaces the labels of the first nodes. A map with several entries has no deterministic encoding.
	Labels []map[string]string
	// EditNode, if set, changes the record with which the node of this index joins.
	EditNode func(index int, record *controlstate.Node)
	// ProtocolVersion is the version that all nodes announce, if it is not the current one.
	ProtocolVersion uint32
	// SpoolLimitBytes, if not 0, replaces the default.
	SpoolLimitBytes int64
	// WrapLauncher, if set, replaces the launcher of each node, for example to make steps take time.
	WrapLauncher func(platform.Clock, executor.Launcher) executor.Launcher
}

// Cluster is a set of simulated nodes named n1, n2 and so on.
type Cluster struct {
	World *sim.World

	zoneCount int
	labels    []map[string]string
	handlers  task.Registry
	nodes     map[string]*node.Node
	events    *eventHooks
	// incarnations holds every node that has run.
	incarnations []*node.Node
	// nodesWithReducedCapacity holds the incarnations that had started before their disk's capacity was lowered.
	nodesWithReducedCapacity []*node.Node
	// bootstrapImage is the founder's disk directly after the bootstrap.
	bootstrapImage sim.DiskImage

	// enrollmentCounts counts the calls of ReplaceCredentials for each node.
	enrollmentCounts map[string]int

	editNode        func(int, *controlstate.Node)
	protocolVersion uint32
	spoolLimitBytes int64
	wrapLauncher    func(platform.Clock, executor.Launcher) executor.Launcher
}

// StartCluster bootstraps a cluster and waits until it is healthy. If the environment variable
// FURROW_SIM_LOG is set, the nodes log to standard output.
func StartCluster(options Options) (*Cluster, error) {
	c := &Cluster{
		World:     sim.NewWorld(options.Seed),
		zoneCount: cmp.Or(options.ZoneCount, 3),
		labels:    options.Labels,
		handlers:  handlers.Stock(),
		nodes:     map[string]*node.Node{},

		enrollmentCounts: map[string]int{},
	}
	c.editNode, c.protocolVersion = options.EditNode, options.ProtocolVersion
	c.wrapLauncher, c.spoolLimitBytes = options.WrapLauncher, cmp.Or(options.SpoolLimitBytes, SpoolLimitBytes)
	maps.Copy(c.handlers, options.Handlers)
	c.World.Link = cmp.Or(options.Link, RadioLink)
	if options.Mesh != nil {
		c.World.EnableMesh(*options.Mesh)
	}
	c.installEventHooks(os.Getenv("FURROW_SIM_LOG") != "")

	founder := c.Node(c.AddNode().Name)
	if err := c.Await(func(done func(error)) { founder.Control.Bootstrap(done) }); err != nil {
		return nil, fmt.Errorf("bootstrap: %w", err)
	}
	c.bootstrapImage = c.World.Hosts()[0].CopyDisk()
	for range options.NodeCount - 1 {
		c.AddNode()
	}
	return c, c.WaitUntilHealthy()
}

// AddNode starts a new node with the label name=NAME. At each start it joins through up to three other hosts.
func (c *Cluster) AddNode() *sim.Host {
	index := len(c.World.Hosts())
	name := fmt.Sprint("n", index+1)
	labels := map[string]string{"name": name}
	if index < len(c.labels) {
		labels = c.labels[index]
	}
	host := c.World.AddHost(name, func(env platform.Env) {
		launcher := executor.NewSimulatedLauncher(env.Clock, c.handlers)
		if c.wrapLauncher != nil {
			launcher = c.wrapLauncher(env.Clock, launcher)
		}
		config := node.Config{
			Control: control.Config{JoinAddresses: c.chooseJoinAddresses(name), Node: controlstate.Node{
				Member:      env.Self,
				Address:     name,
				Zone:        fmt.Sprint("z", index%c.zoneCount),
				Labels:      labels,
				CPU:         4,
				MemoryBytes: 4 << 30,
				DiskLimit:   2 << 30,
				Handlers:    slices.Sorted(maps.Keys(c.handlers)),

				OtherProtocolVersion: c.protocolVersion,
			}},
			Launcher:        launcher,
			Secrets:         c.newSecretConfig(env.Self),
			SpoolLimitBytes: c.spoolLimitBytes,
		}
		if c.editNode != nil {
			c.editNode(index, &config.Control.Node)
		}
		c.nodes[name] = node.New(env, config)
		c.incarnations = append(c.incarnations, c.nodes[name])
	})
	host.Cell = index % c.zoneCount
	host.Start()
	return host
}

// chooseJoinAddresses prefers running hosts.
func (c *Cluster) chooseJoinAddresses(self string) []string {
	var running, stopped []string
	for _, host := range c.World.Hosts() {
		switch {
		case host.Name == self:
		case host.IsRunning():
			running = append(running, host.Name)
		default:
			stopped = append(stopped, host.Name)
		}
	}
	addresses := slices.Concat(running, stopped)
	return addresses[:min(3, len(addresses))]
}

// Node returns the latest incarnation of the named node.
func (c *Cluster) Node(name string) *node.Node { return c.nodes[name] }

// ListActiveNodes returns the nodes that are running and not paused.
func (c *Cluster) ListActiveNodes() (active []*node.Node) {
	for _, host := range c.World.Hosts() {
		if host.IsRunning() && !host.IsPaused() {
			active = append(active, c.nodes[host.Name])
		}
	}
	return active
}

// isActive reports whether candidate is the current incarnation of its host, running and not paused.
func (c *Cluster) isActive(candidate *node.Node) bool {
	if candidate == nil {
		return false
	}
	host := c.World.Host(candidate.Env.Self.Name)
	return c.nodes[host.Name] == candidate && host.IsRunning() && !host.IsPaused()
}

// DrawActiveNode returns a random active node, or nil if there is none.
func (c *Cluster) DrawActiveNode() *node.Node {
	active := c.ListActiveNodes()
	if len(active) == 0 {
		return nil
	}
	return active[c.World.Random.IntN(len(active))]
}

// Await starts an operation and runs the world until it calls done.
func (c *Cluster) Await(start func(done func(error))) error {
	result, isDone := errors.New("the operation did not complete"), false
	start(func(err error) { result, isDone = err, true })
	c.World.RunUntil(SettleTimeout, func() bool { return isDone })
	return result
}

// WaitUntil runs the world until check returns nil, or returns its last error after SettleTimeout.
func (c *Cluster) WaitUntil(check func() error) error {
	for deadline := c.World.Now() + SettleTimeout; ; c.World.RunFor(pollInterval) {
		if err := check(); err == nil || c.World.Now() >= deadline {
			return err
		}
	}
}

// Execute submits operation through the given node, and returns its result.
func (c *Cluster) Execute(through *node.Node, operation controlstate.Operation) error {
	return c.Await(func(done func(error)) { submitOperation(through, operation, done) })
}

func submitOperation(through *node.Node, operation controlstate.Operation, done func(error)) {
	through.Control.Submit(0, []controlstate.Operation{operation}, submitTimeout, func(results []error, err error) {
		done(errors.Join(append(results, err)...))
	})
}

// Submit creates the pipeline that a pipeline file defines, through a random node. It does not wait for the tasks.
func (c *Cluster) Submit(pipelineFile string) (*controlstate.Pipeline, error) {
	file, err := spec.Parse([]byte(pipelineFile))
	if err != nil {
		return nil, err
	}
	pipeline := &controlstate.Pipeline{ID: ident.NewPipelineID(c.World.Random.Uint64()), Spec: file.Pipeline}
	return pipeline, c.Execute(c.DrawActiveNode(), controlstate.CreatePipeline{ID: pipeline.ID, Spec: pipeline.Spec})
}

// GetTask returns the newest record of the task that any active node has, or nil.
func (c *Cluster) GetTask(id ident.TaskID) (newest *controlstate.Task) {
	for _, active := range c.ListActiveNodes() {
		if record, found := active.Control.State().Task(id); found && (newest == nil || record.Version > newest.Version) {
			newest = record
		}
	}
	return newest
}

// GetPipeline returns the newest record of the pipeline that any active node has, or nil.
func (c *Cluster) GetPipeline(id ident.PipelineID) (newest *controlstate.Pipeline) {
	for _, active := range c.ListActiveNodes() {
		if record, found := active.Control.State().Pipeline(id); found && (newest == nil || record.Version > newest.Version) {
			newest = record
		}
	}
	return newest
}

// GetTaskStatus returns what the task's owner reports. It is the zero value if the owner does not run the task.
func (c *Cluster) GetTaskStatus(id ident.TaskID) taskstatus.Status {
	if record := c.GetTask(id); record != nil && c.isActiveMember(record.Owner) {
		for _, status := range c.nodes[record.Owner.Name].Runner.ListStatuses() {
			if status.Task == id && status.Epoch == record.Epoch {
				return status
			}
		}
	}
	return taskstatus.Status{}
}

func (c *Cluster) isActiveMember(member ident.Member) bool {
	return c.isActive(c.nodes[member.Name]) && c.nodes[member.Name].Env.Self == member
}

// DescribeTasks returns one line for each task of the pipeline, for failure messages.
func (c *Cluster) DescribeTasks(pipeline *controlstate.Pipeline) string {
	var text strings.Builder
	pipeline = cmp.Or(c.GetPipeline(pipeline.ID), pipeline)
	for stageIndex := range pipeline.Spec.Stages {
		for _, id := range ListTasks(pipeline, stageIndex) {
			fmt.Fprintf(&text, "\n%v: %+v\n\t%+v", id, c.GetTask(id), c.GetTaskStatus(id))
		}
	}
	return text.String()
}

// ListTasks returns the tasks of one stage.
func ListTasks(pipeline *controlstate.Pipeline, stageIndex int) (tasks []ident.TaskID) {
	for partition := range int(pipeline.Spec.Stages[stageIndex].Parallelism) {
		tasks = append(tasks, ident.NewTaskID(pipeline.ID, stageIndex, partition))
	}
	return tasks
}
