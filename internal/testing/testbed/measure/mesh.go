package measure

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// MeshUsed is the traffic of all machines in the period that ends with the record.
type MeshUsed struct {
	CellCount int
	Elapsed   time.Duration
	Usage     mesh.Usage
}

func (u *MeshUsed) add(other *MeshUsed) {
	u.CellCount, u.Elapsed, u.Usage = other.CellCount, u.Elapsed+other.Elapsed, u.Usage.Add(other.Usage)
}

// Summarize returns the figures of the period.
func (u *MeshUsed) Summarize() *report.Mesh {
	summarizeHops := func(hops mesh.Usage) (summary report.MeshHops) {
		var utilizations []float64
		for _, hop := range hops {
			utilization := computeRatio(int64(hop.Airtime), int64(u.Elapsed))
			utilizations = append(utilizations, utilization)
			summary.MeanUtilization += utilization / float64(len(hops))
			summary.HighestUtilization = max(summary.HighestUtilization, utilization)
			summary.HopBytes += hop.ByteCount
			summary.OverflowPackets += hop.DropCount
		}
		summary.MedianUtilization = findMedian(utilizations)
		return summary
	}
	cells := u.Usage[:u.CellCount]
	summary := &report.Mesh{Cells: summarizeHops(cells), Links: summarizeHops(u.Usage[u.CellCount:])}
	for _, cell := range cells {
		summary.ChannelAccesses += cell.AccessCount
	}
	return summary
}

// meshTracker sums the usage of the mesh over the measured period.
type meshTracker struct {
	*run
	total MeshUsed
}

func (t *meshTracker) observe(record checker.Record) {
	if used, ok := record.Event.(*MeshUsed); ok && t.isMeasured() {
		t.total.add(used)
	}
}

func (t *meshTracker) finish(result *report.Report) {
	if t.total.Elapsed > 0 {
		result.Mesh = t.total.Summarize()
	}
}
