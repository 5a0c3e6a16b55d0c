// Package generator writes random scenario files: a small fleet under light load, with every kind of fault.
package generator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"
)

// minClassSize exceeds the number of nodes that never return, so that every stage keeps an eligible node.
const minClassSize = 6

var classNames = []string{"drone", "tractor"}

type generator struct {
	random     *rand.Rand
	output     bytes.Buffer
	duration   time.Duration
	stageNames []string
}

// Generate returns the scenario file for seed. Equal seeds give equal files.
func Generate(seed uint64) []byte {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15))}
	g.duration = g.drawDuration(40*time.Second, 60*time.Second).Round(time.Second)
	g.writeLine("# Written by: furrow-testbed generate --seed %d", seed)
	g.writeLine("name: generated_%d\nseed: %d\nwarmup: 3s\nduration: %v\nzones: %d", seed, seed, g.duration, g.drawInt(3, 6))
	g.writeNodes()
	g.writeLine("network: {rtt: %dms, jitter: %dms, loss: %v, node_bandwidth: %dMbit, fades: {mean_interval: 60s, min: 100ms, max: 300ms}}",
		drawChoice(g, 10, 40, 40, 80), g.drawInt(1, 10), drawChoice(g, 0, 0.01, 0.01, 0.03), drawChoice(g, 20, 20, 50))
	g.writePipelines()
	g.writeFaults(seed%excessiveSeedInterval == 0)
	return g.output.Bytes()
}

func (g *generator) writeNodes() {
	hasChurn := g.random.IntN(2) == 0
	g.writeLine("nodes:")
	for index, class := range classNames {
		uptime := ""
		if hasChurn && index == 0 {
			uptime = ", uptime: " + drawChoice(g, "{distribution: exponential, mean: 3m}",
				"{distribution: uniform, min: 10s, max: 3m}", "{distribution: lognormal, median: 90s, sigma: 1}")
		}
		g.writeLine("  - {class: %s, count: %d, disk_limit: %dMiB, fsync_delay: %dms%s}",
			class, g.drawInt(minClassSize, 2*minClassSize), drawChoice(g, 32, 128, 2048), drawChoice(g, 1, 10, 10, 25), uptime)
	}
	if hasChurn {
		g.writeLine("leave_mix: {disconnect: 0.4, power_loss: 0.3, pause: 0.15, drain: 0.15}")
		g.writeLine("join_mix: {intact_disk: 0.55, stale_disk: 0.15, empty_disk: 0.15, new_node: 0.15}")
		g.writeLine("downtime: %s", drawChoice(g, "4s", "{distribution: lognormal, median: 5s, sigma: 1}"))
	}
}

func (g *generator) writeLine(format string, arguments ...any) {
	fmt.Fprintf(&g.output, format+"\n", arguments...)
}

// drawInt returns a value in [lowest, highest].
func (g *generator) drawInt(lowest, highest int) int { return lowest + g.random.IntN(highest-lowest+1) }

func (g *generator) drawDuration(lowest, highest time.Duration) time.Duration {
	return (lowest + time.Duration(g.random.Int64N(int64(highest-lowest)))).Round(100 * time.Millisecond)
}

func drawChoice[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }
