package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPolicy feeds policy equal samples for duration, and returns its last decision.
func runPolicy(policy *processorPolicy, duration time.Duration, coreShare float64, wakeupDelay time.Duration) (needsAll bool) {
	for range duration / maxSampleInterval {
		needsAll = policy.needsAllProcessors(processorSample{
			time:        policy.previous.time + maxSampleInterval,
			cpuTime:     policy.previous.cpuTime + time.Duration(coreShare*float64(maxSampleInterval)),
			wakeupDelay: wakeupDelay,
		})
	}
	return needsAll
}

func TestBusyNodeGetsAllProcessorsAtOnceAndKeepsThemUntilItIsLight(t *testing.T) {
	t.Parallel()
	policy := &processorPolicy{}
	require.False(t, runPolicy(policy, time.Minute, 0.6, 0))
	require.True(t, runPolicy(policy, maxSampleInterval, 0.9, 0))
	require.True(t, runPolicy(policy, time.Minute, 0.6, 0))
	require.True(t, runPolicy(policy, busyHoldTime/2, 0.1, 0))
	require.False(t, runPolicy(policy, busyHoldTime, 0.1, 0))
}

func TestOnlyOwnComputationThatDelaysTheLoopAddsProcessors(t *testing.T) {
	t.Parallel()
	policy := &processorPolicy{}
	require.False(t, runPolicy(policy, time.Minute, 0.1, 30*time.Millisecond), "the host is overloaded")
	require.True(t, runPolicy(policy, maxSampleInterval, 0.4, 30*time.Millisecond), "a handler has computed for 30 ms")
	require.True(t, runPolicy(policy, blockedHoldTime/2, 0.1, 0))
	require.False(t, runPolicy(policy, blockedHoldTime, 0.1, 0))
}

func TestComputationBeforeASampleExplainsTheDelayAfterIt(t *testing.T) {
	t.Parallel()
	policy := &processorPolicy{}
	require.False(t, runPolicy(policy, maxSampleInterval, 0.4, 0))
	sample := policy.previous
	sample.time, sample.wakeupDelay = sample.time+time.Millisecond, 30*time.Millisecond
	require.True(t, policy.needsAllProcessors(sample))
}
