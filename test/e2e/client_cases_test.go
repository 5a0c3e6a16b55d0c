package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestClients runs each case through the Go client, the Python client, the CLI and the JSON API.
func TestClients(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("testdata/decode_hex.py")
	require.NoError(t, err)
	identity := fmt.Sprint("handler: identity, parallelism: ", clientPartitionCount)
	decodeHex := fmt.Sprintf("command: [python3, %q], max_attempts: 1, on_failure: dead_letter", script)
	shared := startCluster(t, 5)
	for index, test := range []struct {
		name, stageKeys string
		run             func(*testing.T, *clientFixture)
		// excluded names the interfaces that cannot express the case.
		excluded []string
	}{
		{"repeated input is skipped", identity, testRepeatedInput, nil},
		{"other input under a used name is refused", identity, testOtherInputIsRefused, nil},
		{"append continues after the stored position", identity, testAppend, nil},
		{"append continues after a late commit", identity, testAppendAfterLateCommit, nil},
		{"repetition includes a late commit", identity, testRepetitionOfLateCommit, nil},
		{"late commit of other input is refused", identity, testLateCommitOfOtherInput, nil},
		{"replaced run is refused", identity, testReplacedRun, nil},
		{"producer ends with its pipeline", identity, testProducerOfDeletedPipeline, nil},
		{"repetition that omits a partition is refused", identity, testRepetitionWithoutPartition, []string{"JSON"}},
		{"refused repetition stores nothing", identity, testAppendAfterRefusedRepetition, []string{"JSON"}},
		{"producers continue after an eviction", identity, testPublishAfterEviction, []string{"Go", "Python", "CLI"}},
		{"deleted producer cannot use another partition", identity, testDeletedProducerIsRefused, []string{"JSON"}},
		{"appending run refuses late requests", identity, testLateRequestIsRefused, []string{"JSON"}},
		{"producer ends with its source stage", identity, testProducerOfReplacedSource, []string{"JSON"}},
		{"advice after an unnamed append adds no duplicates", identity, testUnnamedAppendAdvice, []string{"Go", "Python", "JSON"}},
		{"close reports discarded messages", identity, testCloseAfterDeletion, nil},
		{"consumer ends with its pipeline", identity, testConsumerOfDeletedPipeline, nil},
		{"result of a deleted pipeline moves no cursor", identity, testStaleAcknowledgement, []string{"CLI"}},
		{"deleted consumer cannot move its successor", identity, testAcknowledgementOfDeletedConsumer, []string{"CLI", "JSON"}},
		{"deleted consumer cannot recreate its cursor", identity, testFetchOfDeletedConsumer, []string{"Go", "CLI", "JSON"}},
		{"deleted consumer gets no cursor in new tasks", identity, testFetchOfDeletedConsumerAfterRescale, []string{"Go", "CLI", "JSON"}},
		{"dead letters have their own cursor", decodeHex, testDeadLetterCursor, nil},
		{"dead letter moves no result cursor", decodeHex, testDeadLetterAsResult, []string{"CLI"}},
		{"binary keys and payloads survive", decodeHex, testBinaryResults, nil},
		{"binary key cannot be published", identity, testBinaryKeyIsRefused, []string{"JSON"}},
		{"unknown field of a message is refused", identity, testUnknownMessageField, []string{"Go", "Python", "CLI"}},
		{"repeated deletion without a scope", identity, testDeletionWithoutScopeIsRefused, []string{"Go", "Python", "CLI"}},
		{"unusual text survives", identity, testUnusualText, nil},
		{"errors have the same codes", identity, testClientErrorCodes, nil},
		{"fetch serves one generation of a stage", identity, testFetchAfterRescale, []string{"Go", "Python", "CLI"}},
		{"fetch fails until a new consumer has all cursors", identity, testFetchWithoutAllCursors, []string{"Go", "Python", "CLI"}},
		{"established consumer reads the available stages", identity, testEstablishedConsumerWithUnplacedStage, []string{"Go", "CLI", "JSON"}},
		{"consumer reads a new dead-letter output", decodeHex, testNewDeadLetterOutput, []string{"Python", "JSON"}},
		{"deletion frees the available stages", identity, testDeletionWithUnplacedStage, []string{"Go", "Python", "JSON"}},
		{"deletion reports an unknown consumer", identity, testDeletionOfUnknownConsumer, []string{"Go", "Python", "JSON"}},
		{"consume ends before an old task does", identity, testEndOfResultsDuringRescale, []string{"Go", "Python", "JSON"}},
		{"publish times out while its input is open", identity, testTimeoutWithOpenInput, []string{"Go", "Python", "JSON"}},
		{"partitions share a fetch of large results", identity, testFetchOfLargeResultsIsShared, []string{"Go", "Python", "CLI"}},
		{"partitions share a fetch", identity, testFetchIsShared, []string{"Go", "CLI"}},
		{"spool skips repeated input", identity, throughSpool(testRepeatedPrefix), nil},
		{"spool refuses other input under a used name", identity, throughSpool(testOtherInputIsRefused), nil},
		{"spool appends after its position", identity, throughSpool(testAppend), nil},
		{"spool continues after another run has read its count", identity, throughSpool(testRunOutlastsAReader), []string{"CLI", "JSON"}},
		{"spool refuses a replaced run", identity, throughSpool(testReplacedRun), nil},
		{"spool keeps unusual text", identity, throughSpool(testUnusualText), nil},
		{"spool refuses a binary key", identity, throughSpool(testBinaryKeyIsRefused), []string{"JSON"}},
		{"spool errors have the same codes", identity, throughSpool(testClientErrorCodes), nil},
		{"spool ends with its pipeline", identity, throughSpool(testProducerOfDeletedPipeline), nil},
		{"spool keeps the largest message", identity, throughSpool(testLargestMessage), nil},
	} {
		for _, using := range clientInterfaces {
			if !slices.Contains(test.excluded, using.name) {
				t.Run(test.name+"/"+using.name, func(t *testing.T) {
					t.Parallel()
					f := newClientFixture(t, shared, using, fmt.Sprint(strings.ToLower(using.name), index), test.stageKeys)
					f.submitPipeline()
					test.run(t, f)
				})
			}
		}
	}
}

