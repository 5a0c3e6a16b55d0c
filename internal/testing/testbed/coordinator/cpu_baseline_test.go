package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
)

func TestCPUBaselineCoversTheLastThirdOfWarmup(t *testing.T) {
	period := measure.Period{End: 4500 * time.Millisecond}.SelectLastThird()
	var baseline, lateBaseline cpuBaseline
	for index, milliseconds := range []int{900, 900, 900, 100, 400, 900} {
		usage := &history.Usage{Elapsed: time.Second, CPUTime: time.Duration(milliseconds) * time.Millisecond}
		baseline.addUsage(usage, time.Duration(index+1)*time.Second, period)
	}
	require.InDelta(t, 0.2, baseline.computeRate(), 1e-9)

	lateBaseline.addUsage(&history.Usage{Elapsed: time.Second, CPUTime: 50 * time.Millisecond}, time.Minute, period)
	require.InDelta(t, 0.05, lateBaseline.computeRate(), 1e-9)
}
