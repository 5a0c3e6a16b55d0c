package generator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// excessiveSeedInterval divides the seeds whose scenario ends with a fault that exceeds the promises.
const excessiveSeedInterval = 5

type fault struct {
	at     time.Duration
	fields string
}

// writeFaults writes each action once at a random time, so that faults overlap, and three faults that damage one or two
// disks. Overlaps and churn may exceed the promises even without isExcessive; the checker decides that.
func (g *generator) writeFaults(isExcessive bool) {
	var faults []fault
	for _, action := range scenario.Actions {
		faults = append(faults, g.drawFault(g.drawDuration(0, g.duration-time.Second), action, g.drawSelector(action), scenario.IntactDisk))
	}
	returns := []scenario.Return{scenario.StaleDisk, scenario.EmptyDisk, scenario.CorruptDisk, scenario.Never}
	for period, index := range g.random.Perm(len(returns))[:3] {
		at := time.Duration(period)*(g.duration/3).Round(time.Second) + g.drawDuration(2*time.Second, 5*time.Second)
		action := drawChoice(g, scenario.PowerLoss, scenario.PowerLoss, scenario.Kill, scenario.Disconnect, scenario.Pause, scenario.Partition)
		faults = append(faults, g.drawFault(at, action, g.drawCountedSelector(g.drawInt(1, 2)), returns[index]))
	}
	if isExcessive {
		selector := drawChoice(g, "holders_of_busiest_task: 3", "holders_of_busiest_task: 3", "voters: majority")
		faults = append(faults, g.drawFault(g.duration-10*time.Second, scenario.PowerLoss, selector, drawChoice(g, returns...)))
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	g.writeLine("faults:")
	for _, drawn := range faults {
		g.writeLine("  - {at: %v, %s}", drawn.at, drawn.fields)
	}
}

func (g *generator) drawFault(at time.Duration, action scenario.Action, selector string, returned scenario.Return) fault {
	maxDuration := drawChoice(g, time.Second, 4*time.Second, 8*time.Second)
	fields := fmt.Sprintf("action: %s, select: {%s}, for: %v", action, selector, g.drawDuration(200*time.Millisecond, maxDuration))
	switch action {
	case scenario.Degrade:
		fields += ", network: " + drawChoice(g, "{rtt: 150ms, jitter: 50ms, loss: 0.05}", "{loss: 0.3}", "{node_bandwidth: 1Mbit}", "{rtt: 800ms}")
	case scenario.SlowDisk:
		fields += ", fsync_delay: " + drawChoice(g, "100ms", "500ms", "3s")
	case scenario.ClockSkew:
		fields += ", offset: " + drawChoice(g, "-87600h", "-30s", "5m", "8760h")
	case scenario.LimitCPU:
		fields += ", factor: " + drawChoice(g, "0.25", "0.6", "1")
	case scenario.LoadBurst:
		fields += fmt.Sprint(", factor: ", g.drawInt(2, 5))
	}
	if returned != scenario.IntactDisk {
		fields += ", return: " + string(returned)
	}
	return fault{at, fields}
}

func (g *generator) drawSelector(action scenario.Action) string {
	if action == scenario.Drain {
		return g.drawCountedSelector(g.drawInt(1, 2))
	}
	if g.random.IntN(3) > 0 {
		return g.drawCountedSelector(g.drawInt(1, 3))
	}
	if action.IsPartition() {
		return drawChoice(g, "zones: 1", "zones: 2", "voters: majority")
	}
	return drawChoice(g, "zones: 1", "zones: 1", "voters: majority", "voters: all", "all: true")
}

func (g *generator) drawCountedSelector(nodeCount int) string {
	prefix := drawChoice(g, "random", "holders_of_busiest_task",
		"class: "+drawChoice(g, classNames...)+", random", "hosts_of_stage: "+drawChoice(g, g.stageNames...)+", random")
	return fmt.Sprintf("%s: %d", prefix, nodeCount)
}
