package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryWindowFitsASlowLink(t *testing.T) {
	const roundTripTime = 125 * time.Millisecond
	var window RecoveryWindow
	require.Equal(t, 20_000, window.RecordDelivery(0, 100_000, roundTripTime, time.Second))
}

func TestRecoveryBudgetServesOnePriorityAtATime(t *testing.T) {
	priorities := []RecoveryPriority{PriorityTakeover, PriorityRepair, PriorityCatchUp, PriorityMove}
	var budget RecoveryBudget
	for index, priority := range priorities {
		deadline := time.Duration(index+1) * time.Second
		budget.RecordTransfer(1, priority, 0, deadline)
		budget.RecordTransfer(2, priority, 0, deadline)
		budget.RecordTransfer(2, priority, 0, deadline)
	}
	for activeIndex := range priorities {
		expected, actual := make([]int, len(priorities)-activeIndex), []int{}
		expected[0] = 500
		for _, priority := range priorities[activeIndex:] {
			actual = append(actual, budget.ComputeShare(priority, 1000, time.Duration(activeIndex)*time.Second))
		}
		require.Equal(t, expected, actual)
	}
}

func TestRecoveryWindowFollowsTheDeliveredRate(t *testing.T) {
	const bytesPerMillisecond = 10_000
	var window RecoveryWindow
	for now := time.Millisecond; now <= time.Second; now += time.Millisecond {
		window.RecordDelivery(bytesPerMillisecond, 100*fastBytesPerSecond, 0, now)
	}
	require.InEpsilon(t, bytesPerMillisecond*recoveryWindowTime.Milliseconds(), window.RecordDelivery(0, 100*fastBytesPerSecond, 0, time.Second), 0.05)
	require.Equal(t, minRecoveryWindowBytes, window.RecordDelivery(0, 100*fastBytesPerSecond, 0, 2*time.Second))
}
