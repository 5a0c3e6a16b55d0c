package proxy

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
)

// fragmentedLog holds the committed fragments of one record, from index 1 of epoch 1.
type fragmentedLog struct {
	Log
	entries []replog.Entry
}

func newFragmentedLog(record *steplogpb.Record) (log fragmentedLog) {
	chunks := slices.Collect(slices.Chunk(platform.Encode(record), readBytes))
	for ordinal, chunk := range chunks {
		fragment := &steplogpb.Fragment{Ordinal: uint32(ordinal), Data: chunk, IsLast: ordinal == len(chunks)-1}
		data := platform.Encode(&steplogpb.Entry{Content: &steplogpb.Entry_Fragment{Fragment: fragment}})
		log.entries = append(log.entries, replog.Entry{Index: uint64(ordinal) + 1, Epoch: 1, Data: data})
	}
	return log
}

func (l fragmentedLog) Epoch() uint64       { return 1 }
func (l fragmentedLog) FirstIndex() uint64  { return 1 }
func (l fragmentedLog) CommitIndex() uint64 { return uint64(len(l.entries)) }

func (l fragmentedLog) Read(index uint64, _ int, done func([]replog.Entry)) {
	done(l.entries[index-1 : index])
}

// measureFeedAllocation returns the bytes that the feeds of readerCount edges allocate to queue the same output of 1 MiB.
func measureFeedAllocation(t *testing.T, readerCount int) uint64 {
	output := &steplogpb.Output{Payload: make([]byte, 1<<20)}
	for index := range readerCount {
		edgeID := steplog.EdgeTo(ident.NewTaskID(1, 1+index, 0))
		output.Routes = append(output.Routes, &steplogpb.Route{Edge: uint32(edgeID), Sequence: 1})
	}
	log := newFragmentedLog(&steplogpb.Record{Step: &steplogpb.Step{Outputs: []*steplogpb.Output{output}}})
	outbox := &Outbox{log: log, isCommitted: true}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, route := range output.Routes {
		edge := &outgoingEdge{id: steplog.Edge(route.Edge), end: steplog.Position{Sequence: 1, Index: 1, Epoch: 1}}
		reader := newFeed(outbox, edge, steplog.Position{}, func() {})
		for range log.entries {
			reader.fillQueue(readBytes)
		}
		require.NoError(t, reader.err)
		require.Len(t, reader.queue, 1)
	}
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestReadingStagesShareTheMemoryOfALargeOutput(t *testing.T) {
	baselineBytes, allocatedBytes := measureFeedAllocation(t, 1), measureFeedAllocation(t, 16)
	t.Logf("allocated %d bytes for 1 reader and %d bytes for 16 readers", baselineBytes, allocatedBytes)
	knownbug.ExpectFailure(t, "HANG-4", allocatedBytes < 4*baselineBytes)
}