func throughSpool(run func(*testing.T, *clientFixture)) func(*testing.T, *clientFixture) {
	return func(t *testing.T, f *clientFixture) {
		f.isSpooling = true
		run(t, f)
	}
}

// testRepeatedPrefix is testRepeatedInput for a spool, which numbers the messages of all partitions together.
func testRepeatedPrefix(t *testing.T, f *clientFixture) {
	messages := newFrames(1, 100, 0, 1, 2)
	for _, count := range []int{140, 300, 300} {
		require.NoError(t, f.publishMessages(repeatMode, messages[:count]))
	}
	f.requireMessages(messages)
}

func testLargestMessage(t *testing.T, f *clientFixture) {
	messages := []testMessage{{[]byte("key"), bytes.Repeat([]byte("17 bytes of text."), 1<<20)[:16<<20]}}
	require.NoError(t, f.publishMessages(anonymousMode, messages))
	f.requireMessages(messages)
}

func testRepeatedInput(t *testing.T, f *clientFixture) {
	for _, last := range []int{40, 100, 100} {
		require.NoError(t, f.publishMessages(repeatMode, newFrames(1, last, 0, 1, 2)))
	}
	f.requireMessages(newFrames(1, 100, 0, 1, 2))
}

func testOtherInputIsRefused(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(repeatMode, newFrames(0, 99, 0)))
	for _, last := range []int{100, 149, 199, 249} {
		require.ErrorContains(t, f.publishMessages(repeatMode, newFrames(100, last, 0)), "PRODUCER_MISMATCH", "frames 100 to %d", last)
	}
	f.requireMessages(newFrames(0, 99, 0))
}

func testAppend(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(appendMode, newFrames(0, 99, 0, 1)))
	for range 2 {
		require.NoError(t, f.publishMessages(appendMode, newFrames(100, 149, 1, 2)))
	}
	f.requireMessages(newFrames(0, 99, 0, 1), newFrames(100, 149, 1, 2), newFrames(100, 149, 1, 2))
}

