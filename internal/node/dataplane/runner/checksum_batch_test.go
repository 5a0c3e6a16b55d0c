package runner_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// slowChecksumLauncher makes each step of the middle stage take 6 ms, and the checksum of each batch 60 ms.
type slowChecksumLauncher struct {
	executor.Launcher
	executor.Instance
	clock      platform.Clock
	batchCount *int
	// maxTimerCount, if not 0, is the number of timers after which a batch times out.
	maxTimerCount int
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
	var skipped []executor.Result
	for l.maxTimerCount > 0 && len(steps) > l.maxTimerCount && steps[1].Message.Timer != "" && !steps[0].IsReplay {
		steps, skipped = steps[:len(steps)-1], append(skipped, executor.Result{IsSkipped: true})
	}
	l.Instance.Process(steps, func(results []executor.Result, err error) {
		if err == nil {
			results = append(results, skipped...)
		}
		for index := len(results) - 1; index >= 0; index-- {
			if !results[index].IsSkipped {
				results[index].Evidence.ChecksumDuration = checksumDuration
				break
			}
		}
		delay := time.Duration(len(steps))*stepDuration + checksumDuration
		if len(results) > 0 {
			results[0].CallDuration += delay
		}
		l.clock.AfterFunc(delay, func() { done(results, err) })
	})
}

func TestMessagesOfABacklogShareASlowChecksum(t *testing.T) {
	t.Parallel()
	batchCount := 0
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: &batchCount}
	}}, "handler: number")
	f.startConsumer()
	f.publish(200, 0)
	f.requireResults()
	require.Less(t, batchCount, 40)
}

func TestTimersOfABurstShareASlowChecksum(t *testing.T) {
	t.Parallel()
	require.Less(t, runTimerBurst(t, 0), 40)
}

func TestTimersAfterTheTimeoutOfTheirBatchStayPending(t *testing.T) {
	t.Parallel()
	require.Greater(t, runTimerBurst(t, 3), 40)
}

// In runTimerBurst, each even timer cancels or postpones the next one, and timer 100 fails once.
func runTimerBurst(t *testing.T, maxTimerCount int) (burstBatchCount int) {
	const timerCount = 200
	batchCount, hasFailed := 0, false
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: &batchCount, maxTimerCount: maxTimerCount}
	}}, "handler: number")
	formatName := func(index int) string { return fmt.Sprintf("%03d", index) }
	var expired, expected, postponed []string
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		switch index, err := strconv.Atoi(message.Timer); {
		case err != nil:
			for index := range timerCount {
				ctx.SetTimer(formatName(index), time.Second)
			}
			return nil
		case index == 100 && !hasFailed:
			hasFailed = true
			return errors.New("connection refused")
		case index%4 == 0:
			ctx.CancelTimer(formatName(index + 1))
		case index%4 == 2:
			ctx.SetTimer(formatName(index+1), 10*time.Second)
		}
		if !ctx.IsReplay() {
			expired = append(expired, message.Timer)
		}
		return nil
	}
	for index := 0; index < timerCount; index += 4 {
		expected, postponed = append(expected, formatName(index), formatName(index+2)), append(postponed, formatName(index+3))
	}
	f.startConsumer()
	f.publish(1, 0)
	f.World.RunFor(20 * time.Second)
	require.Equal(t, append(expected, postponed...), expired)
	require.Len(t, f.consumer.Results, 1+len(expired))
	burstBatchCount = batchCount

	f.failOver(f.middle)
	f.World.RunFor(20 * time.Second)
	require.Len(t, f.consumer.Results, 1+len(expected)+len(postponed), "the log has a pending timer")
	return burstBatchCount
}

func TestBatchOfTimersFitsOnASmallDisk(t *testing.T) {
	t.Parallel()
	const timerCount = 100
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 3, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: new(int)}
	}}, "handler: number")
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = 1_500_000
	}
	runCount := 0
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		for index := 0; index < timerCount && message.Timer == ""; index++ {
			ctx.SetTimer(strconv.Itoa(index), time.Second)
		}
		if message.Timer != "" && !ctx.IsReplay() {
			runCount++
		}
		ctx.Emit("", make([]byte, 20_000))
		return nil
	}
	f.startConsumer()
	f.publish(1, 0)
	f.World.RunFor(time.Minute)
	require.Equal(t, timerCount, runCount, "a batch was discarded")
	require.Equal(t, 2*(1+timerCount), len(f.consumer.Results))
}

func TestRequestsOfAWaitingProducerNeedOneChecksumEach(t *testing.T) {
	t.Parallel()
	const requestCount, messageCount = 10, 30
	batchCount := 0
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: &batchCount}
	}}, "handler: number")
	f.startConsumer()
	for request := 1; request <= requestCount; request++ {
		firstSequence := uint64((request-1)*messageCount + 1)
		f.DrawActiveNode().Gateway.Publish(f.source, "waiting", firstSequence, nil, make([]gateway.Message, messageCount), func(_ gateway.ProducerPosition, err error) {
			require.NoError(t, err)
		})
		require.True(t, f.World.RunUntil(time.Minute, func() bool { return len(f.consumer.Results) == request*messageCount }))
	}
	require.Less(t, batchCount, requestCount*3/2)
}
