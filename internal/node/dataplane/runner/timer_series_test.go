package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const seriesLength = 300

// timerSeries is a task whose first message starts a timer that expires seriesLength times without a delay.
type timerSeries struct {
	*fixture
	// checksumCount is the number of batches, each of which has one checksum.
	checksumCount int
	// indexByID has the position of each expiry in the series, from 1.
	indexByID map[string]int
	// firstRunCount counts the steps of the series that have succeeded, without replays.
	firstRunCount int
}

// startTimerSeries calls onStep in each step, with its index in the series, or 0 for any other input.
func startTimerSeries(t *testing.T, onStep func(ctx task.Context, message task.Message, index int) error) *timerSeries {
	s := &timerSeries{indexByID: map[string]int{}}
	s.fixture = startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowChecksumLauncher{Launcher: launcher, clock: clock, batchCount: &s.checksumCount}
	}}, "handler: number")
	s.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		if message.Timer == "series" && s.indexByID[message.ID] == 0 {
			s.indexByID[message.ID] = len(s.indexByID) + 1
		}
		index := s.indexByID[message.ID]
		if err := onStep(ctx, message, index); err != nil {
			return err
		}
		if string(message.Payload) == "m1" || index > 0 && index < seriesLength {
			ctx.SetTimer("series", 0)
		}
		if index > 0 && !ctx.IsReplay() {
			s.firstRunCount++
		}
		return nil
	}
	s.startConsumer()
	s.publish(1, 0)
	return s
}

// requireCompletion checks that each step has run and delivered once, also after a replay on another node.
func (s *timerSeries) requireCompletion(otherResultCount int) {
	s.World.RunFor(20 * time.Second)
	s.failOver(s.middle)
	s.publish(1, 0)
	s.World.RunFor(20 * time.Second)
	require.Len(s.t, s.indexByID, seriesLength)
	require.Equal(s.t, seriesLength, s.firstRunCount)
	require.Len(s.t, s.consumer.Results, 2+seriesLength+otherResultCount)
}

func TestTimerThatSetsItselfSharesASlowChecksum(t *testing.T) {
	t.Parallel()
	s := startTimerSeries(t, func(task.Context, task.Message, int) error { return nil })
	s.waitUntil("the series ends", func() bool { return s.firstRunCount == seriesLength })
	require.Less(t, s.checksumCount, seriesLength/10)
	s.requireCompletion(0)
}

func TestFailedRepetitionOfATimerRepeatsNoEarlierOne(t *testing.T) {
	t.Parallel()
	hasFailed := false
	s := startTimerSeries(t, func(_ task.Context, _ task.Message, index int) error {
		if index == 100 && !hasFailed {
			hasFailed = true
			return errors.New("connection refused")
		}
		return nil
	})
	s.requireCompletion(0)
}

func TestTimerSeriesYieldsToOtherTimersAndMessages(t *testing.T) {
	t.Parallel()
	lastIndex, indexBefore := 0, map[string]int{}
	s := startTimerSeries(t, func(ctx task.Context, message task.Message, index int) error {
		if index == 30 {
			ctx.SetTimer("other", 0)
		}
		if !ctx.IsReplay() {
			lastIndex = max(lastIndex, index)
			indexBefore[message.Timer+string(message.Payload)] = lastIndex
		}
		return nil
	})
	s.waitUntil("the series has long batches", func() bool { return lastIndex > 50 })
	s.publish(1, 0)
	s.requireCompletion(2)
	require.Equal(t, 30, indexBefore["other"])
	require.Greater(t, indexBefore["m2"], 50)
	require.Less(t, indexBefore["m2"], seriesLength)
}
