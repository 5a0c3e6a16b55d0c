package coordinator

import (
	"time"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
)

// cpuBaseline is the CPU use of a node to which the factor of limit_cpu refers.
type cpuBaseline struct {
	// cpuSeconds and elapsedSeconds are sums over the baseline period.
	cpuSeconds, elapsedSeconds float64
	// latestRate stands in for a node that did not run in that period.
	latestRate float64
}

// addUsage takes the usage that a node without a limit has recorded at the time end.
func (b *cpuBaseline) addUsage(usage *history.Usage, end time.Duration, baseline measure.Period) {
	if usage.Elapsed <= 0 {
		return
	}
	b.latestRate = usage.CPUTime.Seconds() / usage.Elapsed.Seconds()
	overlap := max(0, min(end, baseline.End)-max(end-usage.Elapsed, baseline.Start)).Seconds()
	b.cpuSeconds += b.latestRate * overlap
	b.elapsedSeconds += overlap
}

// computeRate returns seconds of CPU time per second.
func (b *cpuBaseline) computeRate() float64 {
	if b.elapsedSeconds == 0 {
		return b.latestRate
	}
	return b.cpuSeconds / b.elapsedSeconds
}
