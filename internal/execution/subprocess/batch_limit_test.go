package subprocess

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
)

func newLimitedSteps(stepCount int, limit executor.BatchLimit) []executor.Step {
	step := newStep("a")
	step.Budget = executor.StartBudget(limit, time.Now)
	return slices.Repeat([]executor.Step{step}, stepCount)
}

func TestTaskEndsABatchAtItsLimit(t *testing.T) {
	t.Parallel()
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		b, stepCount := startBackend(), 0
		for limit, expectedCount := range map[executor.BatchLimit]int{
			{Duration: time.Nanosecond, ByteCount: 1 << 20}: 1,
			{Duration: time.Hour, ByteCount: 1}:             1,
			{Duration: time.Hour, ByteCount: 1 << 20}:       50,
		} {
			results, err := processSteps(b, newLimitedSteps(50, limit)...)
			require.NoError(t, err)
			require.Len(t, results, expectedCount, limit)
			stepCount += expectedCount
			last := results[expectedCount-1]
			require.Equal(t, expectedCount == 1, last.EndsBatch, limit)
			require.Equal(t, strconv.Itoa(stepCount), string(last.Outputs[0].Payload), "a step after the end of a batch has run")
		}
	})
}

func TestBatchOfATaskOfVersion3EndsBetweenTwoRequests(t *testing.T) {
	t.Parallel()
	b := startScriptedTask(t, "3", "connection.sendall(result)")
	for duration, expectedCount := range map[time.Duration]int{time.Nanosecond: maxUnlimitedSteps, time.Hour: 50} {
		results, err := processSteps(b, newLimitedSteps(50, executor.BatchLimit{Duration: duration, ByteCount: 1 << 20})...)
		require.NoError(t, err)
		require.Len(t, results, expectedCount)
	}
}
