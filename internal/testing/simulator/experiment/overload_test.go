package experiment_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

var plotPath = flag.String("goodput-plot", "", "file to which TestPlotGoodput writes an SVG")

// runOverload multiplies the load of small_field by loadFactor. Unless cpuFactor is 0, it limits all nodes to that multiple
// of their usual CPU time. Faults[0] of the result is the load.
func runOverload(t *testing.T, loadFactor, cpuFactor float64, duration time.Duration) experiment.Result {
	definition, all := loadScenario(t, smallFieldPath), scenario.Selector{All: true}
	definition.Seed, definition.Duration = definition.Seed+*seedOffset, duration
	return runExperiment(t, definition, func(e *experiment.Experiment) {
		e.InjectFault(scenario.Fault{Action: scenario.LoadBurst, Select: all, Factor: loadFactor, For: duration})
		if cpuFactor > 0 {
			e.InjectFault(scenario.Fault{Action: scenario.LimitCPU, Factor: cpuFactor, For: duration}, e.SelectNodes(all)...)
		}
	})
}

func TestFleetThatIsShortOfCPUKeepsDelivering(t *testing.T) {
	t.Parallel()
	const cpuFactor = 0.6
	result, usualRate := runOverload(t, 1, cpuFactor, faultDuration), loadScenario(t, smallFieldPath).Pipelines[0].InputRate
	// Heartbeats and control messages take a quarter of the usual CPU time at any load.
	require.Greater(t, result.Faults[0].MeanGoodput, usualRate*cpuFactor/2)
	require.Zero(t, result.FalseFailoverCount)
	require.Zero(t, result.UndeliveredCount)
}

type goodputCurve struct {
	name, color string
	cpuFactor   float64
	// loadFactors ends at about four times the capacity.
	loadFactors, goodputs []float64
}

func TestPlotGoodput(t *testing.T) {
	if *plotPath == "" {
		t.Skip("requires -goodput-plot")
	}
	curves := []goodputCurve{
		{name: "Limited by the links", color: "#1f6feb", loadFactors: []float64{1, 2, 3, 4, 6, 8, 11}},
		{name: "Limited to 1.2 times the usual CPU time", color: "#d1580d", cpuFactor: 1.2, loadFactors: []float64{1, 1.5, 2, 3, 4, 6, 8}},
	}
	t.Run("points", func(t *testing.T) {
		for curveIndex := range curves {
			curve := &curves[curveIndex]
			curve.goodputs = make([]float64, len(curve.loadFactors))
			for index, loadFactor := range curve.loadFactors {
				t.Run(fmt.Sprintf("cpu=%g,load=%g", curve.cpuFactor, loadFactor), func(t *testing.T) {
					t.Parallel()
					result := runOverload(t, loadFactor, curve.cpuFactor, faultDuration)
					curve.goodputs[index] = result.Faults[0].MeanGoodput
					t.Logf("%s: %.0f results/s, %d false failovers, %d undelivered", t.Name(), curve.goodputs[index], result.FalseFailoverCount, result.UndeliveredCount)
				})
			}
		}
	})
	require.NoError(t, os.WriteFile(*plotPath, []byte(formatPlot(curves, loadScenario(t, smallFieldPath).Pipelines[0].InputRate)), 0o644))
}

func formatPlot(curves []goodputCurve, usualRate float64) string {
	const maxLoad, maxGoodput = 2400, 800
	scaleX := func(load float64) float64 { return 60 + 560*load/maxLoad }
	scaleY := func(goodput float64) float64 { return 300 - 280*goodput/maxGoodput }
	var svg strings.Builder
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 345" font-family="sans-serif" font-size="12">
<rect width="640" height="345" fill="white"/>
<text x="340" y="338" text-anchor="middle">Offered load, messages/s</text>
<text transform="translate(16 160) rotate(-90)" text-anchor="middle">Goodput, results/s</text>
`)
	for goodput := 0.0; goodput <= maxGoodput; goodput += maxGoodput / 4 {
		fmt.Fprintf(&svg, `<path d="M60 %.0[1]fH620" stroke="#ddd"/><text x="54" y="%.0[1]f" dy="4" text-anchor="end">%.0[2]f</text>`+"\n", scaleY(goodput), goodput)
	}
	for load := 0.0; load <= maxLoad; load += maxLoad / 6 {
		fmt.Fprintf(&svg, `<text x="%.0f" y="318" text-anchor="middle">%.0f</text>`+"\n", scaleX(load), load)
	}
	for curveIndex, curve := range curves {
		var points []string
		for index, loadFactor := range curve.loadFactors {
			x, y := scaleX(usualRate*loadFactor), scaleY(curve.goodputs[index])
			points = append(points, fmt.Sprintf("%.0f,%.0f", x, y))
			fmt.Fprintf(&svg, `<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/>`+"\n", x, y, curve.color)
		}
		fmt.Fprintf(&svg, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", strings.Join(points, " "), curve.color)
		fmt.Fprintf(&svg, `<text x="615" y="%d" text-anchor="end" fill="%s">%s</text>`+"\n", 268+18*curveIndex, curve.color, curve.name)
	}
	return svg.String() + "</svg>\n"
}
