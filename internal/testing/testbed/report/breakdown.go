package report

import (
	"fmt"
	"strings"
)

// TimeBreakdown says where the time of a run goes.
type TimeBreakdown struct {
	Phases []PhaseTime `json:"phases"`
	// Resources holds the fraction of the measured period for which each was in use.
	Resources []ResourceUse `json:"resources"`
	// WakeupDelay is how late a timer of each node's process fired, once a second. It shows the wait for a core.
	WakeupDelay Distribution `json:"wakeup_delay_ms"`
	// SlowestCauses groups FailoverDetails.Slowest, and SlowestResult describes the result with the highest latency.
	SlowestCauses []SlowCause `json:"slowest_failovers"`
	SlowestResult string      `json:"slowest_result"`
}

// PhaseTime is a phase of a failover, and the earliest end that the scenario's radio and disks allow it.
type PhaseTime struct {
	Phase
	LimitMS float64 `json:"limit_ms"`
}

// ResourceUse compares the nodes, cells or links by their use of one resource.
type ResourceUse struct {
	Name        string  `json:"name"`
	Median      float64 `json:"median"`
	Busiest     float64 `json:"busiest"`
	BusiestNode string  `json:"busiest_node,omitempty"`
}

// SlowCause counts slow failovers that spent most of their time in the same way.
type SlowCause struct {
	Cause string `json:"cause"`
	Count int    `json:"count"`
	// ReassignedCount of them had several replacements, and OverlappedCount had another fault near them.
	ReassignedCount int     `json:"reassigned"`
	OverlappedCount int     `json:"with_other_faults"`
	MaxMS           float64 `json:"max_ms"`
}

// FormatMarkdown returns tables, each followed by an empty line.
func (b *TimeBreakdown) FormatMarkdown() string {
	var text strings.Builder
	if len(b.SlowestCauses) > 0 {
		text.WriteString("| Failover phase | Samples | Ends at p50, ms | p90 | p99 | Max | Limit | Lasts p50 | p99 |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n")
		for _, phase := range b.Phases {
			fmt.Fprintf(&text, "| %s | %d | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f |\n",
				phase.Name, phase.End.Count, phase.End.P50, phase.End.P90, phase.End.P99, phase.End.Max, phase.LimitMS, phase.Duration.P50, phase.Duration.P99)
		}
		text.WriteString("\n| Slowest failovers: most time in | Count | Reassigned | Near other faults | Max, ms |\n| --- | --- | --- | --- | --- |\n")
		for _, cause := range b.SlowestCauses {
			fmt.Fprintf(&text, "| %s | %d | %d | %d | %.0f |\n", cause.Cause, cause.Count, cause.ReassignedCount, cause.OverlappedCount, cause.MaxMS)
		}
		text.WriteString("\n")
	}
	if len(b.Resources) > 0 {
		text.WriteString("| Share of time in use | Median | Busiest |\n| --- | --- | --- |\n")
		for _, use := range b.Resources {
			fmt.Fprintf(&text, "| %s | %.0f%% | %s |\n", use.Name, 100*use.Median, strings.TrimSpace(fmt.Sprintf("%.0f%% %s", 100*use.Busiest, use.BusiestNode)))
		}
		fmt.Fprintf(&text, "\nWait for a core, ms: %v. %s\n\n", b.WakeupDelay, b.SlowestResult)
	}
	return text.String()
}
