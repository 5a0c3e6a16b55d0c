package detector

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
)

var curveFaultCount = flag.Int("curve-faults", 0, "measure detection time against false verdicts, with this many faults per timeout")

type curvePoint struct {
	p50, p99              time.Duration
	falseCount, fadeCount int
}

// measureCurvePoint runs 60 fading nodes with a fixed timeout, or with the adaptive one if timeout is zero.
func measureCurvePoint(t *testing.T, radio fleettest.Radio, timeout time.Duration, faultCount int) curvePoint {
	fleet := startFleet(t, 1, 60, 15, radio)
	if timeout > 0 {
		for _, detector := range fleet.detectors {
			detector.timing.lowerBound, detector.timing.upperBound = timeout, timeout
		}
	}
	fleet.StartFades()
	delays := fleet.measureDetection(faultCount)
	point := curvePoint{
		p50: fleettest.ComputePercentile(delays, 50), p99: fleettest.ComputePercentile(delays, 99),
		falseCount: len(fleet.verdicts) - len(delays), fadeCount: fleet.FadeCount,
	}
	t.Logf("%s: p50 %v, p99 %v, %d false verdicts in %d fades (%.2f%%)", t.Name(),
		point.p50, point.p99, point.falseCount, point.fadeCount, 100*float64(point.falseCount)/float64(point.fadeCount))
	return point
}

func TestFieldRadioMeetsDetectionAndFalseVerdictLimits(t *testing.T) {
	t.Parallel()
	point := measureCurvePoint(t, fleettest.FieldRadio, 0, 200)
	require.Less(t, point.p50, 410*time.Millisecond)
	require.Less(t, point.p99, 550*time.Millisecond)
	require.Less(t, float64(point.falseCount), 0.005*float64(point.fadeCount))
}

func TestDegradedRadioMeetsDetectionAndFalseVerdictLimits(t *testing.T) {
	t.Parallel()
	point := measureCurvePoint(t, fleettest.DegradedRadio, 0, 80)
	require.Less(t, point.p99, 1500*time.Millisecond)
	require.Less(t, float64(point.falseCount), 0.005*float64(point.fadeCount))
}

func TestDetectionCurve(t *testing.T) {
	t.Parallel()
	if *curveFaultCount == 0 {
		t.Skip("a measurement: run with -v -curve-faults 600")
	}
	for _, series := range []struct {
		name       string
		radio      fleettest.Radio
		timeoutsMs []int
	}{
		{"field", fleettest.FieldRadio, []int{250, 275, 300, 315, 330, 350, 400, 500, 0}},
		{"degraded", fleettest.DegradedRadio, []int{500, 600, 650, 700, 800, 0}},
	} {
		for _, timeoutMs := range series.timeoutsMs {
			t.Run(fmt.Sprintf("%s/%dms", series.name, timeoutMs), func(t *testing.T) {
				t.Parallel()
				measureCurvePoint(t, series.radio, time.Duration(timeoutMs)*time.Millisecond, *curveFaultCount)
			})
		}
	}
}
