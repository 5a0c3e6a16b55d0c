package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testRoundTripTime = 30 * time.Millisecond

type delayedNetwork struct {
	Network
	queueDelay, inboxDelay time.Duration
}

func (delayedNetwork) RoundTripTime(string) time.Duration { return testRoundTripTime }

func (n delayedNetwork) QueueDelay() time.Duration { return n.queueDelay }

func (n delayedNetwork) InboxDelay() time.Duration { return n.inboxDelay }

func TestResponseTimeIncludesOnlyAnUnusualQueueDelay(t *testing.T) {
	require.Equal(t, testRoundTripTime, EstimateResponseTime(delayedNetwork{queueDelay: usualQueueDelay / 2}, ""))
	require.Equal(t, testRoundTripTime+2*time.Second, EstimateResponseTime(delayedNetwork{queueDelay: usualQueueDelay + time.Second}, ""))
	require.Equal(t, testRoundTripTime+2*time.Second, EstimateResponseTime(delayedNetwork{inboxDelay: usualQueueDelay + time.Second}, ""))
}

func TestOneMessageFromBeforeAPauseIsNoOverload(t *testing.T) {
	require.Less(t, UpdateQueueDelay(0, time.Minute), usualQueueDelay)
}
