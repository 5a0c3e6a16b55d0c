package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func testRepetitionWithoutPartition(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 2, 0, 1)))
	require.ErrorContains(t, f.publishMessages(repeatMode, newFrames(1, 2, 0)), "PRODUCER_MISMATCH")
}

func testAppendAfterRefusedRepetition(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 2, 0)))
	require.ErrorContains(t, f.publishMessages(repeatMode, newFrames(1, 2, 1)), "PRODUCER_MISMATCH")
	require.NoError(t, f.publishMessages(appendMode, newFrames(1, 2, 1)))
	f.requireMessages(newFrames(1, 2, 0, 1))
}

func testPublishAfterEviction(t *testing.T, f *clientFixture) {
	const workerCount, requestCount = 35, 30
	var idleProducers []producerDriver
	for _, using := range clientInterfaces {
		producer, err := using.openProducer(f.cluster, f.config)
		require.NoError(t, err)
		idleProducers = append(idleProducers, producer)
	}
	api := furrowv1connect.NewFurrowServiceClient(f.newHTTPClient(), "https://"+f.config.Addresses[0])
	publish := func(content *furrowv1.PublishRequest) error {
		content.Pipeline, content.Messages = f.config.Pipeline, []*furrowv1.Message{{Key: string(newFrames(1, 1, 0)[0].Key)}}
		request := connect.NewRequest(content)
		request.Header().Set("Authorization", "Bearer "+f.config.Token)
		_, err := api.Publish(t.Context(), request)
		return err
	}
	var group errgroup.Group
	group.SetLimit(workerCount)
	for range workerCount * requestCount {
		group.Go(func() error { return publish(&furrowv1.PublishRequest{}) })
	}
	require.NoError(t, group.Wait())
	for _, producer := range idleProducers {
		require.NoError(t, producer.publishMessages(newFrames(1, 1, 0), true))
	}
	config := client.Config{Addresses: f.config.Addresses, Token: f.config.Token, Authority: f.config.Authority}
	config.OnRetry = func(err error) { assert.NotContains(t, err.Error(), "PRODUCER_MISMATCH") }
	connection, err := client.New(config)
	require.NoError(t, err)
	defer connection.Close()
	observed, err := connection.NewProducer(f.newBoundedContext(), client.ProducerConfig{Pipeline: f.config.Pipeline})
	require.NoError(t, err)
	require.NoError(t, observed.Publish(f.newBoundedContext(), client.Message{Key: string(newFrames(1, 1, 0)[0].Key)}, nil))
	require.NoError(t, observed.Close(f.newBoundedContext()))
	require.ErrorContains(t, publish(&furrowv1.PublishRequest{Producer: "finished", FirstSequence: 1, RunId: 1}), "evicted")
	require.Len(t, f.receiveAllResults(), workerCount*requestCount+len(idleProducers)+1)
}

func testDeletedProducerIsRefused(t *testing.T, f *clientFixture) {
	producer := f.startProducer(repeatMode, newFrames(1, 1, 0), 1)
	f.runOnFirstNode("", "producer", "delete", f.config.Pipeline, repeatMode.name)
	require.ErrorContains(t, producer.publishMessages(newFrames(1, 1, 1), true), "PRODUCER_MISMATCH")
	require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 1, 0, 1)))
	f.requireMessages(newFrames(1, 1, 0), newFrames(1, 1, 0, 1))
}

func testLateRequestIsRefused(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(appendMode, newFrames(1, 1, 0)))
	earlierRun, err := newJSONDriver(f.cluster, f.config)
	require.NoError(t, err)
	messages := []jsonObject{{"key": string(newFrames(1, 1, 1)[0].Key)}}
	_, err = earlierRun.callProcedure("Publish", jsonObject{"producer": appendMode.name, "runId": 1, "firstSequence": 1, "messages": messages})
	require.ErrorContains(t, err, "a later run has started")
}

func testProducerOfReplacedSource(t *testing.T, f *clientFixture) {
	producer := f.startProducer(anonymousMode, newFrames(1, 1, 0), 1)
	for _, stage := range []string{"other", "stage"} {
		f.runOnFirstNode(fmt.Sprintf("{name: %s, stages: [{name: %s, %s}]}", f.config.Pipeline, stage, f.stageKeys), "pipeline", "update", "-")
	}
	require.ErrorContains(t, producer.publishMessages(newFrames(1, 1, 1), true), `NOT_FOUND: source stage "stage" was removed`)
}

func testUnnamedAppendAdvice(t *testing.T, f *clientFixture) {
	arguments := []string{"publish", f.config.Pipeline, "--key-separator", ":"}
	const advicePattern = `1 acknowledged, .* unless the command has --producer (\w+) and no --append`
	f.requireFailure(advicePattern, "a:1\nno separator\n", append(arguments, "--append")...)
	name := regexp.MustCompile(advicePattern).FindStringSubmatch(f.lastOutput)[1]
	f.runCommand("a:1\na:2\n", append(arguments, "--producer", name)...)
	require.Equal(t, "1\n2\n", f.runCommand("", "consume", f.config.Pipeline, "--consumer", "reader"))
}

func testRunOutlastsAReader(t *testing.T, f *clientFixture) {
	producer := f.startProducer(appendMode, newFrames(1, 1, 0), 1)
	_, err := f.openProducer(appendMode)
	require.NoError(t, err)
	require.NoError(t, producer.publishMessages(newFrames(2, 2, 0), true))
	f.requireMessages(newFrames(1, 2, 0))
}
