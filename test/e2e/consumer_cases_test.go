package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func (f *clientFixture) updateStages(stages string) {
	f.runOnFirstNode(fmt.Sprintf("{name: %s, stages: [%s]}", f.config.Pipeline, stages), "pipeline", "update", "-")
}

// fetchOnce does not repeat a failed request.
func (f *clientFixture) fetchOnce() ([]*furrowv1.Result, error) {
	request := connect.NewRequest(&furrowv1.FetchRequest{Pipeline: f.config.Pipeline, Consumer: "reader"})
	request.Header().Set("Authorization", "Bearer "+f.config.Token)
	response, err := furrowv1connect.NewFurrowServiceClient(f.newHTTPClient(), "https://"+f.config.Addresses[0]).Fetch(f.newBoundedContext(), request)
	if err != nil {
		return nil, err
	}
	return response.Msg.GetResults(), nil
}

func testFetchAfterRescale(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(anonymousMode, newFrames(1, 2, 0)))
	f.updateStages("{name: stage, handler: identity, parallelism: 1}")
	f.waitUntil("the new task has a result", func() bool {
		require.NoError(t, f.publishMessages(anonymousMode, newFrames(3, 3, 0)))
		return slices.ContainsFunc(f.receiveAllResults(), func(result client.Result) bool { return result.Generation > 0 })
	})
	var results []*furrowv1.Result
	f.waitUntil("Fetch has results", func() bool {
		results, _ = f.fetchOnce()
		return len(results) > 0
	})
	for index, result := range results {
		require.EqualValues(t, index+1, result.GetSequence())
	}
}

// receiveAllResults acknowledges nothing.
func (f *clientFixture) receiveAllResults() (results []client.Result) {
	ctx := f.newBoundedContext()
	consumer, err := newGoClient(f.cluster, f.config).NewConsumer(ctx, client.ConsumerConfig{Pipeline: f.config.Pipeline, Name: "reader", StopAtEnd: true})
	require.NoError(f.t, err)
	for result, err := consumer.Receive(ctx); err == nil; result, err = consumer.Receive(ctx) {
		results = append(results, result)
	}
	require.NoError(f.t, consumer.Close(ctx))
	return results
}

func testFetchWithoutAllCursors(t *testing.T, f *clientFixture) {
	f.config.Pipeline += "-unplaced"
	f.stageKeys += "}, {name: unplaced, handler: identity, constraints: {class: absent}"
	f.submitPipeline()
	f.runOnFirstNode("tile\n", "publish", f.config.Pipeline, "--stage", "stage")
	_, err := f.fetchOnce()
	require.ErrorContains(t, err, "UNAVAILABLE")
}

func testNewDeadLetterOutput(t *testing.T, f *clientFixture) {
	decodeHex := f.stageKeys
	const otherStage = "}, {name: other, "
	f.config.Pipeline += "-two"
	f.stageKeys = decodeHex + otherStage + strings.TrimSuffix(decodeHex, ", on_failure: dead_letter")
	f.submitPipeline()
	f.runOnFirstNode("invalid\n", "publish", f.config.Pipeline, "--stage", "stage")
	consumer, _ := f.receiveResults(1, true)

	f.updateStages("{name: stage, " + decodeHex + otherStage + decodeHex + "}")
	f.runOnFirstNode("invalid\n", "publish", f.config.Pipeline, "--stage", "other")
	deadLetters, err := consumer.receiveResults(1)
	require.NoError(t, err)
	require.Equal(t, "other", deadLetters[0].Stage)
}

func testDeletionOfUnknownConsumer(t *testing.T, f *clientFixture) {
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader")
	require.Contains(t, f.runOnFirstNode("", "consumer", "delete", f.config.Pipeline, "raeder"), "no such cursor")
}

func testEndOfResultsDuringRescale(t *testing.T, f *clientFixture) {
	markerPath := f.getPath(f.config.Pipeline + ".started")
	code := fmt.Sprintf("import furrow, time; furrow.stateless(lambda *_: (open(%q, 'w'), time.sleep(600))).run()", markerPath)
	f.config.Pipeline += "-slow"
	f.stageKeys = fmt.Sprintf("command: [python3, %q]", f.writeFile("long_step.py", code))
	f.submitPipeline()
	require.NoError(t, startCLIProducer(f.cluster, f.config).publishMessages(newFrames(1, 1, 0), false))
	f.waitUntil("the step has started", func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	})
	f.updateStages("{name: stage, parallelism: 2, " + f.stageKeys + "}")
	require.Empty(t, f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader"))
}

