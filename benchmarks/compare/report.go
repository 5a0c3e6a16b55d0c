//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
)

type report struct {
	CPUCount           int                      `json:"cpu_count"`
	Failover           []*failoverMeasurement   `json:"failover"`
	FailoverCPUPercent []float64                `json:"failover_cpu_percent"`
	Throughput         []*throughputMeasurement `json:"throughput"`
}

func (r *report) writeJSON(directory string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "results.json"), content, 0o644)
}

func (r *report) countErrors() (count int) {
	for _, m := range r.Failover {
		count += len(m.Errors)
	}
	for _, m := range r.Throughput {
		count += len(m.Errors)
	}
	return count
}

func (r *report) printTables(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(r.Failover) > 0 {
		fmt.Fprintln(table, "measurement\tfaults\tp50 ms\tp99 ms\tmax ms\tclusters\tfalse failovers\tRSS MiB\terrors")
		for _, m := range r.Failover {
			m.printRows(table)
		}
		fmt.Fprintf(table, "use of %d CPUs: p50 %.0f%%, max %.0f%%\n\n",
			r.CPUCount, computePercentile(r.FailoverCPUPercent, 50), computePercentile(r.FailoverCPUPercent, 100))
	}
	if len(r.Throughput) > 0 {
		fmt.Fprintln(table, "measurement\truns\tp50 messages/s\tmin\tmax\tRSS MiB\terrors")
		for _, m := range r.Throughput {
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", m.Name, formatDistribution(m.MessagesPerSecond, 50, 0, 100), m.PeakRSSMiB, len(m.Errors))
		}
	}
	return table.Flush()
}

// printRows adds a second row if some of the lost nodes led a Raft group, because the distribution then has two modes.
func (m *failoverMeasurement) printRows(table io.Writer) {
	var durations, followerDurations []float64
	clusters, peakRSSMiB := map[string]bool{}, 0
	for _, s := range m.Samples {
		durations = append(durations, s.Milliseconds)
		if len(s.LedGroups) == 0 {
			followerDurations = append(followerDurations, s.Milliseconds)
		}
		clusters[s.Cluster], peakRSSMiB = true, max(peakRSSMiB, s.PeakRSSMiB)
	}
	fmt.Fprintf(table, "%s\t%s\t%d\t%d in %.0f s\t%d\t%d\n",
		m.Name, formatDistribution(durations, 50, 99, 100), len(clusters), m.FalseFailoverCount, m.SteadySeconds, peakRSSMiB, len(m.Errors))
	if len(followerDurations) > 0 && len(followerDurations) < len(durations) {
		fmt.Fprintf(table, "  of these, no leader lost\t%s\t\t\t\t\n", formatDistribution(followerDurations, 50, 99, 100))
	}
}

// formatDistribution returns table cells with the count and the given percentiles of values.
func formatDistribution(values []float64, percents ...int) string {
	cells := fmt.Append(nil, len(values))
	for _, percent := range percents {
		cells = fmt.Appendf(cells, "\t%.0f", computePercentile(values, percent))
	}
	return string(cells)
}

// computePercentile uses the nearest rank. It returns NaN if values is empty.
func computePercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(1, (len(values)*percent+99)/100)-1]
}
