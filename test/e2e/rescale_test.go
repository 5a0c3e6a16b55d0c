package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// rescaleRun publishes to a pipeline with a keyed Python stage, and consumes it, while the test changes the pipeline.
type rescaleRun struct {
	*cluster
	script string
	// expected and maxLatency are valid after stopClients.
	expected    map[string][]string
	maxLatency  time.Duration
	stopClients func() (resultCount int)
}

func startRescaleRun(t *testing.T, stages string) *rescaleRun {
	script, err := filepath.Abs("testdata/keyed_count.py")
	require.NoError(t, err)
	r := &rescaleRun{cluster: startCluster(t, 5), script: script, expected: map[string][]string{}}
	r.runCommand(r.formatPipeline(stages), "pipeline", "submit", "-")
	r.waitUntilHealthy("live")
	return r
}

func (r *rescaleRun) formatPipeline(stages string) string {
	return "{name: live, stages: [" + strings.ReplaceAll(stages, "KEYED", "command: [python3, keyed_count.py], artifact: "+r.script) + "]}"
}

// updateStages returns when the tasks of the new stages run.
func (r *rescaleRun) updateStages(stages string, flags ...string) {
	r.t.Helper()
	r.runCommand(r.formatPipeline(stages), append([]string{"pipeline", "update", "-"}, flags...)...)
	r.waitUntilHealthy("live")
}

func (r *rescaleRun) waitForTasks(expectedStages ...string) {
	r.t.Helper()
	r.waitUntil(fmt.Sprint("the tasks are ", expectedStages), func() bool {
		return slices.EqualFunc(r.listTasks("live"), expectedStages, func(task taskStatus, stage string) bool { return task.Stage == stage })
	})
}

// startClients publishes 200 messages a second with Zipf keys, and requires each key's results once and in order.
func (r *rescaleRun) startClients() {
	t, ctx := r.t, r.t.Context()
	config, err := client.LoadConfig(r.getPath("client.yaml"))
	require.NoError(t, err)
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	producer, err := connection.NewProducer(ctx, client.ProducerConfig{Pipeline: "live", Name: "camera"})
	require.NoError(t, err)
	consumer, err := connection.NewConsumer(ctx, client.ConsumerConfig{Pipeline: "live", Name: "online"})
	require.NoError(t, err)

	stop, published, results := make(chan struct{}), make(chan error, 1), make(chan client.Result, 1<<16)
	startTime, messageCount := time.Now(), 0
	go func() {
		keys, ticker := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.2, 1, 200), time.NewTicker(5*time.Millisecond)
		defer ticker.Stop()
		for ; ; messageCount++ {
			select {
			case <-stop:
				published <- producer.Close(ctx)
				return
			case <-ticker.C:
			}
			key, payload := fmt.Sprint("key", keys.Uint64()), time.Since(startTime).String()
			r.expected[key] = append(r.expected[key], fmt.Sprint(len(r.expected[key])+1, " ", payload))
			_ = producer.Publish(ctx, client.Message{Key: key, Payload: []byte(payload)}, nil) // Close reports an error.
		}
	}()
	var receiveError error
	go func() {
		defer close(results)
		for {
			result, err := consumer.Receive(ctx)
			if receiveError = err; err != nil {
				return
			}
			_, timestamp, _ := strings.Cut(string(result.Payload), " ")
			publishTime, _ := time.ParseDuration(timestamp)
			r.maxLatency = max(r.maxLatency, time.Since(startTime)-publishTime)
			consumer.Acknowledge(result)
			results <- result
		}
	}()
	r.stopClients = func() int {
		close(stop)
		require.NoError(t, <-published)
		r.waitUntil("the consumer has all results", func() bool { return len(results) >= messageCount })
		require.NoError(t, consumer.Close(ctx))
		actual := map[string][]string{}
		for result := range results {
			actual[result.Key] = append(actual[result.Key], string(result.Payload))
		}
		require.ErrorIs(t, receiveError, client.ErrClosed)
		require.Equal(t, r.expected, actual)
		return messageCount
	}
}

func (r *rescaleRun) requireJSONResults(output string) {
	r.t.Helper()
	actual := map[string][]string{}
	for line := range strings.Lines(output) {
		var result struct{ Key, Payload string }
		require.NoError(r.t, json.Unmarshal([]byte(line), &result), line)
		actual[result.Key] = append(actual[result.Key], result.Payload)
	}
	require.Equal(r.t, r.expected, actual)
}

