package report

import (
	_ "embed" // for the page template
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// The size of a chart's plot area, in SVG units.
const (
	plotWidth  = 900
	plotHeight = 160
)

type chart struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	Bands          []band
}

type line struct{ Name, Points string }

type tick struct{ Position, Value float64 }

// band marks a fault.
type band struct {
	X, Width    float64
	Label       string
	IsScheduled bool
}

type series struct {
	name     string
	getValue func(Second) float64
}

// WritePage writes a self-contained HTML page with the summary, charts over time and the slowest failovers.
func (r *Report) WritePage(w io.Writer) error {
	const mebibyte = 1 << 20
	var charts []chart
	if len(r.Timeline) > 1 {
		charts = []chart{
			r.buildChart("Latency (ms)",
				series{"p50", func(s Second) float64 { return s.Latency.P50 }},
				series{"p99", func(s Second) float64 { return s.Latency.P99 }}),
			r.buildChart("Throughput (messages/s)",
				series{"acknowledged", func(s Second) float64 { return float64(s.Acknowledged) }},
				series{"results", func(s Second) float64 { return float64(s.Latency.Count) }}),
			r.buildChart("Largest node (MiB)",
				series{"disk", func(s Second) float64 { return float64(s.DiskBytes) / mebibyte }},
				series{"RSS", func(s Second) float64 { return float64(s.RSSBytes) / mebibyte }}),
			r.buildChart("Host CPU (%)", series{"busiest machine", func(s Second) float64 { return 100 * s.HostCPU }}),
			r.buildChart("Packets per second", series{"all nodes", func(s Second) float64 { return float64(s.SentPackets) }}),
		}
		if r.Mesh != nil {
			charts = append(charts, r.buildChart("Mesh utilization (%)",
				series{"busiest cell", func(s Second) float64 { return 100 * s.BusiestCell }},
				series{"busiest link", func(s Second) float64 { return 100 * s.BusiestLink }}))
		}
	}
	return pageTemplate.Execute(w, struct {
		*Report
		Figures []figure
		Charts  []chart
	}{r, r.listFigures(), charts})
}

func (r *Report) buildChart(title string, allSeries ...series) chart {
	start, end, highest := r.Timeline[0].At, r.Timeline[len(r.Timeline)-1].At, 10.0
	for _, current := range allSeries {
		for _, second := range r.Timeline {
			highest = max(highest, 1.05*current.getValue(second))
		}
	}
	scaleX := func(at float64) float64 { return math.Round(plotWidth * (min(at, end) - start) / (end - start)) }
	scaleY := func(value float64) float64 { return math.Round(plotHeight * (1 - value/highest)) }

	built := chart{Title: title, XTicks: listTicks(start, end, 12, scaleX), YTicks: listTicks(0, highest, 6, scaleY)}
	for _, current := range allSeries {
		var points strings.Builder
		for _, second := range r.Timeline {
			fmt.Fprintf(&points, "%g,%g ", scaleX(second.At), scaleY(current.getValue(second)))
		}
		built.Lines = append(built.Lines, line{current.name, points.String()})
	}
	for _, fault := range r.FaultLog {
		label := fmt.Sprintf("%s at %.1f s %v", fault.Action, fault.At, fault.Nodes)
		built.Bands = append(built.Bands, band{scaleX(fault.At), max(1, scaleX(fault.End)-scaleX(fault.At)), label, fault.IsScheduled})
	}
	return built
}

// listTicks returns about maxCount or fewer ticks at multiples of 1, 2 or 5 times a power of ten.
func listTicks(lowest, highest, maxCount float64, scale func(float64) float64) []tick {
	step := 1.0
	for index := 0; (highest-lowest)/step > maxCount; index++ {
		step *= []float64{2, 2.5, 2}[index%3]
	}
	var ticks []tick
	for multiple := int(math.Ceil(lowest / step)); float64(multiple)*step <= highest; multiple++ {
		ticks = append(ticks, tick{scale(float64(multiple) * step), float64(multiple) * step})
	}
	return ticks
}
