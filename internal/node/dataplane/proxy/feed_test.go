package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// singleEntryLog has trimmed everything before entry.
type singleEntryLog struct {
	Log
	entry replog.Entry
}

func (l singleEntryLog) Epoch() uint64       { return l.entry.Epoch }
func (l singleEntryLog) FirstIndex() uint64  { return l.entry.Index }
func (l singleEntryLog) CommitIndex() uint64 { return l.entry.Index }

func (l singleEntryLog) Read(_ uint64, _ int, done func([]replog.Entry)) {
	done([]replog.Entry{l.entry})
}

func TestTrimmedPositionFromADiscardedLogIsRefused(t *testing.T) {
	step := &steplogpb.Step{}
	for _, sequence := range []uint64{5, 6} {
		step.Outputs = append(step.Outputs, &steplogpb.Output{Routes: []*steplogpb.Route{{Sequence: sequence}}})
	}
	data := platform.Encode(&steplogpb.Entry{Content: &steplogpb.Entry_Record{Record: &steplogpb.Record{Step: step}}})
	readAfter := func(sequence uint64) *feed {
		outbox := &Outbox{log: singleEntryLog{entry: replog.Entry{Index: 100, Epoch: 2, Data: data}}, isCommitted: true}
		edge := &outgoingEdge{end: steplog.Position{Sequence: 6, Index: 100, Epoch: 2}}
		created := newFeed(outbox, edge, steplog.Position{Sequence: sequence, Index: 10, Epoch: 1}, func() {})
		created.fillQueue(readBytes)
		return created
	}
	require.Len(t, readAfter(4).queue, 2)
	require.Equal(t, errcode.DataUnavailable, errcode.Of(readAfter(5).err))
}
