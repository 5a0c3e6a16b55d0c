package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

const (
	maxSummaryViolations = 8
	maxSummaryPurposes   = 7
)

func (d Distribution) String() string {
	if d.Count == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %.0f  p90 %.0f  p99 %.0f  p999 %.0f  max %.0f  count %d", d.P50, d.P90, d.P99, d.P999, d.Max, d.Count)
}

func (h MeshHops) String() string {
	return fmt.Sprintf("mean %.0f%%, busiest %.0f%%, %s over all hops, %d overflows",
		100*h.MeanUtilization, 100*h.HighestUtilization, humanize.IBytes(uint64(h.HopBytes)), h.OverflowPackets)
}

// FormatGoodputRatio returns GoodputRatio with two decimals, or "-" if it is nil.
func (f Fault) FormatGoodputRatio() string {
	if f.GoodputRatio == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f", *f.GoodputRatio)
}

// figure is one line of the summary.
type figure struct{ Name, Value string }

func (r *Report) listFigures() []figure {
	var phases []string
	for _, phase := range r.FailoverDetails.Phases {
		phases = append(phases, fmt.Sprintf("%s %.0f", phase.Name, phase.Duration.P50))
	}
	var busiest Machine
	for _, machine := range r.Machines {
		if machine.MeanCPU >= busiest.MeanCPU {
			busiest = machine
		}
	}
	figures := []figure{
		{"failover_ms", r.Failover.String()},
		{"phases, p50", strings.Join(phases, ", ")},
		{"latency_ms", r.Latency.String()},
		{"catch_up_ms", r.CatchUp.String()},
		{"repair_ms", r.Repair.String()},
		{"node_losses", fmt.Sprintf("%d  (unavailable_tasks %d, unrecovered_tasks %d, %.0f ms without a quorum)",
			r.NodeLosses, r.UnavailableTasks, r.UnrecoveredTasks, r.Control.WithoutQuorumMS)},
		{"false_failovers", fmt.Sprintf("%d  (%d fades)", r.FalseFailovers, r.Fades)},
		{"moves", fmt.Sprintf("failure %d, degradation %d, rebalancing %d, drain %d", r.Moves.Failure, r.Moves.Degradation, r.Moves.Rebalancing, r.Moves.Drain)},
		{"radio_amplification", fmt.Sprintf("%.2f  (%s)", r.RadioAmplification, r.Radio.formatLargestPurposes())},
		{"packets", fmt.Sprintf("%d  (%d below 300 bytes)", r.Radio.Packets.Total, r.Radio.Packets.Small)},
		{"messages", fmt.Sprintf("scheduled %d, acknowledged %d, results %d",
			r.Messages.Scheduled, r.Messages.Acknowledged, r.Messages.Results)},
		{"delivery", r.formatDelivery()},
		{"disk_writes", fmt.Sprintf("%s in %d fsyncs", humanize.IBytes(uint64(r.DiskWrites.Bytes)), r.DiskWrites.Fsyncs)},
		{"largest node", fmt.Sprintf("RSS %s, disk %s",
			humanize.IBytes(uint64(r.PeakRSSBytes)), humanize.IBytes(uint64(r.PeakDiskBytes)))},
		{"cpu_seconds", fmt.Sprintf("%.1f in %.1f s  (busiest host: %.0f%% of %d cores)",
			r.CPUSeconds, r.MeasuredSeconds, 100*busiest.MeanCPU, busiest.CoreCount)},
	}
	if r.Mesh != nil {
		figures = append(figures,
			figure{"mesh cells", fmt.Sprintf("%v, %d channel accesses", r.Mesh.Cells, r.Mesh.ChannelAccesses)}, figure{"mesh links", r.Mesh.Links.String()})
	}
	if len(r.Pipelines) > 1 {
		for _, name := range slices.Sorted(maps.Keys(r.Pipelines)) {
			figures = append(figures,
				figure{name + " latency_ms", r.Pipelines[name].Latency.String()}, figure{name + " failover_ms", r.Pipelines[name].Failover.String()})
		}
	}
	if r.Spool != nil {
		figures = append(figures,
			figure{"spooled", fmt.Sprintf("%d messages, of which %d were lost or held with their disk", r.Checked.SpooledMessages, r.Checked.LostSpooledMessages)},
			figure{"spool_ms", r.Spool.SpoolLatency.String()}, figure{"spooled latency_ms", r.Spool.Latency.String()},
			figure{"other_latency_ms", r.Spool.OtherLatency.String()}, figure{"the same during uploads", r.Spool.OtherLatencyDuringUploads.String()})
	}
	return figures
}

func (r *Radio) formatLargestPurposes() string {
	purposes := slices.SortedFunc(maps.Keys(r.ByPurpose), func(a, b string) int { return cmp.Compare(r.ByPurpose[b], r.ByPurpose[a]) })
	var shares []string
	for _, purpose := range purposes[:min(len(purposes), maxSummaryPurposes)] {
		shares = append(shares, fmt.Sprintf("%s %d%%", purpose, 100*r.ByPurpose[purpose]/max(r.Sent, 1)))
	}
	return strings.Join(shares, ", ")
}

func (r *Report) formatDelivery() string {
	completion := "not complete"
	if r.DeliveryMS != nil {
		completion = fmt.Sprintf("complete %.0f ms after the load", *r.DeliveryMS)
	}
	return fmt.Sprintf("%s, overdue_messages %d, final latency p99 %.0f ms, sustained %t", completion, r.OverdueMessages, r.FinalLatency.P99, r.IsSustained)
}

// FormatVerdict returns the last line of the summary.
func (r *Report) FormatVerdict() string {
	if r.Error != "" {
		return fmt.Sprintf("ERROR: %s, seed %d: the run was not completed: %s", r.Scenario, r.Seed, r.Error)
	}
	if len(r.Violations) > 0 {
		return fmt.Sprintf("FAIL: %s, seed %d: %d violations invalidate the figures", r.Scenario, r.Seed, len(r.Violations))
	}
	return fmt.Sprintf("PASS: %s, seed %d: no promise was broken", r.Scenario, r.Seed)
}

// WriteSummary writes the time breakdown, the first violations, the notes, the scheduled faults, the main figures and the verdict.
func (r *Report) WriteSummary(w io.Writer) error {
	if _, err := io.WriteString(w, r.TimeBreakdown.FormatMarkdown()); err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, violation := range r.Violations[:min(len(r.Violations), maxSummaryViolations)] {
		fmt.Fprintf(table, "violation of %s: %s\n", violation.Promise, violation.Detail)
	}
	for _, excess := range r.BeyondPromises[:min(len(r.BeyondPromises), maxSummaryViolations)] {
		fmt.Fprintf(table, "beyond the promises: %s; explicit error: %s\n", excess.Cause, cmp.Or(excess.Error, "none"))
	}
	for _, note := range r.Notes {
		fmt.Fprintf(table, "note: %s\n", note)
	}
	for index, fault := range r.Faults {
		fmt.Fprintf(table, "faults[%d] %s\tgoodput_ratio %s, latency_ms %s\n", index, fault.Action, fault.FormatGoodputRatio(), fault.Latency)
	}
	for _, line := range r.listFigures() {
		fmt.Fprintf(table, "%s\t%s\n", line.Name, line.Value)
	}
	fmt.Fprintln(table, r.FormatVerdict())
	return table.Flush()
}
