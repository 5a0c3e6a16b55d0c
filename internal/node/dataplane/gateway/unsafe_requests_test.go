package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateMessageWithoutRunIDIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a"))
	f.evictProducer(t)
	inputCount := f.GetTaskStatus(f.task).InputCount
	require.ErrorContains(t, f.publish(1, nil, "a"), "run_id is required")
	require.Equal(t, inputCount, f.GetTaskStatus(f.task).InputCount)
}