func testTimeoutWithOpenInput(t *testing.T, f *clientFixture) {
	f.config.Pipeline += "-unplaced"
	f.stageKeys += ", constraints: {class: absent}"
	f.submitPipeline()
	producer := startCLIProducer(f.cluster, f.config, "--timeout", "2s")
	require.NoError(t, producer.publishMessages(newFrames(1, 1, 0), false))
	require.ErrorContains(t, producer.waitForExit(), "no progress within --timeout 2s")
}

func testFetchOfLargeResultsIsShared(t *testing.T, f *clientFixture) {
	messages := newFrames(1, 40, 0, 1, 2, 3)
	for index := range messages {
		messages[index].Payload = make([]byte, 20_000)
	}
	require.NoError(t, f.publishMessages(repeatMode, messages))
	counts := make([]int, clientPartitionCount)
	_, results := f.receiveResults(100, false)
	for _, result := range results {
		counts[result.Partition]++
	}
	require.Equal(t, []int{25, 25, 25, 25}, counts)
}

func testDeletionWithUnplacedStage(t *testing.T, f *clientFixture) {
	f.config.Pipeline += "-unplaced"
	f.stageKeys += "}, {name: unplaced, handler: identity, constraints: {class: absent}"
	f.submitPipeline()
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "obsolete", "--stage", "stage")
	hasCursor := func() bool {
		listed, err := newGoClient(f.cluster, f.config).ListConsumers(f.newBoundedContext(), f.config.Pipeline)
		require.NoError(t, err)
		return slices.ContainsFunc(listed.GetConsumers(), func(consumer *furrowv1.Consumer) bool { return consumer.GetName() == "obsolete" })
	}
	f.waitUntil("the cursor is listed", hasCursor)
	f.waitUntil("the cursor is deleted", func() bool {
		f.requireFailure("UNAVAILABLE|timeout|deadline", "", "consumer", "delete", f.config.Pipeline, "obsolete", "--timeout", "8s")
		return !hasCursor()
	})
}

func (f *clientFixture) receiveBeforeConsumerDeletion() (consumerDriver, []testResult) {
	require.NoError(f.t, f.publishMessages(anonymousMode, newFrames(1, 3, 0)))
	consumer, results := f.receiveResults(3, false)
	f.runOnFirstNode("", "consumer", "delete", f.config.Pipeline, "reader")
	return consumer, results
}

func testAcknowledgementOfDeletedConsumer(t *testing.T, f *clientFixture) {
	deleted, results := f.receiveBeforeConsumerDeletion()
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader", "--count", "0")
	require.ErrorContains(t, deleted.acknowledgeResults(results), "its cursor was deleted")
	f.requireMessages(newFrames(1, 3, 0))
}

func testFetchOfDeletedConsumer(t *testing.T, f *clientFixture) {
	deleted, _ := f.receiveBeforeConsumerDeletion()
	_, err := deleted.receiveResults(1)
	require.ErrorContains(t, err, "its cursor was deleted")
	require.NotContains(t, f.runOnFirstNode("", "consumer", "list", f.config.Pipeline), "reader")
}

func testEstablishedConsumerWithUnplacedStage(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(anonymousMode, newFrames(1, 1, 0)))
	consumer, _ := f.receiveResults(1, false)
	definition := fmt.Sprintf("{name: %s, stages: [{name: stage, %s}, {name: unplaced, handler: identity, constraints: {class: absent}}]}", f.config.Pipeline, f.stageKeys)
	f.runOnFirstNode(definition, "pipeline", "update", "-", "--skip-start-check")
	_, err := consumer.receiveResults(1)
	require.NoError(t, err)
}

func testFetchOfDeletedConsumerAfterRescale(t *testing.T, f *clientFixture) {
	deleted, _ := f.receiveBeforeConsumerDeletion()
	f.updateStages("{name: stage, handler: identity, parallelism: 8}")
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "other", "--count", "0") // The new tasks run after this.
	_, err := deleted.receiveResults(1)
	require.Error(t, err)
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "other", "--count", "0")
	require.NotContains(t, f.runOnFirstNode("", "consumer", "list", f.config.Pipeline), "reader")
}
