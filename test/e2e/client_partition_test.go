package e2e

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/nettest"
)

// partitionableCluster sends the packets between its nodes through relays. Clients still reach every node.
type partitionableCluster struct {
	*cluster
	network         *nettest.RelayNetwork
	listenAddresses []string
}

// startPartitionableCluster founds a cluster with the credentials and ports of a stopped dev cluster.
func startPartitionableCluster(t *testing.T, nodeCount int) *partitionableCluster {
	c := &partitionableCluster{cluster: startCluster(t, nodeCount)}
	var description struct{ Nodes []struct{ Address string } }
	require.NoError(t, json.Unmarshal([]byte(c.readFile("cluster.json")), &description))
	for index, node := range c.nodes {
		c.listenAddresses = append(c.listenAddresses, description.Nodes[index].Address)
		c.signalNodes(syscall.SIGKILL, node.Name)
		c.waitUntil(node.Name+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	c.network = nettest.StartRelayNetwork(t, c.listenAddresses)
	for index, node := range c.nodes {
		c.startProcess(node.Name, c.network.RewriteArgv(c.listenAddresses[index], node.Argv[1:])...)
	}
	c.runCommand("", "cluster", "bootstrap", "--force")
	c.waitUntil("all nodes vote", func() bool { return len(c.getClusterStatus().Voters) == nodeCount })
	return c
}

// isolateNodes returns the API addresses of the named nodes, and those of the others.
func (c *partitionableCluster) isolateNodes(names []string) (isolated, others []string) {
	var links []nettest.Link
	for senderIndex, sender := range c.nodes {
		isIsolated := slices.Contains(names, sender.Name)
		if isIsolated {
			isolated = append(isolated, sender.APIAddress)
		} else {
			others = append(others, sender.APIAddress)
		}
		for receiverIndex, receiver := range c.nodes {
			if isIsolated != slices.Contains(names, receiver.Name) {
				links = append(links, nettest.Link{Sender: c.listenAddresses[senderIndex], Receiver: c.listenAddresses[receiverIndex]})
			}
		}
	}
	c.network.SetBlockedLinks(links)
	return isolated, others
}

func TestClientsOfPipelineRecreatedDuringPartition(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t, 7)
	newFixture := func(using clientInterface, addresses ...string) *clientFixture {
		f := newClientFixture(t, c.cluster, using, "survey", "handler: identity")
		f.config.Addresses = addresses
		return f
	}
	newMessage := func(using clientInterface) []testMessage { return []testMessage{{Payload: []byte(using.name)}} }
	newFixture(clientInterfaces[0], c.nodes[0].APIAddress).submitPipeline()
	minority, majority := c.isolateNodes(c.waitUntilHealthy("survey")[0].Replicas)
	majorityFixture := newFixture(clientInterfaces[0], majority...)
	c.waitUntil("the majority refuses an ordinary deletion", func() bool {
		_, err := c.tryCommand("", "pipeline", "delete", "survey", "--address", majority[0])
		require.Error(t, err)
		return strings.Contains(c.lastOutput, "may still acknowledge messages")
	})
	c.waitUntil("the majority has deleted the pipeline", func() bool {
		_, _ = c.tryCommand("", "pipeline", "delete", "survey", "--force", "--address", majority[0])
		return len(queryJSON[struct{ Pipelines []any }](c.cluster, "pipeline", "list", "--address", majority[0]).Pipelines) == 0
	})
	majorityFixture.submitPipeline()

	// These clients prefer the minority, but can reach the quorum.
	expected := ""
	for _, using := range clientInterfaces {
		require.NoError(t, newFixture(using, slices.Concat(minority, majority)...).publishMessages(anonymousMode, newMessage(using)), using.name)
		expected += using.name + "\n"
	}
	assert.Equal(t, expected, majorityFixture.runOnFirstNode("", "consume", "survey", "--consumer", "reader"))

	// These reach only the minority. They publish without a quorum, and learn of the deletion after the partition.
	var producers []producerDriver
	for index, using := range clientInterfaces {
		producers = append(producers, newFixture(using, minority...).startProducer(anonymousMode, newMessage(using), index+1))
	}
	// A run that ends within the partition cannot learn of the deletion, and reports that.
	c.runCommand("line\n", "publish", "survey", "--address", minority[0], "--config", c.writeFile("minority.yaml", c.readFile("client.yaml")+"\ndisable_discovery: true\n"))
	assert.Contains(t, c.lastOutput, "no quorum confirmed that pipeline survey still exists")
	unconfirmed, err := producers[slices.IndexFunc(clientInterfaces, func(using clientInterface) bool { return using.name == "Python" })].(pythonDriver).callMethod("get_unconfirmed", nil)
	require.NoError(t, err)
	assert.Equal(t, "True", unconfirmed[0].ID)

	require.Positive(t, c.network.SetBlockedLinks(nil), "number of dropped packets")
	for _, address := range minority {
		c.waitUntil(address+" has the new pipeline", func() bool {
			output, _ := c.tryCommand("", "pipeline", "list", "--json", "--address", address)
			return output == majorityFixture.runOnFirstNode("", "pipeline", "list", "--json")
		})
	}
	for index, producer := range producers {
		assert.Regexp(t, discardedPattern, producer.closeProducer(), clientInterfaces[index].name)
	}
}
