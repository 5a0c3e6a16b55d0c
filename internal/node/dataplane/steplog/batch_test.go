package steplog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// newBatchSteps returns steps with 0, 1 and 2 outputs of payloadBytes. Each sets a timer.
func newBatchSteps(payloadBytes int) (steps []*steplogpb.Step) {
	for index := range 3 {
		producer := &steplogpb.Producer{Name: "p", Sequence: uint64(index + 1)}
		step := &steplogpb.Step{
			Input:          &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: producer, Payload: []byte{byte(index)}}},
			RecordedValues: []*steplogpb.RecordedValue{{Value: []byte{byte(index)}}},
			TimerChanges:   []*steplogpb.TimerChange{{Name: fmt.Sprint(index), DelayNanoseconds: 100}},
			NeedsReplay:    true,
			StateChecksum:  1,
		}
		for range index {
			payload := bytes.Repeat([]byte{byte(index)}, payloadBytes)
			step.Outputs = append(step.Outputs, &steplogpb.Output{Key: fmt.Append(nil, index), Payload: payload, Routes: []*steplogpb.Route{{Edge: 1}}})
		}
		steps = append(steps, step)
	}
	return steps
}

func TestBatchIsRecoveredAsItsSteps(t *testing.T) {
	for _, payloadBytes := range []int{1, minBatchFragmentBytes, 4 << 20} {
		log := &memoryLog{epoch: 1}
		appender := newTestAppender(log, newHistory(0), func(Record) {})
		timerChanges := []*steplogpb.TimerChange{{Name: "earlier", DelayNanoseconds: 100}}
		appender.Append(&steplogpb.Record{Step: &steplogpb.Step{TimerChanges: timerChanges}})
		// The batch waits in the queue.
		appender.Append(&steplogpb.Record{Failure: &steplogpb.Failure{Error: string(make([]byte, 2*maxUncommittedBytes))}})
		content := NewBatchRecord(newBatchSteps(payloadBytes))
		appender.timerClock.loggedTime -= 30
		var sequences []uint64
		record := appender.AppendBatch(content, func(Record) { sequences = append(sequences, appender.State().Producer("p").Sequence) })
		require.Equal(t, []uint64{1, 2, 3}, sequences)
		require.Less(t, int(record.LastIndex-record.Index), maxReadFragments)
		for appender.HasQueuedEntries() {
			appender.Commit(log.LastIndex())
		}

		history, err := log.loadHistory()
		require.NoError(t, err)
		require.Equal(t, platform.Encode(appender.State().encode()), platform.Encode(history.State.encode()))
		var elapsed []int64
		for _, timer := range history.State.ListTimers() {
			elapsed = append(elapsed, timer.ElapsedNanoseconds)
		}
		require.Equal(t, []int64{2, 1, 0, 30}, elapsed)
		require.EqualValues(t, 3, history.State.Output(1).Sequence)
		require.Len(t, history.Steps, 3)
		sequence := uint64(0)
		for index, expected := range newBatchSteps(0) {
			for _, output := range expected.Outputs {
				sequence++
				output.Routes[0].Sequence = sequence
			}
			require.True(t, proto.Equal(expected, history.Steps[index].Step), "step %d", index)
		}
	}
}

func TestInconsistentBatchIsUnusable(t *testing.T) {
	for _, batched := range []*steplogpb.BatchedStep{{}, {Step: &steplogpb.Step{}, OutputCount: 1}} {
		content, log := NewBatchRecord(newBatchSteps(1)), &memoryLog{epoch: 1}
		content.BatchedSteps = slices.Insert(content.BatchedSteps, 0, batched)
		log.Append(platform.Encode(&steplogpb.Entry{Content: &steplogpb.Entry_Record{Record: content}}))
		_, err := log.loadHistory()
		require.ErrorContains(t, err, "its batch has")
	}
}
