package experiment_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// BenchmarkMassOutage reports the percentage of tasks that run 20 s after a random part of the nodes has lost power.
func BenchmarkMassOutage(b *testing.B) {
	const trialCount = 8
	for _, percentage := range []int{13, 30, 40, 50} {
		b.Run(fmt.Sprint(percentage), func(b *testing.B) {
			definition := *loadScenario(b, "../../../../scenarios/double_loss.yaml")
			definition.Faults, definition.Warmup, definition.Seed = nil, 5*time.Second, definition.Seed+*seedOffset
			runningShare := 0.0
			for range trialCount {
				definition.Seed++
				e, err := experiment.Start(&definition)
				require.NoError(b, err)
				names := e.SelectNodes(scenario.Selector{All: true})
				e.World.Random.Shuffle(len(names), reflect.Swapper(names))
				e.InjectFault(scenario.Fault{Action: scenario.PowerLoss}, names[:len(names)*percentage/100]...)
				e.World.RunFor(20 * time.Second)
				runningShare += float64(len(listRunningTasks(e))) / float64(len(e.Plan.Topology.ListAllTasks()))
			}
			b.ReportMetric(100*runningShare/trialCount, "running-%")
		})
	}
}

func listRunningTasks(e *experiment.Experiment) (tasks []ident.TaskID) {
	for _, active := range e.ListActiveNodes() {
		for _, status := range active.Runner.ListStatuses() {
			if status.State == taskstatus.Running && !slices.Contains(tasks, status.Task) {
				tasks = append(tasks, status.Task)
			}
		}
	}
	return tasks
}
