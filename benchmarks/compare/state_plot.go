//go:build linux

package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
)

// The plot area, in pixels.
const plotLeft, plotRight, plotTop, plotBottom = 70, 550, 40, 290

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

// writeStatePlot draws each sample as a point, and a line through the medians of each series.
func writeStatePlot(path string, measurements []*failoverMeasurement) error {
	maxMilliseconds := 1200.0
	for _, m := range measurements {
		for _, s := range m.Samples {
			maxMilliseconds = max(maxMilliseconds, s.Milliseconds)
		}
	}
	tickMilliseconds := 200 * math.Ceil(maxMilliseconds/1600)
	maxMilliseconds = tickMilliseconds * math.Ceil(maxMilliseconds/tickMilliseconds)
	computeX := func(sizeIndex int) float64 {
		return plotLeft + (plotRight-plotLeft)*(float64(sizeIndex)+0.5)/float64(len(stateSizes))
	}
	computeY := func(milliseconds float64) float64 {
		return plotBottom - (plotBottom-plotTop)*milliseconds/maxMilliseconds
	}

	var svg strings.Builder
	addElement := func(format string, arguments ...any) { fmt.Fprintf(&svg, format+"\n", arguments...) }
	addElement(`<svg xmlns="http://www.w3.org/2000/svg" width="760" height="340" viewBox="0 0 760 340" font-family="sans-serif" font-size="12" fill="#222">`)
	addElement(`<title>Failover time against the size of the state</title><rect width="760" height="340" fill="#fff"/>`)
	addElement(`<text x="%d" y="22" font-weight="bold">Failover time, ms: each fault, and the median</text>`, plotLeft)
	addElement(`<text x="%d" y="%d" text-anchor="middle">Size of the state</text>`, (plotLeft+plotRight)/2, plotBottom+38)
	for tick := 0.0; tick <= maxMilliseconds; tick += tickMilliseconds {
		addElement(`<path d="M%d %.0fH%d" stroke="#ddd"/>`, plotLeft, computeY(tick), plotRight)
		addElement(`<text x="%d" y="%.0f" text-anchor="end">%.0f</text>`, plotLeft-6, computeY(tick)+4, tick)
	}
	for sizeIndex, stateBytes := range stateSizes {
		addElement(`<text x="%.0f" y="%d" text-anchor="middle">%s</text>`, computeX(sizeIndex), plotBottom+18, formatSize(stateBytes))
	}
	for seriesIndex, series := range allStateSeries {
		color, medians := seriesColors[seriesIndex], ""
		for sizeIndex, stateBytes := range stateSizes {
			index := slices.IndexFunc(measurements, func(m *failoverMeasurement) bool { return m.system.name == series.formatName(stateBytes) })
			if index < 0 || len(measurements[index].Samples) == 0 {
				continue
			}
			x := computeX(sizeIndex) + 8*float64(seriesIndex) - 12
			var durations []float64
			for _, s := range measurements[index].Samples {
				durations = append(durations, s.Milliseconds)
				addElement(`<circle cx="%.0f" cy="%.0f" r="2.5" fill="%s" fill-opacity="0.6"/>`, x, computeY(s.Milliseconds), color)
			}
			medians += fmt.Sprintf("%.0f,%.0f ", x, computeY(computePercentile(durations, 50)))
		}
		addElement(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.TrimSpace(medians), color)
		addElement(`<text x="%d" y="%d" fill="%s">%s</text>`, plotRight+20, plotTop+20*(seriesIndex+1), color, series.label)
	}
	addElement(`</svg>`)
	return os.WriteFile(path, []byte(svg.String()), 0o644)
}

func formatSize(byteCount int) string {
	if byteCount < 1<<20 {
		return fmt.Sprint(byteCount>>10, " KiB")
	}
	return fmt.Sprint(byteCount>>20, " MiB")
}
