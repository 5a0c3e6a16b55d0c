package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFetchReturnsTheResultsOfManyPartitions(t *testing.T) {
	t.Parallel()
	const messageCount = 60
	f := newClientFixture(t, startCluster(t, 3), clientInterfaces[0], "survey", "handler: identity, parallelism: 32")
	f.submitPipeline()
	var messages []testMessage
	for index := range messageCount {
		messages = append(messages, testMessage{Key: fmt.Append(nil, index)})
	}
	require.NoError(t, f.publishMessages(anonymousMode, messages))
	f.waitUntil("one response has all results", func() bool {
		results, _ := f.fetchOnce()
		return len(results) == messageCount
	})
}

func TestFirstFetchOnAStaleNodeRegistersWithTheNewTasks(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t, 5)
	f := newClientFixture(t, c.cluster, clientInterfaces[0], "survey", "handler: identity")
	f.config.Addresses = []string{c.nodes[0].APIAddress}
	const definition = "{name: survey, stages: [{name: ingest, handler: identity}, {name: output, inputs: [ingest], handler: identity, parallelism: %d}]}"
	f.runOnFirstNode(fmt.Sprintf(definition, 1), "pipeline", "submit", "-")
	c.waitUntilHealthy("survey")
	_, majority := c.isolateNodes([]string{c.nodes[0].Name})
	c.waitUntil("the majority has updated the pipeline", func() bool {
		_, err := c.tryCommand(fmt.Sprintf(definition, 2), "pipeline", "update", "-", "--address", majority[0])
		return err == nil
	})
	c.waitUntil("the old task is deleted", func() bool {
		return len(queryJSON[struct{ Tasks []taskStatus }](c.cluster, "pipeline", "status", "survey", "--address", majority[0]).Tasks) == 3
	})
	time.AfterFunc(500*time.Millisecond, func() { c.network.SetBlockedLinks(nil) })
	driver := &jsonDriver{cluster: c.cluster, config: f.config, http: c.newHTTPClient(), address: c.nodes[0].APIAddress}
	_, err := driver.callProcedure("Fetch", jsonObject{"pipeline": "survey", "consumer": "reader", "waitMs": 5000})
	require.NoError(t, err)
	require.Contains(t, c.runCommand("", "consumer", "list", "survey", "--address", majority[0]), "reader")
}
