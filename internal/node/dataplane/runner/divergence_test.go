package runner_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func startChainWithHandler(t *testing.T, seed uint64, factory task.Factory) *fixture {
	return startTestedChain(t, simulator.Options{Seed: seed}, factory)
}

func startTestedChain(t *testing.T, options simulator.Options, factory task.Factory) *fixture {
	options.NodeCount, options.Handlers = 9, task.Registry{"tested": factory}
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.submitChain("handler: tested")
	f.startConsumer()
	return f
}

func (f *fixture) waitForResultCount(count int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprint(count, " results arrive"), func() bool { return len(f.consumer.Results) >= count })
}

// reorderingTask emits each number once. Every restore changes their order, as unpickling does to a set.
type reorderingTask struct {
	numbers    []uint32
	onSnapshot func()
}

const reorderingPaddingBytes = 1 << 20

func (r *reorderingTask) Process(ctx task.Context, _ task.Message) error {
	ctx.Emit("", fmt.Append(nil, r.numbers[0]))
	r.numbers = r.numbers[1:]
	return nil
}

func (r *reorderingTask) Snapshot(w io.Writer) error {
	r.onSnapshot()
	snapshot, _ := binary.Append(make([]byte, reorderingPaddingBytes), binary.BigEndian, r.numbers)
	if _, err := w.Write(snapshot); err != nil {
		return err
	}
	return r.Restore(bytes.NewReader(snapshot))
}

func (r *reorderingTask) Restore(reader io.Reader) error {
	snapshot, _ := io.ReadAll(reader)
	numbers := make([]uint32, (len(snapshot)-reorderingPaddingBytes)/4)
	_, err := binary.Decode(snapshot[reorderingPaddingBytes:], binary.BigEndian, numbers)
	r.numbers = append(append([]uint32{}, numbers[len(numbers)/2:]...), numbers[:len(numbers)/2]...)
	return err
}

func TestReplayRepeatsTheSnapshotOfAnIncompleteCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isComplete := range []bool{false, true} {
		snapshotCount := 0
		f := startChainWithHandler(t, 1, func(task.Config) (task.Task, error) {
			created := &reorderingTask{onSnapshot: func() { snapshotCount++ }}
			for number := range uint32(40) {
				created.numbers = append(created.numbers, number)
			}
			return created, nil
		})
		f.publish(1, 200_000)
		for snapshotCount == 0 {
			f.World.RunFor(time.Millisecond)
		}
		f.publish(19, 0)
		if isComplete {
			f.World.RunFor(10 * time.Second)
		}
		f.failOver(f.middle)
		f.publish(20, 0)
		f.waitForResultCount(40)
		var expected []string
		for number := range 40 {
			expected = append(expected, strconv.Itoa(number))
		}
		require.ElementsMatch(t, expected, f.consumer.ListPayloads())
	}
}

// surveyState has a checksum in the log unless Image exceeds 1 MiB.
type surveyState struct {
	Image []byte
	Plots map[int]bool
}

func TestStateThatDependsOnMapOrderStopsTheTask(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		imageBytes                int
		hasHotStandby, isRecorded bool
	}{
		"small state":             {},
		"large state":             {imageBytes: 1_100_000},
		"hot standby":             {imageBytes: 1_100_000, hasHotStandby: true},
		"only a recorded element": {imageBytes: 1_100_000, isRecorded: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startChainWithHandler(t, 2, task.Stateful(func(ctx task.Context, state *surveyState, _ task.Message) error {
				if state.Plots == nil {
					*state = surveyState{Image: make([]byte, test.imageBytes), Plots: map[int]bool{}}
					for plot := range 1000 {
						state.Plots[plot] = true
					}
				}
				for plot := range state.Plots {
					delete(state.Plots, plot)
					payload := fmt.Append(nil, plot)
					if test.isRecorded {
						payload, _ = ctx.Record(func() ([]byte, error) { return payload, nil })
					}
					ctx.Emit("", payload)
					break
				}
				return nil
			}))
			f.publishBeforeFailover(test.hasHotStandby)
			f.failOver(f.middle)
			require.Contains(t, f.waitForState(f.middle, taskstatus.ReplayDiverged).Reason, "reached another state")
		})
	}
}

// publishBeforeFailover completes 20 steps. With hasCheckpoint, a checkpoint follows the first.
func (f *fixture) publishBeforeFailover(hasCheckpoint bool) {
	if hasCheckpoint {
		f.publish(1, 200_000)
		f.World.RunFor(10 * time.Second)
	} else {
		f.publish(1, 0)
	}
	f.publish(19, 0)
	f.waitForResultCount(20)
}

func TestNondeterministicPayloadsDoNotStopTheTask(t *testing.T) {
	t.Parallel()
	for _, imageBytes := range []int{0, 1_100_000} {
		for _, hasCheckpoint := range []bool{false, true} {
			callCount := 0
			f := startChainWithHandler(t, 3, task.Stateful(func(ctx task.Context, state *surveyState, _ task.Message) error {
				callCount++
				if state.Plots == nil {
					*state = surveyState{Image: make([]byte, imageBytes), Plots: map[int]bool{}}
				}
				state.Plots[len(state.Plots)] = true
				ctx.Emit("", fmt.Append(nil, len(state.Plots), callCount))
				return nil
			}))
			f.publishBeforeFailover(hasCheckpoint)
			f.failOver(f.middle)
			f.publish(1, 0)
			f.waitForResultCount(21)
			if imageBytes == 0 && !hasCheckpoint {
				require.Equal(t, "21 41", f.consumer.ListPayloads()[20], "a matching checksum needs one replay")
			}
			require.Regexp(t, "^21 ", f.consumer.ListPayloads()[20])
		}
	}
}

// Gob restores an empty slice as nil, and two pointers to one value as two values.
func TestRestoredGoStateBehavesLikeTheLiveOne(t *testing.T) {
	t.Parallel()
	type counter struct{ Count int }
	type state struct {
		First, Second *counter
		Empty         []int
	}
	listResults := func(hasFailover bool) []string {
		f := startChainWithHandler(t, 4, task.Stateful(func(ctx task.Context, s *state, _ task.Message) error {
			if s.First == nil {
				shared := &counter{}
				*s = state{First: shared, Second: shared, Empty: []int{}}
			}
			s.First.Count++
			ctx.Emit("", fmt.Append(nil, s.Second.Count, s.Empty == nil))
			return nil
		}))
		f.publish(1, 200_000)
		f.World.RunFor(5 * time.Second)
		f.publish(1, 0)
		if f.waitForResultCount(2); hasFailover {
			f.failOver(f.middle)
		}
		f.publish(1, 0)
		f.waitForResultCount(3)
		return f.consumer.ListPayloads()
	}
	require.Equal(t, listResults(false), listResults(true))
}
