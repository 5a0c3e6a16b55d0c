package simulator_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// chain is a pipeline of two identity stages, with one producer and one consumer.
type chain struct {
	*simulator.Cluster
	t            *testing.T
	pipeline     *controlstate.Pipeline
	source, sink ident.TaskID
	producer     *simulator.Producer
	consumer     *simulator.Consumer
	published    []string
}

func formatChain(name string) string {
	return "name: " + name + "\nstages:\n- {name: source, handler: identity}\n- {name: sink, inputs: [source], handler: identity}"
}

// newTransportLink returns simulator.RadioLink with 20 Mbit/s and the real transport.
func newTransportLink() sim.Link {
	link := simulator.RadioLink
	link.BytesPerSecond, link.HasTransport = 2_500_000, true
	return link
}

// startChain starts a cluster and a chain that has delivered a few messages.
func startChain(t *testing.T, seed uint64, nodeCount int) *chain {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: nodeCount})
	require.NoError(t, err)
	return addChain(t, cluster, "chain")
}

func addChain(t *testing.T, cluster *simulator.Cluster, name string) *chain {
	pipeline, err := cluster.Submit(formatChain(name))
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0), sink: ident.NewTaskID(pipeline.ID, 1, 0)}
	c.producer, c.consumer = c.NewProducer(c.source, "producer"), c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.requireDelivery()
	require.NoError(t, c.WaitUntilHealthy())
	return c
}

// publish sends 20 messages a second.
func (c *chain) publish(messageCount, paddingBytes int) {
	for range messageCount {
		payload := append(fmt.Append(nil, len(c.published)), make([]byte, paddingBytes)...)
		c.published = append(c.published, string(payload))
		c.producer.Publish("key", payload)
		c.World.RunFor(50 * time.Millisecond)
	}
}

// requireDelivery publishes five more messages, and waits until the consumer has exactly the published ones.
func (c *chain) requireDelivery() {
	c.t.Helper()
	c.publish(5, 0)
	c.waitUntil("all results arrive", func() bool { return len(c.consumer.Results) >= len(c.published) && c.producer.PendingCount() == 0 })
	require.NoError(c.t, c.consumer.Violation)
	require.True(c.t, slices.Equal(c.published, c.consumer.ListPayloads()), "P2: the results differ from the published messages")
}

func (c *chain) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	err := c.WaitUntil(func() error {
		if condition() {
			return nil
		}
		return errors.New("timeout before " + description)
	})
	require.NoError(c.t, err, c.DescribeTasks(c.pipeline))
}

func (c *chain) getOwner(id ident.TaskID) string { return c.GetTask(id).Owner.Name }

func (c *chain) crashNodes(names ...string) {
	for _, name := range names {
		c.World.Host(name).Crash()
	}
}

func (c *chain) startNodes(names ...string) {
	for _, name := range names {
		c.World.Host(name).Start()
	}
}

func (c *chain) listNodes() (names []string) {
	for _, host := range c.World.Hosts() {
		names = append(names, host.Name)
	}
	return names
}

// countEvents returns a map that counts each event that nodes log from now on.
func (c *chain) countEvents() map[string]int {
	counts := map[string]int{}
	c.OnEvent(func(_, message string) { counts[message]++ })
	return counts
}

func listNames(members []ident.Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func excludeNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
