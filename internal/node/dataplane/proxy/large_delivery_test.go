package proxy

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// memoryLog holds committed entries of epoch 1, from index 1.
type memoryLog struct {
	Log
	entries   []replog.Entry
	readCount int
}

func (*memoryLog) Epoch() uint64               { return 1 }
func (*memoryLog) FirstIndex() uint64          { return 1 }
func (l *memoryLog) LastIndex() uint64         { return uint64(len(l.entries)) }
func (l *memoryLog) CommitIndex() uint64       { return l.LastIndex() }
func (*memoryLog) HasCheckpointCapacity() bool { return true }
func (*memoryLog) ConfirmOwnership(func())     {}

func (l *memoryLog) Append(data []byte) uint64 {
	l.entries = append(l.entries, replog.Entry{Index: l.LastIndex() + 1, Epoch: 1, Data: data})
	return l.LastIndex()
}

func (l *memoryLog) Read(index uint64, _ int, done func([]replog.Entry)) {
	l.readCount++
	done(l.entries[index-1 : index])
}

// appendOutput returns a log with one step, and the environment of its owner.
func appendOutput(output *steplogpb.Output) (log *memoryLog, env platform.Env) {
	log, world := &memoryLog{}, sim.NewWorld(1)
	world.AddHost("n1", func(started platform.Env) {
		env = started
		steplog.LoadHistory(env.Clock, log, 0, nil, func(history *steplog.History, _ error) {
			steplog.NewAppender(env.Clock, log, history, nil).Append(&steplogpb.Record{Step: &steplogpb.Step{Outputs: []*steplogpb.Output{output}}})
		})
	}).Start()
	world.RunFor(time.Millisecond)
	return log, env
}

func TestReadersOfALargeOutputNeitherReadNorHoldItsPayload(t *testing.T) {
	const readerCount, payloadBytes = 16, 3 << 20
	output := &steplogpb.Output{Payload: make([]byte, payloadBytes)}
	for index := range readerCount {
		output.Routes = append(output.Routes, &steplogpb.Route{Edge: uint32(steplog.EdgeTo(ident.NewTaskID(1, 1+index, 0)))})
	}
	log, _ := appendOutput(output)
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
		require.Equal(t, payloadBytes, reader.queue[0].CountPayloadBytes())
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(payloadBytes))
	require.Equal(t, readerCount, log.readCount)
}
