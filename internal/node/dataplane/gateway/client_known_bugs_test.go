package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestLateMessageWithoutRunIDIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a"))
	f.evictProducer(t)
	inputCount := f.GetTaskStatus(f.task).InputCount
	_ = f.publish(1, nil, "a") // A refusal would keep the promise too.
	knownbug.ExpectFailure(t, "WRONG-14", f.GetTaskStatus(f.task).InputCount == inputCount)
}
