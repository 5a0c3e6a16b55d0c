package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (e *RateEstimator) addIntervals(count int, rate float64, isLimited bool) {
	for range count {
		e.AddInterval(rate, isLimited)
	}
}

func TestBaselineRateAveragesNoiseAndFollowsAStepAtOnce(t *testing.T) {
	var estimator RateEstimator
	estimator.addIntervals(20, 0, false)
	for _, rate := range []float64{120, 80, 110, 90} {
		estimator.AddInterval(rate, false)
	}
	require.InDelta(t, 100, estimator.baselineRate, 0.01)

	estimator.AddInterval(400, false)
	require.InDelta(t, 400, estimator.baselineRate, 0.01)
}

func TestBaselineRateExcludesAStallAndItsCatchUp(t *testing.T) {
	estimator := RateEstimator{baselineRate: 100, meanCount: 1}
	estimator.addIntervals(5, 40, false)
	estimator.addIntervals(57, 0, false)
	estimator.addIntervals(30, 300, false)
	require.InDelta(t, 100, estimator.baselineRate, 0.01)

	estimator.AddInterval(300, false)
	require.InDelta(t, 300, estimator.baselineRate, 0.01, "the backlog has drained, so this rate is the demand")
}

func TestLastingStallBecomesTheBaselineRate(t *testing.T) {
	estimator := RateEstimator{baselineRate: 100, meanCount: 1}
	estimator.addIntervals(maxDisturbedCount+1, 2, false)
	require.InDelta(t, 2, estimator.baselineRate, 0.01)
}

func TestIdleLogRecordsARateThatItsLinkLimits(t *testing.T) {
	var estimator RateEstimator
	estimator.AddInterval(900, true)
	require.InDelta(t, 900, estimator.baselineRate, 0.01)
}
