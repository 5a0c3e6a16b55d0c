package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// slowChecksumLauncher makes each step of the middle stage take 6 ms, and the checksum of each batch 60 ms.
type slowChecksumLauncher struct {
	executor.Launcher
	executor.Instance
	clock      platform.Clock
	batchCount *int
}

func (l slowChecksumLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	if l.Instance = l.Launcher.Launch(id, pipeline, ready); id.StageIndex() != 1 {
		return l.Instance
	}
	return l
}

func (l slowChecksumLauncher) Process(steps []executor.Step, done func([]executor.Result, error)) {
	const stepDuration, checksumDuration = 6 * time.Millisecond, 60 * time.Millisecond
	*l.batchCount++
	l.Instance.Process(steps, func(results []executor.Result, err error) {
		results[len(results)-1].Evidence.ChecksumDuration = checksumDuration
		l.clock.AfterFunc(time.Duration(len(steps))*stepDuration+checksumDuration, func() { done(results, err) })
	})
}

func TestMessagesOfABacklogShareASlowChecksum(t *testing.T) {
	batchCount := 0
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: &batchCount}
	}}, "handler: number")
	f.startConsumer()
	f.publish(200, 0)
	f.requireResults()
	require.Less(t, batchCount, 40)
}
