package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
)

func TestSmallSnapshotReplacesALargeInputInTheLog(t *testing.T) {
	t.Parallel()
	f, payloads := startUploadFixture(t, "stateful"), [][]byte{drawPayload(1, 3<<20), drawPayload(2, 300<<10), []byte("small")}
	for index, payload := range payloads {
		require.NoError(t, f.publishAndWait("camera", uint64(index+1), gateway.Message{Payload: payload}))
		f.failOver(f.source)
		f.requireChecksum(index+1, payloads[:index+1]...)
	}
	require.Less(t, f.loggedBytes, 100<<10)
}

func TestLargeInputIsLoggedIfItsSnapshotIsLarge(t *testing.T) {
	t.Parallel()
	f, payloads := startUploadFixture(t, "archive"), [][]byte{drawPayload(1, 2<<20), drawPayload(2, 2<<20), []byte("small")}
	for index, payload := range payloads {
		require.NoError(t, f.publishAndWait("camera", uint64(index+1), gateway.Message{Payload: payload}))
		f.failOver(f.source)
		f.requireChecksum(index+1, payloads[:index+1]...)
	}
}

func TestMoveWaitsForTheEndOfALargeMessage(t *testing.T) {
	t.Parallel()
	const messageCount = 6
	f, payload := startUploadFixture(t, "stateless"), drawPayload(1, 8<<20)
	f.World.Link.BytesPerSecond = 2 << 20
	for index := range uint64(messageCount) {
		f.gateway.Publish(f.source, "camera", index+1, nil, []gateway.Message{{Payload: payload}}, func(_ gateway.ProducerPosition, err error) { require.NoError(t, err) })
	}
	f.waitUntil("the first upload has started", func() bool { return f.stagedBytes > 0 })
	record := f.GetTask(f.source)
	require.NoError(t, f.Await(func(done func(error)) {
		f.Node(record.Standby).Scheduler.Move(f.source, record.Standby, time.Minute, done)
	}))
	require.Len(t, *f.results, 1, "the move must follow the first message, although the next one has started")
	f.requireChecksum(messageCount, payload)
	require.Less(t, f.stagedBytes, messageCount*len(payload)+len(payload)/2)
}