// startBeforeLateCommit returns a producer that read its positions before frames 1 to 5 of partition 1 committed.
func (f *clientFixture) startBeforeLateCommit(mode producerMode) producerDriver {
	producer := f.startProducer(mode, newFrames(1, 1, 0), 1)
	require.NoError(f.t, f.publishMessages(appendMode, newFrames(1, 5, 1)))
	return producer
}

func testAppendAfterLateCommit(t *testing.T, f *clientFixture) {
	err := f.startBeforeLateCommit(appendMode).publishMessages(newFrames(6, 7, 1), true)
	if f.client.name == "JSON" { // Its caller reads the position again.
		require.ErrorContains(t, err, "PRODUCER_MISMATCH")
		err = f.publishMessages(appendMode, newFrames(6, 7, 1))
	}
	require.NoError(t, err)
	f.requireMessages(newFrames(1, 1, 0), newFrames(1, 7, 1))
}

func testRepetitionOfLateCommit(t *testing.T, f *clientFixture) {
	// Each message fills a batch, so the first request ends before the stored position.
	messages := newFrames(1, 4, 1)
	for index := range messages {
		messages[index].Payload = bytes.Repeat(messages[index].Payload, 40_000)
	}
	producer := f.startProducer(repeatMode, newFrames(1, 1, 0), 1)
	require.NoError(t, f.publishMessages(appendMode, messages[:3]))
	require.NoError(t, producer.publishMessages(messages, true))
	f.requireMessages(newFrames(1, 1, 0), messages)
}

func testLateCommitOfOtherInput(t *testing.T, f *clientFixture) {
	require.ErrorContains(t, f.startBeforeLateCommit(repeatMode).publishMessages(newFrames(6, 7, 1), true), "PRODUCER_MISMATCH")
	f.requireMessages(newFrames(1, 1, 0), newFrames(1, 5, 1))
}

func testReplacedRun(t *testing.T, f *clientFixture) {
	replaced := f.startProducer(repeatMode, newFrames(1, 2, 0), 2)
	require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 3, 0)))
	require.ErrorContains(t, replaced.publishMessages(newFrames(4, 4, 0), true), "PRODUCER_MISMATCH")
	f.requireMessages(newFrames(1, 3, 0))
}

const discardedPattern = "NOT_FOUND.*was deleted, which discarded"

func testProducerOfDeletedPipeline(t *testing.T, f *clientFixture) {
	producer := f.startProducer(repeatMode, newFrames(1, 3, 0), 3)
	f.recreatePipeline()
	require.Regexp(t, discardedPattern, producer.publishMessages(newFrames(4, 4, 1), true))
	require.NoError(t, f.publishMessages(repeatMode, newFrames(5, 6, 0, 1)))
	f.requireMessages(newFrames(5, 6, 0, 1))
}

func testCloseAfterDeletion(t *testing.T, f *clientFixture) {
	require.NoError(t, f.startProducer(anonymousMode, newFrames(1, 3, 0), 3).closeProducer())
	producer := f.startProducer(anonymousMode, newFrames(1, 3, 0), 6)
	f.recreatePipeline()
	require.Regexp(t, discardedPattern, producer.closeProducer())
}

// receiveBeforeRecreation returns three results of a deleted pipeline, whose successor has the frames 4 to 8.
func (f *clientFixture) receiveBeforeRecreation() (consumerDriver, []testResult) {
	require.NoError(f.t, f.publishMessages(anonymousMode, newFrames(1, 3, 0)))
	consumer, results := f.receiveResults(3, false)
	f.recreatePipeline()
	require.NoError(f.t, f.publishMessages(anonymousMode, newFrames(4, 8, 0)))
	return consumer, results
}

func testConsumerOfDeletedPipeline(t *testing.T, f *clientFixture) {
	consumer, results := f.receiveBeforeRecreation()
	_, err := consumer.receiveResults(1)
	require.ErrorContains(t, err, "NOT_FOUND")
	require.Error(t, consumer.acknowledgeResults(results))
	f.requireMessages(newFrames(4, 8, 0))
}

