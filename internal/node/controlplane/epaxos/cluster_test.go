package epaxos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// The defaults of the simulator, in virtual time.
const (
	roundTripTime = 40 * time.Millisecond
	syncDelay     = 10 * time.Millisecond
)

// cluster is a set of simulated nodes, addressed by index. It checks the safety properties in every test.
type cluster struct {
	t        testing.TB
	world    *sim.World
	history  *history
	observer *markObserver
	hosts    []*sim.Host
	// nodes holds the latest incarnation on each host.
	nodes                []*testNode
	incarnations         []*testNode
	snapshotPaddingBytes int
	payloadPaddingBytes  int
	lastOperationID      uint64
	// addedRoundTripTime raises the timeouts of all nodes.
	addedRoundTripTime time.Duration
}

// newCluster starts nodeCount nodes, of which the first voterCount are the voters of epoch 1.
func newCluster(t testing.TB, seed uint64, voterCount, nodeCount int) *cluster {
	c := &cluster{t: t, world: sim.NewWorld(seed), observer: newMarkObserver(), nodes: make([]*testNode, nodeCount)}
	c.history = newHistory(t, c.world)
	for index := range nodeCount {
		c.hosts = append(c.hosts, c.world.AddHost(fmt.Sprintf("n%d", index), func(env platform.Env) {
			env.Store = observedStore{env.Store, c.history}
			env.Network = inflatedNetwork{env.Network, c}
			node := &testNode{cluster: c, pending: map[uint64]bool{}}
			c.nodes[index], c.incarnations = node, append(c.incarnations, node)
			node.group = NewGroup(env, node, c.observer.startIncarnation(env))
			node.loadState()
			node.group.Start()
			node.group.Adopt(node.state.Config)
		}))
		c.hosts[index].Start()
	}
	config := Config{Epoch: 1, Voters: c.listMembers(listRange(0, voterCount)...)}
	for _, node := range c.nodes[:voterCount] {
		node.setState(applicationState{Config: config})
		node.group.Adopt(config)
	}
	c.world.RunFor(2 * roundTripTime)
	t.Cleanup(func() {
		if !t.Failed() {
			c.history.checkVisibility()
			c.history.checkLinearizability()
		}
	})
	return c
}

// listRange returns the integers in [from, to).
func listRange(from, to int) []int {
	var indexes []int
	for index := from; index < to; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func (c *cluster) listMembers(indexes ...int) []ident.Member {
	var members []ident.Member
	for _, index := range indexes {
		members = append(members, c.hosts[index].Env().Self)
	}
	return members
}

func (c *cluster) tryPropose(index int, readMask, writeMask uint8) (operation, error) {
	c.lastOperationID++
	proposed := operation{id: c.lastOperationID, readMask: readMask, writeMask: writeMask}
	c.history.callTimes[proposed.id] = int64(c.world.Now())
	command := proposed.encode()
	command.Payload = append(command.Payload, make([]byte, c.payloadPaddingBytes)...)
	err := c.nodes[index].group.Propose(command)
	if err == nil {
		c.nodes[index].pending[proposed.id] = true
	}
	return proposed, err
}

func (c *cluster) proposeWrite(index, key int) operation {
	c.t.Helper()
	proposed, err := c.tryPropose(index, 0, 1<<key)
	require.NoError(c.t, err)
	return proposed
}

// executeWrite proposes a write, and returns the virtual time until the proposer has executed it.
func (c *cluster) executeWrite(index, key int) time.Duration {
	c.t.Helper()
	start, proposed := c.world.Now(), c.proposeWrite(index, key)
	c.waitUntil(10*time.Second, "execution", func() bool { return !c.nodes[index].pending[proposed.id] })
	require.True(c.t, c.history.hasExecuted(proposed), "operation %d was abandoned", proposed.id)
	return c.world.Now() - start
}

func (c *cluster) proposeReconfigure(index int, voters ...int) {
	c.t.Helper()
	require.NoError(c.t, c.nodes[index].group.Propose(Command{Voters: c.listMembers(voters...)}))
}

func (c *cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(timeout, condition) {
		c.t.Fatalf("no %s within %v\n%s", description, timeout, c.describeNodes())
	}
}

// waitForVoters waits until the given nodes run one configuration as unrestarted voters, in the same state.
func (c *cluster) waitForVoters(timeout time.Duration, indexes ...int) {
	c.t.Helper()
	c.waitUntil(timeout, "convergence", func() bool { return c.haveConverged(indexes) })
}

func (c *cluster) haveConverged(indexes []int) bool {
	first := c.nodes[indexes[0]]
	return !slices.ContainsFunc(indexes, func(index int) bool {
		node := c.nodes[index]
		return !node.group.IsVoter() || !node.group.hasCurrentReplica() || len(node.pending) > 0 ||
			node.group.config.Epoch != first.group.config.Epoch || node.state.Registers != first.state.Registers ||
			!node.group.replica.log.executed.containsAll(node.group.replica.log.known)
	})
}

func (c *cluster) describeNodes() (description string) {
	for _, node := range c.nodes {
		g := node.group
		description += fmt.Sprintf("%v: epoch=%d snapshotEpoch=%d isVoter=%t pending=%d", g.env.Self, g.config.Epoch, g.snapshotEpoch, g.IsVoter(), len(node.pending))
		description += fmt.Sprintf(" stored=%v", g.storage.getConfig())
		if r := g.replica; r != nil {
			description += fmt.Sprintf(" self=%+v isVoting=%t known=%v committed=%v executed=%v", r.self, r.isVoting, r.log.known, r.log.committed, r.log.executed)
		}
		description += "\n"
	}
	return description
}

func (c *cluster) restartNodes(indexes ...int) {
	for _, index := range indexes {
		c.hosts[index].Crash()
		c.hosts[index].Start()
	}
}

// filterMessages drops each message for which isDelivered returns false. It replaces the previous filter.
func (c *cluster) filterMessages(isDelivered func(from, to int, envelope *epaxospb.Envelope) bool) {
	findIndex := func(name string) int { return slices.Index(c.hosts, c.world.Host(name)) }
	c.world.Intercept = func(packet sim.Packet) bool {
		var envelope epaxospb.Envelope
		if err := envelope.UnmarshalVT(packet.Payload); err != nil {
			c.t.Fatal(err)
		}
		return isDelivered(findIndex(packet.From.Name), findIndex(packet.To), &envelope)
	}
}

func (c *cluster) blockLinks(senders, receivers []int) {
	for _, from := range senders {
		for _, to := range receivers {
			c.world.Block(c.hosts[from].Name, c.hosts[to].Name)
		}
	}
}

func (c *cluster) healNetwork() {
	c.world.Intercept = nil
	c.world.Heal()
}

// sumCounters adds one counter over all incarnations.
func (c *cluster) sumCounters(getCounter func(Counters) uint64) (sum uint64) {
	for _, node := range c.incarnations {
		sum += getCounter(node.group.Counters())
	}
	return sum
}
