package experiment_test

import (
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// BenchmarkHotStandby runs the busiest pipeline of large_state, and loses the owner of its state at several points of the
// checkpoint interval. It reports how long the next standby takes to become hot.
func BenchmarkHotStandby(b *testing.B) {
	for _, faultTime := range []time.Duration{5 * time.Second, 45 * time.Second, 85 * time.Second, 125 * time.Second} {
		definition := loadScenario(b, "../../../../scenarios/large_state.yaml")
		definition.Seed += *seedOffset
		definition.Pipelines[0].Count, definition.Pipelines[0].InputRate = 1, 43
		definition.Faults, definition.Duration = definition.Faults[:1], faultTime+time.Minute
		definition.Faults[0].At = faultTime
		b.Run(fmt.Sprint(faultTime), func(b *testing.B) {
			for b.Loop() {
				reportStandbyDelay(b, definition)
			}
		})
	}
}

func reportStandbyDelay(b *testing.B, definition *scenario.Scenario) {
	var faultTime, hotTime time.Duration
	result := runExperiment(b, definition, func(e *experiment.Experiment) {
		faultTime = e.World.Now() + definition.Faults[0].At
		hotTime = faultTime + time.Minute
		e.OnEvent(func(_, message string) {
			if message == "standby is hot" && e.World.Now() > faultTime {
				hotTime = min(hotTime, e.World.Now())
			}
		})
	})
	b.ReportMetric((hotTime - faultTime).Seconds(), "until-hot-s")
	b.ReportMetric(result.Failover.Max, "failover-ms")
	b.ReportMetric(result.Latency.P99, "p99-ms")
	b.ReportMetric(float64(result.SentBytes)/1e6, "sent-MB")
	b.ReportMetric(float64(result.DiskBytes)/1e6, "written-MB")
}
