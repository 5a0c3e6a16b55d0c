package steplog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// prefixFixture is the log of a source that receives one large payload.
type prefixFixture struct {
	*memoryLog
	appender *Appender
	payload  []byte
	header   *steplogpb.InputRange
}

func newPrefixFixture() *prefixFixture {
	f := &prefixFixture{memoryLog: &memoryLog{epoch: 1}, payload: drawPayload(rand.New(rand.NewPCG(1, 1)), 3<<20)}
	f.appender, f.header = newTestAppender(f.memoryLog, newHistory(0), func(Record) {}), &steplogpb.InputRange{Producer: "camera", Sequence: 1, PayloadBytes: 3 << 20}
	return f
}

func (f *prefixFixture) commitAll() {
	for index := uint64(0); index < f.LastIndex(); f.appender.Commit(index) {
		index = f.LastIndex()
	}
}

func (f *prefixFixture) logPrefix(byteCount int) {
	for len(f.appender.GetInputPrefix().Data) < byteCount {
		f.appender.ExtendInputPrefix(f.header, f.payload[:byteCount])
	}
	f.commitAll()
}

// logStep returns the size of the step's record.
func (f *prefixFixture) logStep(published *steplogpb.Published, outputs ...*steplogpb.Output) int {
	published.Producer = &steplogpb.Producer{Name: "camera", Sequence: 1}
	defer f.commitAll()
	step := &steplogpb.Step{NeedsReplay: true, Input: &steplogpb.Step_Published{Published: published}, Outputs: outputs}
	return f.appender.Append(&steplogpb.Record{Step: step}).EncodedBytes
}

func (f *prefixFixture) requireReplayedInput(t *testing.T, expected []byte) {
	history, err := f.loadHistory()
	require.NoError(t, err)
	require.Len(t, history.Steps, 1)
	require.True(t, bytes.Equal(expected, history.Steps[0].Step.GetPublished().Payload))
	require.Nil(t, history.prefix.Header)
}

func TestNextOwnerContinuesTheInputPrefix(t *testing.T) {
	f := newPrefixFixture()
	f.logPrefix(1_000_001)
	history, err := f.loadHistory()
	require.NoError(t, err)
	f.epoch++
	f.appender = newTestAppender(f.memoryLog, history, func(Record) {})
	require.True(t, bytes.Equal(f.payload[:1_000_001], f.appender.GetInputPrefix().Data))
	f.header = f.appender.GetInputPrefix().Header
	f.logPrefix(2 << 20)
	require.Less(t, f.logStep(&steplogpb.Published{Payload: f.payload}), 1<<20+100)
	f.requireReplayedInput(t, f.payload)
}

func TestCheckpointEndsTheInputPrefix(t *testing.T) {
	f := newPrefixFixture()
	f.logPrefix(1 << 20)
	f.appender.Append(&steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{}})
	f.logStep(&steplogpb.Published{Payload: f.payload})
	f.requireReplayedInput(t, f.payload)
}

func TestInputPrefixOfAnotherPayloadIsIgnored(t *testing.T) {
	f := newPrefixFixture()
	f.logPrefix(1 << 20)
	f.logStep(&steplogpb.Published{Payload: f.payload[1:]})
	f.requireReplayedInput(t, f.payload[1:])
}

func TestLargeInputThatIsAnOutputIsReplayed(t *testing.T) {
	f := newPrefixFixture()
	f.logPrefix(1 << 20)
	f.logStep(&steplogpb.Published{PayloadOutput: 1}, &steplogpb.Output{Payload: f.payload})
	f.requireReplayedInput(t, f.payload)
}

func TestSkippedDeadLetterIsNotCopiedToTheState(t *testing.T) {
	f := newPrefixFixture()
	f.logStep(&steplogpb.Published{}, &steplogpb.Output{Payload: f.payload, Routes: []*steplogpb.Route{{Edge: uint32(DeadLetterEdge)}}})
	history, err := f.loadHistory()
	require.NoError(t, err)
	require.Empty(t, history.State.ListDeadLetters())
}
