package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestSlowTransferContinuesAcrossSubscriptions(t *testing.T) {
	t.Parallel()
	link := simulator.RadioLink
	link.BytesPerSecond = 2_500_000
	f := startFixtureWithOptions(t, simulator.Options{Seed: 1, NodeCount: 4, Link: link}, "identity")
	require.NoError(t, f.publish(1, nil, strings.Repeat("a", 8<<20), "b"))
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		if !slices.Contains(f.GetTaskStatus(f.task).Replicas, name) {
			f.gateway = f.Node(name).Gateway
		}
	}
	pollFirstSequence := func() (firstSequence uint64, pollCount int) {
		for ; firstSequence == 0 && pollCount < 30; pollCount++ {
			subscription := f.gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, err error) {
				require.NoError(t, err)
				if firstSequence == 0 {
					firstSequence = results[0].Sequence
				}
			})
			f.World.RunFor(time.Second)
			subscription.Suspend()
			f.World.RunFor(time.Second)
		}
		return firstSequence, pollCount
	}
	sequence, pollCount := pollFirstSequence()
	require.EqualValues(t, 1, sequence)
	require.Greater(t, pollCount, 1, "the transfer must outlast one subscription")
	sequence, _ = pollFirstSequence()
	require.EqualValues(t, 1, sequence, "an unacknowledged result is repeated")

	require.NoError(t, f.acknowledge("consumer", 1))
	sequence, _ = pollFirstSequence()
	require.EqualValues(t, 2, sequence)
}

func TestDeferredSubscriptionPullsNoResultBeforeResume(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, strings.Repeat("a", 1<<20)))
	resultCount := 0
	subscription := f.gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, _ error) {
		resultCount += len(results)
	})
	subscription.WindowBytes, subscription.IsDeferred = 1, true
	f.World.RunFor(5 * time.Second)
	require.Zero(t, resultCount)
	subscription.Resume()
	f.World.RunFor(5 * time.Second)
	require.Equal(t, 1, resultCount)
}
