package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/task"
)

// clientFixture is one pipeline of one stage, and the interface through which a test uses it.
type clientFixture struct {
	*cluster
	client    clientInterface
	config    sessionConfig
	stageKeys string
	// isSpooling makes producers publish through the spool of the first node.
	isSpooling bool
}

func newClientFixture(t *testing.T, shared *cluster, using clientInterface, pipeline, stageKeys string) *clientFixture {
	config, err := client.LoadConfig(shared.getPath("client.yaml"))
	require.NoError(t, err)
	return &clientFixture{
		cluster: &cluster{t: t, directory: shared.directory, nodes: shared.nodes}, client: using, stageKeys: stageKeys,
		config: sessionConfig{Pipeline: pipeline, Addresses: config.Addresses, Token: config.Token, Authority: config.Authority},
	}
}

// runOnFirstNode keeps a command from using the stale view of a node that the client does not prefer.
func (f *clientFixture) runOnFirstNode(input string, arguments ...string) string {
	f.t.Helper()
	return f.runCommand(input, append(arguments, "--address", f.config.Addresses[0])...)
}

func (f *clientFixture) submitPipeline() {
	f.runOnFirstNode(fmt.Sprintf("{name: %s, stages: [{name: stage, %s}]}", f.config.Pipeline, f.stageKeys), "pipeline", "submit", "-")
}

func (f *clientFixture) recreatePipeline() {
	f.runOnFirstNode("", "pipeline", "delete", f.config.Pipeline)
	f.submitPipeline()
}

// producerMode selects how a run relates to the earlier ones.
type producerMode struct {
	name        string
	isAppending bool
}

var (
	anonymousMode = producerMode{}
	repeatMode    = producerMode{name: "camera"}
	appendMode    = producerMode{name: "camera", isAppending: true}
)

func (f *clientFixture) openProducer(mode producerMode) (producerDriver, error) {
	config := f.config
	config.Name, config.Append = mode.name, mode.isAppending
	if f.isSpooling {
		return f.client.openSpool(f.cluster, config)
	}
	return f.client.openProducer(f.cluster, config)
}

// publishMessages is a run that is never closed, like one that loses power.
func (f *clientFixture) publishMessages(mode producerMode, messages []testMessage) error {
	producer, err := f.openProducer(mode)
	if err != nil {
		return err
	}
	return producer.publishMessages(messages, true)
}

// startProducer returns a producer whose first messages are stored. The pipeline has inputCount inputs by then.
func (f *clientFixture) startProducer(mode producerMode, messages []testMessage, inputCount int) producerDriver {
	producer, err := f.openProducer(mode)
	require.NoError(f.t, err)
	require.NoError(f.t, producer.publishMessages(messages, false))
	f.waitForOutputs(inputCount)
	return producer
}

func (f *clientFixture) waitForOutputs(expectedCount int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("the stage has %d outputs", expectedCount), func() bool {
		count := 0
		for _, status := range queryJSON[struct{ Tasks []taskStatus }](f.cluster, "pipeline", "status", f.config.Pipeline, "--address", f.config.Addresses[0]).Tasks {
			count += status.OutputCount
		}
		return count >= expectedCount
	})
}

func (f *clientFixture) openConsumer(deadLetters bool) (consumerDriver, error) {
	config := f.config
	config.Name, config.DeadLetters = "reader", deadLetters
	return f.client.openConsumer(f.cluster, config)
}

func (f *clientFixture) receiveResults(count int, deadLetters bool) (consumerDriver, []testResult) {
	f.t.Helper()
	consumer, err := f.openConsumer(deadLetters)
	require.NoError(f.t, err)
	results, err := consumer.receiveResults(count)
	require.NoError(f.t, err)
	return consumer, results
}

// requireMessages consumes the unacknowledged results, which must be exactly expected, in order per key.
func (f *clientFixture) requireMessages(expected ...[]testMessage) {
	f.t.Helper()
	messages := slices.Concat(expected...)
	consumer, results := f.receiveResults(len(messages), false)
	expectedByKey, actualByKey := map[string][]string{}, map[string][]string{}
	for index, result := range results {
		actualKey, expectedKey := string(result.Key), string(messages[index].Key)
		actualByKey[actualKey] = append(actualByKey[actualKey], string(result.Payload))
		expectedByKey[expectedKey] = append(expectedByKey[expectedKey], string(messages[index].Payload))
	}
	require.Equal(f.t, expectedByKey, actualByKey)
	require.NoError(f.t, consumer.acknowledgeResults(results))
	require.Empty(f.t, f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader"))
}

const clientPartitionCount = 4

// newFrames returns the messages first to last of each given partition, out of clientPartitionCount.
func newFrames(first, last int, partitions ...int) (messages []testMessage) {
	for _, partition := range partitions {
		key := "k"
		for task.SelectPartition(key, clientPartitionCount) != partition {
			key = strings.Repeat("k", len(key)+1)
		}
		for number := first; number <= last; number++ {
			messages = append(messages, testMessage{[]byte(key), fmt.Appendf(nil, "frame-%d", number)})
		}
	}
	return messages
}
