package keyedstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func TestStagedWritesTakeEffectOnlyWithTheirStep(t *testing.T) {
	records := AttachWrites(&steplogpb.Record{Step: &steplogpb.Step{}}, []*steplogpb.KeyedWrite{
		{Name: []byte("a")}, {Name: []byte("b"), Value: make([]byte, RecordBytes)},
	})
	require.Len(t, records, 2)

	disk := newTestDisk()
	complete, interrupted := disk.NewDirectory(), disk.NewDirectory()
	complete.ApplyRecord(steplog.Record{Record: records[0], Index: 1, Epoch: 1})
	require.Empty(t, complete.ListNames(""))
	complete.ApplyRecord(steplog.Record{Record: records[1], Index: 2, Epoch: 1})
	require.Equal(t, []string{"a", "b"}, complete.ListNames(""))

	interrupted.ApplyRecord(steplog.Record{Record: records[0], Index: 1, Epoch: 1})
	interrupted.ApplyRecord(steplog.Record{Record: &steplogpb.Record{Step: &steplogpb.Step{}}, Index: 2, Epoch: 2})
	require.Empty(t, interrupted.ListNames(""), "the writes of a lost step")
}

func TestSmallWritesAreDividedAmongRecords(t *testing.T) {
	records := AttachWrites(&steplogpb.Record{}, slices.Repeat([]*steplogpb.KeyedWrite{{}}, 2*maxRecordWrites+1))
	require.Len(t, records, 3)
	for _, record := range records {
		require.LessOrEqual(t, len(record.KeyedWrites), maxRecordWrites)
	}
}