// The only stage is the source and the final stage, so that producers and consumers of all kinds see its tasks change.
func TestClientsContinueAcrossRescales(t *testing.T) {
	t.Parallel()
	r := startRescaleRun(t, "{name: count, parallelism: 2, KEYED}")
	for _, consumer := range []string{"cli", "files", "python"} {
		r.runCommand("", "consume", "live", "--consumer", consumer)
	}
	r.startClients()
	r.waitUntil("results exist", func() bool { return r.listTasks("live")[0].OutputCount > 50 })
	r.updateStages("{name: count, parallelism: 8, KEYED}")
	victim := r.listTasks("live")[2].Node
	r.runCommand(r.formatPipeline("{name: count, parallelism: 3, KEYED}"), "pipeline", "update", "-")
	r.signalNodes(syscall.SIGKILL, victim)
	r.waitUntilHealthy("live", victim)
	resultCount := r.stopClients()

	r.requireJSONResults(r.runCommand("", "consume", "live", "--consumer", "cli", "--json"))
	require.NoError(t, r.startCommand("python", r.newPythonCommand("../..", "testdata/read_results.py", "live", "python", fmt.Sprint(resultCount))).Wait())
	r.requireJSONResults(r.readFile("python.log"))
	require.Len(t, r.listTasks("live"), 2+8+3, "a consumer has yet to acknowledge the results of the old tasks")
	r.runCommand("", "consume", "live", "--consumer", "files", "--output-dir", "files")
	files, err := os.ReadDir(r.getPath("files"))
	require.NoError(t, err)
	require.Len(t, files, resultCount)
	r.waitForTasks("count@entry", "count@entry", "count", "count", "count")

	r.runCommand("key0,last\n", "publish", "live", "--producer", "camera", "--append", "--key-separator", ",")
	require.Equal(t, fmt.Sprintln(len(r.expected["key0"])+1, "last"), r.runCommand("", "consume", "live", "--consumer", "cli", "--count", "1"))
}

func TestRescaleKeepsTheResultsOfAnInnerStageInOrder(t *testing.T) {
	t.Parallel()
	const stages = "{name: ingest, handler: identity}, %s {name: count, inputs: [%s], parallelism: %d, KEYED}, {name: output, inputs: [count], handler: identity}"
	r := startRescaleRun(t, fmt.Sprintf(stages, "", "ingest", 2))
	r.startClients()
	r.waitUntil("results exist", func() bool { return r.listTasks("live")[3].OutputCount > 50 })
	r.updateStages(fmt.Sprintf(stages, "{name: filter, inputs: [ingest], handler: identity},", "filter", 8))
	r.updateStages(fmt.Sprintf(stages, "", "ingest", 3))
	r.waitForTasks("ingest", "output", "count", "count", "count")
	r.stopClients()
	t.Logf("longest time from publish to result: %v", r.maxLatency)
}

func TestUpdateAddsAndRemovesStages(t *testing.T) {
	t.Parallel()
	const first, last = "{name: ingest, handler: identity}, {name: count, inputs: [ingest], handler: count}", ", {name: output, inputs: [count], handler: identity}"
	r := startRescaleRun(t, first)
	r.runCommand("", "consume", "live", "--consumer", "offline")
	r.requireDelivery("live", 1, 10)
	epochs := r.listTasks("live")

	r.updateStages(first + last)
	r.requireDelivery("live", 11, 20)
	require.Equal(t, epochs[1].Epoch, r.listTasks("live")[1].Epoch)
	_, expected := formatLines(1, 20)
	require.ElementsMatch(t, strings.Split(expected, "\n"), strings.Split(r.runCommand("", "consume", "live", "--consumer", "offline"), "\n"))
	r.updateStages(first)
	r.waitForTasks("ingest", "count")
	r.requireDelivery("live", 21, 30)

	requireRefusal := func(expectedPattern, stages string) {
		t.Helper()
		r.requireFailure(expectedPattern, r.formatPipeline(stages), "pipeline", "update", "-")
	}
	requireRefusal("only stateless and keyed stages can be rescaled.*partition 0 is stateful", strings.Replace(first, "handler: count", "handler: count, parallelism: 2", 1))
	requireRefusal("the positions of producers cannot move", "{name: count, handler: count}")
	requireRefusal("needs --discard-state count", "{name: ingest, handler: identity}")
	r.updateStages("{name: second, handler: identity}, " + strings.Replace(first, "[ingest]", "[ingest, second]", 1))
	r.runCommand("line-31\n", "publish", "live", "--stage", "second")
	r.updateStages(first)
	r.requireResults("live", 31, 31)
	r.requireFailure(`"second" is not a source stage`, "line-32\n", "publish", "live", "--stage", "second")

	r.updateStages("{name: ingest, handler: identity}", "--discard-state", "count")
	r.runCommand("plain\n", "publish", "live")
	require.Equal(t, "plain\n", r.runCommand("", "consume", "live", "--consumer", "test", "--count", "1"))
}
