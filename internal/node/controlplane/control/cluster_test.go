package control

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	requestTimeout     = 5 * time.Second
	convergenceTimeout = 30 * time.Second
)

// testCluster runs control services on real consensus, without a detector or scheduler: tests play their parts.
type testCluster struct {
	testing.TB
	*sim.World
	services map[string]*Service
	// addresses holds where each host listens from its next start.
	addresses     map[string]string
	hostByAddress map[string]string
	// proposalTimeout applies to mustPropose.
	proposalTimeout time.Duration
}

func newTestCluster(t testing.TB, seed uint64) *testCluster {
	c := &testCluster{
		TB: t, World: sim.NewWorld(seed), proposalTimeout: requestTimeout,
		services: map[string]*Service{}, addresses: map[string]string{}, hostByAddress: map[string]string{},
	}
	if os.Getenv("FURROW_SIM_LOG") != "" {
		c.LogTo(os.Stderr)
	}
	return c
}

// startCluster returns a converged cluster of the nodes n0, n1, ..., of which the first voterCount vote.
func startCluster(t testing.TB, seed uint64, nodeCount, voterCount int) *testCluster {
	c := newTestCluster(t, seed)
	c.formCluster(nodeCount, voterCount)
	return c
}

func (c *testCluster) formCluster(nodeCount, voterCount int) {
	for _, name := range nameNodes(0, nodeCount) {
		c.addNode(name, "n0")
	}
	require.NoError(c, c.bootstrap("n0"))
	c.waitForConvergence()
	c.setVoters(nameNodes(0, voterCount)...)
	c.RunFor(5 * time.Second)
	c.waitForConvergence()
}

func nameNodes(from, to int) []string {
	var names []string
	for index := from; index < to; index++ {
		names = append(names, fmt.Sprint("n", index))
	}
	return names
}

// addNode starts a node whose initial address is its name. It checks that the node's view never goes backwards.
func (c *testCluster) addNode(name string, joinAddresses ...string) {
	c.addresses[name] = name
	c.AddHost(name, func(env platform.Env) {
		c.hostByAddress[c.addresses[name]] = name
		env.Network = &addressedNetwork{Network: env.Network, cluster: c, self: name, addresses: map[string]string{}}
		service := New(env, Config{Node: controlstate.Node{Address: c.addresses[name]}, JoinAddresses: joinAddresses})
		c.services[name] = service
		position, epochs := service.view.Position(), map[ident.TaskID]uint64{}
		service.Watch(func(change controlstate.Change) {
			require.True(c, service.view.Position().Covers(position), "position of %s went backwards", name)
			position = service.view.Position()
			for _, id := range change.Tasks {
				if task, found := service.state.Task(id); found {
					require.True(c, task.Epoch >= epochs[id], "epoch of task %s on %s went backwards", id, name)
					epochs[id] = task.Epoch
				}
			}
		})
	}).Start()
}

// addressedNetwork adds addresses to the simulated network. As in the transport, a message is lost if another node
// listens at the address, and a node that has sent a message can be answered.
type addressedNetwork struct {
	platform.Network
	cluster   *testCluster
	self      string
	addresses map[string]string
	// addedInboxDelay raises the node's timeouts as an overload does, but delays no message.
	addedInboxDelay time.Duration
}

func (n *addressedNetwork) InboxDelay() time.Duration {
	return n.Network.InboxDelay() + n.addedInboxDelay
}

func (n *addressedNetwork) SetAddress(name, address string) { n.addresses[name] = address }

func (n *addressedNetwork) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	if to == n.self || n.cluster.hostByAddress[n.addresses[to]] == to {
		n.Network.SendOnFlow(to, service, class, flow, message)
	}
}

func (n *addressedNetwork) SendToAddress(address string, service platform.Service, message platform.Message) {
	n.Network.SendToAddress(n.cluster.hostByAddress[address], service, message)
}

func (n *addressedNetwork) Handle(service platform.Service, handler func(ident.Member, []byte)) {
	n.Network.Handle(service, func(from ident.Member, payload []byte) {
		n.addresses[from.Name] = n.cluster.addresses[from.Name]
		handler(from, payload)
	})
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.Helper()
	for deadline := c.Now() + timeout; !condition(); c.RunFor(5 * time.Millisecond) {
		if c.Now() >= deadline {
			for _, service := range c.listRunning() {
				c.Logf("%s: member=%t voters=%v position=%s parent=%s", service.env.Self, service.IsMember(),
					service.state.Voters(), service.view.Position(), service.uplink.parent.Name)
			}
			c.Fatalf("at %s: %s: not within %s", c.Now(), description, timeout)
		}
	}
}

func (c *testCluster) listRunning() []*Service {
	var services []*Service
	for _, host := range c.Hosts() {
		if host.IsRunning() {
			services = append(services, c.services[host.Name])
		}
	}
	return services
}

// waitForConvergence waits until all running nodes are members at one position, and compares their states.
func (c *testCluster) waitForConvergence() {
	c.Helper()
	services := c.listRunning()
	first := services[0]
	c.waitUntil(convergenceTimeout, "convergence", func() bool {
		return !slices.ContainsFunc(services, func(service *Service) bool {
			position, expected := service.view.Position(), first.view.Position()
			return !service.IsMember() || !position.Covers(expected) || !expected.Covers(position)
		})
	})
	expected := first.state.Encode()
	for _, service := range services {
		require.True(c, proto.Equal(expected, service.state.Encode()), "states of %s and %s differ", first.env.Self, service.env.Self)
	}
}

