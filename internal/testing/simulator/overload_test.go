package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestSlowVotersRecoverFromADropout(t *testing.T) {
	t.Parallel()
	const zoneCount = 4
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 80, ZoneCount: zoneCount})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: p\nstages: [{name: a, handler: identity, parallelism: 80}]")
	require.NoError(t, err)
	world := cluster.World
	world.RunFor(5 * time.Second)

	isAbsent := map[string]bool{}
	for index, host := range world.Hosts() {
		host.MessageTime = 500 * time.Microsecond
		if index%zoneCount == 1 {
			isAbsent[host.Name] = true
			world.Isolate(host.Name)
		}
	}
	startTime := world.Now()
	require.NoError(t, cluster.WaitUntil(func() error {
		for _, id := range simulator.ListTasks(pipeline, 0) {
			if isAbsent[cluster.GetTask(id).Owner.Name] || cluster.GetTaskStatus(id).State != taskstatus.Running {
				return fmt.Errorf("task %s has not failed over", id)
			}
		}
		return nil
	}))
	t.Log("virtual time of the failovers:", world.Now()-startTime)
	require.Less(t, world.Now()-startTime, 8*time.Second)
}
