package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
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
