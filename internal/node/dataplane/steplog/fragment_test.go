package steplog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func newLargeRecord() *steplogpb.Record {
	step := &steplogpb.Step{Seed: 7, RecordedValues: []*steplogpb.RecordedValue{{Value: make([]byte, 600_000)}, {Error: []byte("failed")}}}
	for index := range 300 {
		payload := bytes.Repeat([]byte{byte(index)}, index%3*100_000)
		step.Outputs = append(step.Outputs, &steplogpb.Output{Key: []byte("tile"), Payload: payload, Routes: []*steplogpb.Route{{Edge: 1}}})
	}
	return &steplogpb.Record{Step: step, Checkpoint: &steplogpb.Checkpoint{SnapshotBytes: 900_000, Data: bytes.Repeat([]byte("abc"), 300_000)}}
}

// writeLargeRecord appends content and a small record, and returns the largest number of entries that one call appended.
func writeLargeRecord(content *steplogpb.Record) (log *memoryLog, maxEntryCount uint64) {
	log = &memoryLog{epoch: 1}
	appender := newTestAppender(log, newHistory(0), func(Record) {})
	appender.Append(content)
	appender.Append(&steplogpb.Record{ForgottenProducer: "last"})
	for commitIndex := uint64(0); commitIndex < log.LastIndex(); appender.Commit(commitIndex) {
		maxEntryCount, commitIndex = max(maxEntryCount, log.LastIndex()-commitIndex), log.LastIndex()
	}
	return log, maxEntryCount
}

func TestLargeRecordIsAppendedAsEarlierEntriesCommit(t *testing.T) {
	expected := newLargeRecord()
	log, maxEntryCount := writeLargeRecord(expected)
	require.LessOrEqual(t, maxEntryCount, uint64(17))

	var decoder Decoder
	var records []Record
	for _, entry := range log.entries {
		record, isComplete, err := decoder.Decode(entry)
		require.NoError(t, err)
		if isComplete {
			records = append(records, record)
		}
	}
	require.Len(t, records, 2)
	require.True(t, proto.Equal(expected, records[0].Record))
	require.Equal(t, "last", records[1].ForgottenProducer)
}

func TestSmallOutputsAreFragmentedInRuns(t *testing.T) {
	expected, actual := newLargeRecord(), &steplogpb.Record{}
	for index := range 100_000 {
		expected.Step.Outputs = append(expected.Step.Outputs, &steplogpb.Output{Payload: []byte{byte(index)}})
	}
	fragments := newFragmenter(expected, fragmentBytes)
	require.Less(t, len(fragments.buffers), 2000)
	var remainder []byte
	for fragments.remainingBytes > 0 {
		var err error
		remainder, err = mergeCompleteFields(actual, append(remainder, fragments.takeFragment().Data...))
		require.NoError(t, err)
	}
	require.True(t, proto.Equal(expected, actual))
}

// Nodes of protocol version 1 concatenate the fragments before they decode them.
func TestConcatenatedFragmentsAreOneRecord(t *testing.T) {
	expected, actual := newLargeRecord(), &steplogpb.Record{}
	log, _ := writeLargeRecord(expected)
	var data []byte
	for _, entry := range log.entries {
		decoded, err := decodeEntry(entry)
		require.NoError(t, err)
		data = append(data, decoded.GetFragment().GetData()...)
	}
	require.NoError(t, actual.UnmarshalVT(data))
	require.True(t, proto.Equal(expected, actual))
}

type countingReplicas struct {
	Replicas
	log       *memoryLog
	readCount int
}

func (r *countingReplicas) ReadLocal(_ ident.TaskID, index, _ uint64) ([]byte, bool) {
	r.readCount++
	return r.log.entries[index-1].Data, true
}

func TestReadRecordRefusesALargeRecordWithoutReadingIt(t *testing.T) {
	log, _ := writeLargeRecord(newLargeRecord())
	replicas := &countingReplicas{log: log}
	_, found := LocalReplica{Replicas: replicas}.ReadRecord(1, 1)
	require.False(t, found)
	require.Equal(t, 2, replicas.readCount)
}