func (c *testCluster) setVoters(names ...string) {
	c.Helper()
	var voters []ident.Member
	for _, name := range names {
		voters = append(voters, c.services[name].env.Self)
	}
	c.waitUntil(convergenceTimeout, "reconfiguration", func() bool {
		running := c.listRunning()
		if index := slices.IndexFunc(running, func(service *Service) bool {
			return service.IsVoter() && service.uplink.isConnected()
		}); index >= 0 && !slices.Equal(running[index].state.Voters(), voters) {
			running[index].Reconfigure(voters)
		}
		return !slices.ContainsFunc(names, func(name string) bool { return !slices.Equal(c.services[name].state.Voters(), voters) })
	})
}

// outcome collects the arguments of a callback.
type outcome struct {
	isDone  bool
	results []error
	err     error
}

func (o *outcome) record(results []error, err error) { *o = outcome{true, results, err} }

func (c *testCluster) waitForOutcome(o *outcome) *outcome {
	c.Helper()
	c.waitUntil(convergenceTimeout, "callback", func() bool { return o.isDone })
	return o
}

func (c *testCluster) startBootstrap(name string) *outcome {
	o := &outcome{}
	c.services[name].Bootstrap(func(err error) { o.record(nil, err) })
	return o
}

func (c *testCluster) bootstrap(name string) error {
	return c.waitForOutcome(c.startBootstrap(name)).err
}

func (c *testCluster) startSubmit(name string, requestID uint64, operations ...controlstate.Operation) *outcome {
	o := &outcome{}
	c.services[name].Submit(requestID, operations, requestTimeout, o.record)
	return o
}

func (c *testCluster) submit(name string, requestID uint64, operations ...controlstate.Operation) *outcome {
	return c.waitForOutcome(c.startSubmit(name, requestID, operations...))
}

func (c *testCluster) requireSuccess(o *outcome) {
	c.Helper()
	require.NoError(c, o.err)
	for _, result := range o.results {
		require.NoError(c, result)
	}
}

func (c *testCluster) mustPropose(name string, operations ...controlstate.Operation) {
	c.Helper()
	o := &outcome{}
	c.services[name].Propose(0, operations, c.proposalTimeout, o.record)
	c.requireSuccess(c.waitForOutcome(o))
}

func (c *testCluster) markDown(proposer, name string) {
	c.Helper()
	node, _ := c.services[proposer].state.Node(name)
	c.mustPropose(proposer, controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount})
}

func (c *testCluster) removeNode(proposer, name string) {
	c.Helper()
	c.markDown(proposer, name)
	node, _ := c.services[proposer].state.Node(name)
	c.mustPropose(proposer, controlstate.Remove{Member: node.Member, JoinCount: node.JoinCount})
}

func (c *testCluster) crashNodes(names ...string) {
	for _, name := range names {
		c.Host(name).Crash()
	}
}

func (c *testCluster) startNodes(names ...string) {
	for _, name := range names {
		c.Host(name).Start()
	}
}

// partitionNodes cuts the links between names and all other hosts.
func (c *testCluster) partitionNodes(names ...string) {
	for _, host := range c.Hosts() {
		for _, name := range names {
			if !slices.Contains(names, host.Name) {
				c.Block(name, host.Name)
				c.Block(host.Name, name)
			}
		}
	}
}

// interceptControl passes each control message through isDelivered.
func (c *testCluster) interceptControl(isDelivered func(sim.Packet, *controlpb.Envelope) bool) {
	c.Intercept = func(packet sim.Packet) bool {
		envelope := &controlpb.Envelope{}
		if packet.Service != platform.ServiceControl || envelope.UnmarshalVT(packet.Payload) != nil {
			return true
		}
		if compressed := envelope.GetCompressedEntries(); compressed != nil {
			entries, err := decompressEntries(compressed)
			require.NoError(c, err)
			envelope.Body = &controlpb.Envelope_Entries{Entries: entries}
		}
		return isDelivered(packet, envelope)
	}
}

func (c *testCluster) hasPipeline(name string, id ident.PipelineID) bool {
	_, found := c.services[name].state.Pipeline(id)
	return found
}

// newCreation returns the operation that creates a pipeline of five tasks.
func newCreation(id ident.PipelineID) controlstate.CreatePipeline {
	return controlstate.CreatePipeline{ID: id, Spec: &furrowv1.PipelineSpec{
		Name: fmt.Sprint("pipeline-", id),
		Stages: []*furrowv1.StageSpec{
			{Name: "ingest", Handler: "identity", Parallelism: 1},
			{Name: "detect", Handler: "count", Parallelism: 4, Inputs: []string{"ingest"}},
		},
	}}
}

// newLargeCreation adds about byteCount random characters to the spec.
func (c *testCluster) newLargeCreation(id ident.PipelineID, byteCount int) controlstate.CreatePipeline {
	var padding []byte
	for len(padding) < byteCount {
		padding = fmt.Appendf(padding, "%x", c.Random.Uint64())
	}
	creation := newCreation(id)
	creation.Spec.Stages[0].Config = map[string]string{"padding": string(padding)}
	return creation
}
