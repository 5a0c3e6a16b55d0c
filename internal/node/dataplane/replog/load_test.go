package replog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (e *loadEstimator) addIntervals(count int, rate float64, isLimited bool) {
	for range count {
		e.addInterval(rate, isLimited)
	}
}

func TestUsualRateAveragesNoiseAndFollowsAStepAtOnce(t *testing.T) {
	var estimator loadEstimator
	estimator.addIntervals(20, 0, false)
	for _, rate := range []float64{120, 80, 110, 90} {
		estimator.addInterval(rate, false)
	}
	require.InDelta(t, 100, estimator.usualRate, 0.01)

	estimator.addInterval(400, false)
	require.InDelta(t, 400, estimator.usualRate, 0.01)
}

func TestUsualRateExcludesAStallAndItsCatchUp(t *testing.T) {
	estimator := loadEstimator{usualRate: 100, meanCount: 1}
	estimator.addIntervals(5, 40, false)
	estimator.addIntervals(57, 0, false)
	estimator.addIntervals(30, 300, false)
	require.InDelta(t, 100, estimator.usualRate, 0.01)

	estimator.addInterval(300, false)
	require.InDelta(t, 300, estimator.usualRate, 0.01, "the backlog has drained, so this rate is the demand")
}

func TestLastingStallBecomesTheUsualRate(t *testing.T) {
	estimator := loadEstimator{usualRate: 100, meanCount: 1}
	estimator.addIntervals(maxDisturbedCount+1, 2, false)
	require.InDelta(t, 2, estimator.usualRate, 0.01)
}

func TestIdleLogRecordsARateThatItsLinkLimits(t *testing.T) {
	var estimator loadEstimator
	estimator.addInterval(900, true)
	require.InDelta(t, 900, estimator.usualRate, 0.01)
}

func TestNextOwnerStartsFromTheRecordedLoad(t *testing.T) {
	c, owner := startLog(t, 4, 1)
	for range 3 * 50 {
		owner.log.AddLoad(20 << 10)
		c.RunFor(loadInterval / 50)
	}
	require.Equal(t, 200, c.histories[0].getRecord().Load())

	c.failNodes("n0")
	successor := c.histories[0].openOn("n1", "n2")
	c.RunFor(3 * loadInterval)
	require.EqualValues(t, 200, successor.log.getLoad())
}