func testStaleAcknowledgement(t *testing.T, f *clientFixture) {
	_, staleResults := f.receiveBeforeRecreation()
	consumer, _ := f.receiveResults(5, false)
	require.ErrorContains(t, consumer.acknowledgeResults(staleResults), "CONFLICT")
	f.requireMessages(newFrames(4, 8, 0))
}

// publishHex makes decode_hex.py emit each of contents, and then fail once. It returns the expected results.
func (f *clientFixture) publishHex(contents ...string) (expected []testMessage) {
	var messages []testMessage
	for _, content := range contents {
		messages = append(messages, testMessage{Payload: fmt.Appendf(nil, "%x", content)})
		expected = append(expected, testMessage{[]byte(content), []byte(content)})
	}
	require.NoError(f.t, f.publishMessages(repeatMode, append(messages, testMessage{Payload: []byte("invalid")})))
	return expected
}

func testDeadLetterCursor(t *testing.T, f *clientFixture) {
	expected := f.publishHex("a", "b")
	consumer, deadLetters := f.receiveResults(1, true)
	require.Equal(t, "invalid", string(deadLetters[0].Payload))
	require.NoError(t, consumer.acknowledgeResults(deadLetters))
	require.Empty(t, f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader", "--dead-letters"))
	f.requireMessages(expected)
}

func testDeadLetterAsResult(t *testing.T, f *clientFixture) {
	expected := f.publishHex("a", "b")
	_, deadLetters := f.receiveResults(1, true)
	consumer, _ := f.receiveResults(2, false)
	require.ErrorContains(t, consumer.acknowledgeResults(deadLetters), "CONFLICT")
	f.requireMessages(expected)
}

func testBinaryResults(_ *testing.T, f *clientFixture) {
	f.requireMessages(f.publishHex("\xfe", "\xff", "\ufffd", "\xed\xa0\x80", "é\x00\r\n", ""))
}

func testBinaryKeyIsRefused(t *testing.T, f *clientFixture) {
	require.Regexp(t, "INVALID_ARGUMENT.*not valid UTF-8", f.publishMessages(anonymousMode, []testMessage{{Key: []byte("a\xfe")}}))
}

func testUnusualText(t *testing.T, f *clientFixture) {
	messages := []testMessage{{}, {[]byte("é 😀\x00\""), []byte("\x1b[2J\xff")}, {bytes.Repeat([]byte("k"), 4<<10), []byte("longest key")}}
	for range 2 { // The second run computes the hash that the task has stored.
		require.NoError(t, f.publishMessages(repeatMode, messages))
	}
	f.requireMessages(messages)
}

func testClientErrorCodes(t *testing.T, f *clientFixture) {
	require.ErrorContains(t, f.publishMessages(anonymousMode, []testMessage{{Key: bytes.Repeat([]byte("k"), 4<<10+1)}}), "TOO_LARGE")
	require.ErrorContains(t, f.publishMessages(producerMode{name: strings.Repeat("n", 129)}, newFrames(1, 1, 0)), "INVALID_ARGUMENT")
	f.config.Pipeline = "absent"
	require.ErrorContains(t, f.publishMessages(anonymousMode, newFrames(1, 1, 0)), `NOT_FOUND: pipeline "absent"`)
	consumer, err := f.openConsumer(false)
	if err == nil {
		_, err = consumer.receiveResults(1)
	}
	require.ErrorContains(t, err, `NOT_FOUND: pipeline "absent"`)
}

// testFetchIsShared does not apply to streams, each of which has its own credit.
func testFetchIsShared(t *testing.T, f *clientFixture) {
	require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 500, 0, 1, 2, 3)))
	counts := make([]int, clientPartitionCount)
	for range 4 {
		consumer, results := f.receiveResults(100, false)
		for _, result := range results {
			counts[result.Partition]++
		}
		require.NoError(t, consumer.acknowledgeResults(results))
	}
	require.Equal(t, []int{100, 100, 100, 100}, counts)
}
