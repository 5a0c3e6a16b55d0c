package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestLateMessageWithoutRunIDIsNotStoredAgain(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a"))
	f.evictProducer(t)
	inputCount := f.GetTaskStatus(f.task).InputCount
	_ = f.publish(1, nil, "a") // A refusal would keep the promise too.
	knownbug.ExpectFailure(t, "WRONG-14", f.GetTaskStatus(f.task).InputCount == inputCount)
}

func TestSmallWindowDoesNotPullLargeResult(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, strings.Repeat("a", 1<<20)))
	resultCount := 0
	subscription := f.gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, _ error) {
		resultCount += len(results)
	})
	subscription.WindowBytes = 1
	f.World.RunFor(5 * time.Second)
	knownbug.ExpectFailure(t, "HANG-48", resultCount == 0)
}
