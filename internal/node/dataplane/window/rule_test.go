package window_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/window"
	"furrow.example/furrow/internal/testing/windowmodel"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// store runs the plans of one key as a task would, with partial lists of names, partial batches and restarts.
type store struct {
	*testing.T
	random   *rand.Rand
	settings *furrowv1.EventTimeSpec
	schedule *window.Schedule
	entries  map[string]task.Message
	calls    []string
}

func (s *store) restart() {
	s.schedule = window.NewSchedule(window.NewRule(s.settings))
	for name := range s.entries {
		require.NoError(s, s.schedule.AddEntry(nil, []byte(name)))
	}
}

func (s *store) emitUpTo(closedTime int64) {
	for s.schedule.HasDueKey(closedTime) {
		key, names := s.schedule.TakeKey(), slices.Sorted(maps.Keys(s.entries))
		if index := slices.IndexFunc(names, func(name string) bool { return window.IsMessage(name) && window.DecodeTime(name) >= closedTime }); index >= 0 {
			names = names[:index+1]
		}
		count := min(len(names), s.random.IntN(2*len(names)+1))
		actions, dueTime := s.schedule.Plan(names[:count], count == len(names), closedTime, 1+s.random.IntN(5))
		completedCount := min(len(actions), s.random.IntN(6))
		for _, action := range actions[:completedCount] {
			s.applyAction(action)
		}
		if s.schedule.ReturnKey(key, actions, completedCount, dueTime); s.random.IntN(20) == 0 {
			s.restart()
		}
	}
}

func (s *store) applyAction(action window.Action) {
	var inputs []task.Message
	for _, name := range action.Inputs {
		inputs = append(inputs, s.entries[name])
	}
	if len(inputs) > 0 && s.settings.JoinLeft == "" {
		s.calls = append(s.calls, windowmodel.Describe(task.Message{Window: &task.Window{Start: time.Unix(0, action.Start), End: time.Unix(0, action.End), Messages: inputs}}))
	} else if len(inputs) > 0 {
		if len(inputs) > 1 {
			inputs[0].Match = &inputs[1]
		}
		s.calls = append(s.calls, windowmodel.Describe(inputs[0]))
	}
	for _, name := range action.Deleted {
		_, found := s.entries[name]
		require.True(s, found)
		delete(s.entries, name)
	}
	if action.Created != "" {
		s.entries[action.Created] = task.Message{}
	}
}

func (s *store) drawSettings() *furrowv1.EventTimeSpec {
	duration := 1 + s.random.Uint64N(12)
	return []*furrowv1.EventTimeSpec{
		{WindowSizeMs: duration, WindowSlideMs: duration}, {WindowSizeMs: duration, WindowSlideMs: 1 + s.random.Uint64N(duration)},
		{SessionGapMs: duration}, {JoinLeft: "left", JoinRight: "right", JoinToleranceMs: duration - 1},
	}[s.random.IntN(4)]
}

// Times are few and cross 1970, so that many are equal, or lie on the bounds of windows and on the closed time.
func TestPlansEqualTheModel(t *testing.T) {
	t.Parallel()
	lateCount := 0
	for seed := range uint64(1500) {
		s := &store{T: t, random: rand.New(rand.NewPCG(seed, 0)), entries: map[string]task.Message{}}
		s.settings = s.drawSettings()
		s.restart()
		var accepted []task.Message
		closedTime, burstCount := time.UnixMilli(-60).UnixNano(), map[bool]int{seed%300 == 0: 9000}[true]
		for index := range 80 + burstCount {
			message := task.Message{Payload: fmt.Append(nil, index), Stage: []string{"left", "right"}[s.random.IntN(2)]}
			if message.EventTime = time.Unix(0, closedTime).Add(time.Duration(s.random.IntN(30)-5) * time.Millisecond); index < burstCount {
				message.EventTime, message.Stage = time.UnixMilli(-59), "right" // More than one step deletes.
			}
			if s.schedule.IsLate(message.EventTime.UnixNano(), closedTime) {
				require.Less(t, message.EventTime.UnixNano(), closedTime)
				lateCount++
				continue
			}
			name := window.EncodeName(message.EventTime.UnixNano(), s.settings.JoinLeft == message.Stage, window.Arrival{InputCount: uint64(index), IDHash: s.random.Uint32()})
			s.entries[string(name)], accepted = message, append(accepted, message)
			require.NoError(t, s.schedule.AddEntry(nil, name))
			if index >= burstCount && s.random.IntN(4) == 0 {
				closedTime += int64(s.random.IntN(20)) * int64(time.Millisecond)
				s.emitUpTo(closedTime)
				s.requireCalls(accepted, closedTime, seed)
			}
		}
		s.emitUpTo(math.MaxInt64 / 2)
		s.requireCalls(accepted, math.MaxInt64, seed)
		require.Empty(t, s.entries, "seed %d", seed)
		require.Zero(t, s.schedule.CountKeys())
	}
	require.Positive(t, lateCount)
}

// requireCalls expects exactly the calls that end by closedTime.
func (s *store) requireCalls(accepted []task.Message, closedTime int64, seed uint64) {
	var expected []string
	for _, output := range windowmodel.Compute(s.settings, accepted) {
		if output.EventTime.UnixNano() < closedTime {
			expected = append(expected, string(output.Payload))
		}
	}
	if !slices.Equal(expected, s.calls) {
		require.Equal(s, expected, s.calls, "seed %d, %v", seed, s.settings)
	}
}
