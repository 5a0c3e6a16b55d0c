package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestFaultHasTheLatencyOfItsMessagesAndItsWorstGoodput(t *testing.T) {
	r := newTestRun()
	deliverPeriodically := func(start, end, interval int) {
		for at := start; at < end; at += interval {
			r.deliver(at, at-100, 1)
		}
	}
	fault := &Fault{Action: scenario.SlowDisk, Nodes: []string{"a"}}
	deliverPeriodically(-9000, -4000, 1000) // This precedes the baseline.
	deliverPeriodically(-4000, 1000, 100)
	r.record(1000, "", &FaultStarted{Fault: fault})
	deliverPeriodically(1000, 3000, 100)
	deliverPeriodically(3000, 8000, 500)
	deliverPeriodically(8000, 11_000, 100)
	r.record(11_000, "", &FaultEnded{Fault: fault})
	r.deliver(30_000, 10_000, 1)
	r.deliver(40_000, 999, 1)
	r.deliver(50_000, 11_000, 1)

	figures := r.finish().Faults[0]
	require.Equal(t, new(0.2), figures.GoodputRatio)
	require.EqualValues(t, 19+10+30+1, figures.Latency.Count)
	require.InDelta(t, 20_000, figures.Latency.Max, 0)
}

func TestGoodputRatioNeedsABaseline(t *testing.T) {
	r := newTestRun()
	r.disconnect(0, true, "g")
	require.Nil(t, r.finish().Faults[0].GoodputRatio)
}

func TestHistogramSeparatesTheHighestPercentiles(t *testing.T) {
	var samples Histogram
	for index := range 2000 {
		samples.Add(time.Duration(index+1) * time.Millisecond)
	}
	require.InDelta(t, 1980, samples.Summarize().P99, 1.1)
	require.InDelta(t, 1998, samples.Summarize().P999, 1.1)
}
