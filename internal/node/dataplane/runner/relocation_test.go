package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// failingLauncher fails the launches of the handler "number" while isBroken returns true.
type failingLauncher struct {
	executor.Launcher
	isBroken func() bool
}

func (l failingLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		if pipeline.Stages[id.StageIndex()].Handler == "number" && l.isBroken() {
			err = errors.New("python3: executable file not found")
		}
		ready(traits, err)
	})
}

// startChainWithBrokenNodes returns a running chain, and the set of nodes on which its middle stage does not start.
func startChainWithBrokenNodes(t *testing.T, nodeCount int) (*fixture, map[platform.Clock]bool) {
	isBroken := map[platform.Clock]bool{}
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: nodeCount, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return failingLauncher{launcher, func() bool { return isBroken[clock] }}
	}}, "handler: number")
	f.startConsumer()
	f.publish(10, 0)
	f.requireResults()
	return f, isBroken
}

func TestTaskMovesToTheOnlyNodeOnWhichItStarts(t *testing.T) {
	t.Parallel()
	f, isBroken := startChainWithBrokenNodes(t, 5)
	record, working := f.GetTask(f.middle), ""
	for _, host := range f.World.Hosts() {
		if working == "" && host.Name != record.Owner.Name && host.Name != record.Standby {
			working = host.Name
		} else {
			isBroken[host.Env().Clock] = true
		}
	}
	f.updateChain(1, "handler: number, config: {version: 2}")
	f.publish(10, 0)
	require.True(t, f.World.RunUntil(10*time.Second, func() bool { return f.GetTask(f.middle).Epoch != record.Epoch }))
	f.requireResults()
	require.Equal(t, working, f.getOwner(f.middle).Name)
}

func TestTaskThatStartsNowhereKeepsItsOwner(t *testing.T) {
	t.Parallel()
	f, isBroken := startChainWithBrokenNodes(t, 12)
	for _, host := range f.World.Hosts() {
		isBroken[host.Env().Clock] = true
	}
	epoch := f.GetTask(f.middle).Epoch
	f.updateChain(1, "handler: number, config: {version: 2}")
	f.World.RunFor(5 * time.Minute)
	settled := f.GetTask(f.middle)
	f.World.RunFor(time.Minute)
	require.Equal(t, settled.Version, f.GetTask(f.middle).Version, "the search has ended")
	require.Equal(t, epoch, settled.Epoch)
	require.Equal(t, taskstatus.Failed, f.GetTaskStatus(f.middle).State)

	clear(isBroken)
	f.publish(10, 0)
	f.requireResults()
}

func TestRebalancingAvoidsANodeOnWhichTheTaskDoesNotStart(t *testing.T) {
	t.Parallel()
	f, isBroken := startChainWithBrokenNodes(t, 3)
	pipeline, err := f.Submit("{name: wide, stages: [{name: count, handler: number, parallelism: 12}]}")
	require.NoError(t, err)
	f.World.RunFor(30 * time.Second)
	added := f.AddNode()
	isBroken[added.Env().Clock] = true
	failureCount := 0
	f.OnEvent(func(_, event string) {
		if event == "task instance failed" {
			failureCount++
		}
	})
	wasTarget := f.World.RunUntil(time.Minute, func() bool {
		for _, task := range f.Node(added.Name).Control.State().TasksWithStandby(added.Name) {
			if (task.ID.Pipeline() == pipeline.ID || task.ID == f.middle) && task.MoveID != 0 {
				return true
			}
		}
		return false
	})
	require.True(t, wasTarget)
	f.World.RunFor(time.Minute)
	require.Zero(t, failureCount)
}
