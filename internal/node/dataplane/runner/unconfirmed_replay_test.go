package runner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestLargeStateThatDependsOnItsNodeStopsTheTask(t *testing.T) {
	t.Parallel()
	for _, isZoneStored := range []bool{true, false} {
		zone := 1
		f := startChainWithHandler(t, 5, task.Stateful(func(ctx task.Context, state *surveyState, _ task.Message) error {
			if state.Plots == nil {
				*state = surveyState{Image: make([]byte, 1_100_000), Plots: map[int]bool{}}
			}
			if isZoneStored {
				state.Plots[zone] = true
			}
			ctx.Emit("", fmt.Append(nil, zone))
			return nil
		}))
		f.publishBeforeFailover(false)
		zone = 2
		f.failOver(f.middle)
		if isZoneStored {
			require.Contains(t, f.waitForState(f.middle, taskstatus.ReplayDiverged).Reason, "reached another state")
		} else {
			f.publish(1, 0)
			f.waitForResultCount(21)
		}
	}
}

// partlyVerifiedTask has a checksum only for its first steps, like one whose checksums an earlier release found too slow.
type partlyVerifiedTask struct {
	numberingTask
	getSuffix func(count uint64) string
	isReplay  bool
}

func (p *partlyVerifiedTask) Process(ctx task.Context, _ task.Message) error {
	p.isReplay = ctx.IsReplay()
	return p.numberingTask.Process(ctx, task.Message{Payload: []byte(p.getSuffix(p.count))})
}

func (p *partlyVerifiedTask) ComputeChecksum(int) uint32 {
	if p.isReplay || p.count <= 10 {
		return uint32(p.count)
	}
	return 0
}

func TestOtherEffectsAfterTheLastChecksumNeedEvidenceOfNondeterminism(t *testing.T) {
	t.Parallel()
	for firstDifferingIndex, expectedState := range map[uint64]taskstatus.State{0: taskstatus.Running, 15: taskstatus.ReplayDiverged} {
		zone := "UTC"
		f := startChainOfEarlierRelease(t, 6, func(task.Config) (task.Task, error) {
			return &partlyVerifiedTask{numberingTask: numberingTask{fixture: &fixture{}}, getSuffix: func(count uint64) string {
				if count < firstDifferingIndex {
					return ""
				}
				return zone
			}}, nil
		})
		f.publishBeforeFailover(false)
		zone = "CEST"
		f.failOver(f.middle)
		f.waitForState(f.middle, expectedState)
	}
}

// uncoveredEffectsLauncher lets steps commit without a checksum, as in the logs of earlier releases.
type uncoveredEffectsLauncher struct {
	executor.Launcher
	executor.Instance
}

func (l uncoveredEffectsLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	l.Instance = l.Launcher.Launch(id, pipeline, ready)
	return l
}

func (l uncoveredEffectsLauncher) Process(steps []executor.Step, done func([]executor.Result, error)) {
	l.Instance.Process(steps, func(results []executor.Result, err error) {
		for index := range results {
			results[index].Evidence.HasUncoveredEffects = false
		}
		done(results, err)
	})
}

func startChainOfEarlierRelease(t *testing.T, seed uint64, factory task.Factory) *fixture {
	return startTestedChain(t, simulator.Options{Seed: seed, WrapLauncher: func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
		return uncoveredEffectsLauncher{Launcher: launcher}
	}}, factory)
}
