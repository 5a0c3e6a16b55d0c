package steplog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// memoryLog implements Log and Reader.
type memoryLog struct {
	entries []replog.Entry
	epoch   uint64
}

// newTestAppender returns an Appender whose clock stands still.
func newTestAppender(log *memoryLog, history *History, onCommit func(Record)) *Appender {
	host := sim.NewWorld(1).AddHost("n1", func(platform.Env) {})
	host.Start()
	return NewAppender(host.Env().Clock, log, history, onCommit)
}

func (l *memoryLog) Epoch() uint64              { return l.epoch }
func (*memoryLog) HasCheckpointCapacity() bool  { return true }
func (*memoryLog) ConfirmOwnership(done func()) { done() }
func (l *memoryLog) LastIndex() uint64          { return uint64(len(l.entries)) }

func (l *memoryLog) Append(data []byte) uint64 {
	l.entries = append(l.entries, replog.Entry{Index: l.LastIndex() + 1, Epoch: l.epoch, Data: data})
	return l.LastIndex()
}

func (l *memoryLog) Read(from uint64, _ int, done func([]replog.Entry)) {
	done(l.entries[from-1 : min(from+2, l.LastIndex())])
}

func (l *memoryLog) loadHistory() (history *History, err error) {
	world := sim.NewWorld(1)
	world.AddHost("n1", func(env platform.Env) {
		LoadHistory(env.Clock, l, l.LastIndex(), nil, func(loaded *History, loadError error) { history, err = loaded, loadError })
	}).Start()
	world.RunFor(time.Second)
	return history, err
}

// expectation is what recovery must yield from a log whose last complete record ends at lastIndex.
type expectation struct {
	lastIndex   uint64
	state       []byte
	snapshot    []byte
	stepIndexes []uint64
}

// logModel writes random records, and fails over at random entries.
type logModel struct {
	log          memoryLog
	appender     *Appender
	expectations []expectation

	openIndex            uint64
	openSnapshot, unsent []byte
	openStepIndexes      []uint64
}

func (m *logModel) append(content *steplogpb.Record) {
	m.numberMessages(content)
	record := m.appender.Append(content)
	m.appender.Commit(m.log.LastIndex())
	next := m.expectations[len(m.expectations)-1]
	next.lastIndex, next.state = record.LastIndex, platform.Encode(m.appender.State().encode())
	switch {
	case content.Checkpoint != nil:
		m.openIndex, m.openStepIndexes = record.Index, nil
	case content.Step.GetNeedsReplay() || len(content.BatchedSteps) > 0:
		indexes := slices.Repeat([]uint64{record.Index}, max(1, len(content.BatchedSteps)))
		next.stepIndexes, m.openStepIndexes = slices.Concat(next.stepIndexes, indexes), append(m.openStepIndexes, indexes...)
	}
	if (content.Checkpoint != nil || content.SnapshotChunk != nil) && len(m.unsent) == 0 {
		next.snapshot, next.stepIndexes = m.openSnapshot, m.openStepIndexes
	}
	m.expectations = append(m.expectations, next)
}

// numberMessages gives each step of content the next sequence number of its producer.
func (m *logModel) numberMessages(content *steplogpb.Record) {
	steps, counts := []*steplogpb.Step{content.Step}, map[string]uint64{}
	for _, batched := range content.BatchedSteps {
		steps = append(steps, batched.Step)
	}
	for _, step := range steps {
		if producer := step.GetPublished().GetProducer(); producer != nil {
			counts[producer.Name]++
			producer.Sequence = m.appender.State().Producer(producer.Name).GetSequence() + counts[producer.Name]
		}
	}
}

func drawValue(t *rapid.T) []byte {
	size := rapid.SampledFrom([]int{1, 10, 10, 10, fragmentBytes - 40, 2*fragmentBytes + 1}).Draw(t, "size")
	return bytes.Repeat([]byte{rapid.Byte().Draw(t, "content")}, size)
}

func drawStep(t *rapid.T) *steplogpb.Step {
	name := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
	producer := &steplogpb.Producer{Name: name, Hash: rapid.Uint64().Draw(t, "hash")}
	return &steplogpb.Step{
		Input:        &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: producer, PayloadOutput: 1}},
		Outputs:      []*steplogpb.Output{{Payload: drawValue(t), Routes: []*steplogpb.Route{{Edge: rapid.Uint32Max(3).Draw(t, "edge")}}}},
		TimerChanges: []*steplogpb.TimerChange{{Name: name, IsCanceled: rapid.Bool().Draw(t, "isCanceled")}},
		NeedsReplay:  rapid.Bool().Draw(t, "needsReplay"),
	}
}

func (m *logModel) AppendStep(t *rapid.T) { m.append(&steplogpb.Record{Step: drawStep(t)}) }

func (m *logModel) AppendBatch(t *rapid.T) {
	steps := rapid.SliceOfN(rapid.Custom(drawStep), 2, 3).Draw(t, "steps")
	for _, step := range steps {
		step.NeedsReplay, step.StateChecksum = true, 1
	}
	m.append(NewBatchRecord(steps))
}

func (m *logModel) AppendCursor(t *rapid.T) {
	edge := rapid.SampledFrom([]Edge{ResultEdge, DeadLetterEdge}).Draw(t, "edge")
	m.append(&steplogpb.Record{Cursor: &steplogpb.Cursor{Edge: uint32(edge), Consumer: "c", Position: m.appender.State().Output(edge).Encode()}})
}

func (m *logModel) AppendFailure(t *rapid.T) {
	m.append(&steplogpb.Record{Failure: &steplogpb.Failure{MessageId: "m", AttemptCount: rapid.Uint32().Draw(t, "attemptCount")}})
}

func (m *logModel) ForgetProducer(*rapid.T) { m.append(&steplogpb.Record{ForgottenProducer: "a"}) }

func (m *logModel) ContinueCheckpoint(t *rapid.T) {
	if len(m.unsent) > 0 {
		chunk := &steplogpb.SnapshotChunk{CheckpointIndex: m.openIndex, Data: m.unsent}
		m.unsent = nil
		m.append(&steplogpb.Record{SnapshotChunk: chunk})
		return
	}
	m.openSnapshot = drawValue(t)
	record := &steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{HasSnapshot: true, SnapshotBytes: uint64(len(m.openSnapshot))}}
	if rapid.Bool().Draw(t, "hasStep") {
		record.Step, record.Checkpoint.Data = drawStep(t), m.openSnapshot
	} else if steps := rapid.SliceOfN(rapid.Custom(drawStep), 0, 2).Draw(t, "steps"); len(steps) > 0 {
		batch := NewBatchRecord(steps)
		record.Step, record.BatchedSteps, record.Checkpoint.Data = batch.Step, batch.BatchedSteps, m.openSnapshot
	} else {
		record.Checkpoint.Data, m.unsent = m.openSnapshot[:1], m.openSnapshot[1:]
	}
	m.append(record)
}

func (m *logModel) FailOver(t *rapid.T) {
	m.log.entries = m.log.entries[:len(m.log.entries)-rapid.IntRange(0, min(3, len(m.log.entries))).Draw(t, "lostCount")]
	for m.expectations[len(m.expectations)-1].lastIndex > m.log.LastIndex() {
		m.expectations = m.expectations[:len(m.expectations)-1]
	}
	expected := m.expectations[len(m.expectations)-1]

	history, err := m.log.loadHistory()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected.state, platform.Encode(history.State.encode())), "state")
	snapshot := bytes.Clone(history.FirstChunk)
	for reader := history.NewSnapshotReader(); uint64(len(snapshot)) < history.SnapshotBytes; {
		reader.ReadChunks(func(chunks [][]byte, err error) {
			require.NoError(t, err)
			snapshot = append(snapshot, bytes.Join(chunks, nil)...)
		})
	}
	require.True(t, bytes.Equal(expected.snapshot, snapshot), "snapshot")
	require.Len(t, history.Steps, len(expected.stepIndexes))
	for index, step := range history.Steps {
		require.Equal(t, expected.stepIndexes[index], step.Index)
		require.NotEmpty(t, step.Step.GetPublished().Payload)
	}
	m.log.epoch++
	m.appender, m.unsent = newTestAppender(&m.log, history, func(Record) {}), nil
}

func (m *logModel) Check(t *rapid.T) {
	for _, entry := range m.log.entries {
		require.LessOrEqual(t, len(entry.Data), replog.MaxEntryBytes)
	}
}

func TestRecoveryIgnoresIncompleteRecordsAndCheckpoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &logModel{log: memoryLog{epoch: 1}, expectations: []expectation{{}}}
		model.appender = newTestAppender(&model.log, newHistory(0), func(Record) {})
		t.Repeat(rapid.StateMachineActions(model))
	})
}

func TestAppenderReportsCommitsInOrder(t *testing.T) {
	var events []string
	appender := newTestAppender(&memoryLog{}, newHistory(0), func(record Record) { events = append(events, record.ForgottenProducer) })
	appender.AfterCommit(func() { events = append(events, "failover") })
	appender.Append(&steplogpb.Record{ForgottenProducer: "first"})
	appender.AfterCommit(func() { events = append(events, "after first") })
	appender.Append(&steplogpb.Record{ForgottenProducer: "second"})
	require.Empty(t, events)
	appender.Commit(1)
	require.Equal(t, []string{"failover", "first", "after first"}, events)
}

func TestForgottenProducersAreEvictedOldestFirst(t *testing.T) {
	appender := newTestAppender(&memoryLog{}, newHistory(0), func(Record) {})
	formatName := func(number int) string { return string(rune('a' + number)) }
	for number := range maxForgottenProducers + 1 {
		published := &steplogpb.Published{Producer: &steplogpb.Producer{Name: formatName(number), Sequence: 1}}
		appender.Append(&steplogpb.Record{Step: &steplogpb.Step{Input: &steplogpb.Step_Published{Published: published}}})
		appender.Append(&steplogpb.Record{ForgottenProducer: formatName(number)})
	}
	require.Nil(t, appender.State().Producer(formatName(0)))
	require.EqualValues(t, 1, appender.State().Producer(formatName(1)).Sequence)
}

// FuzzLoadHistory decodes three arbitrary entries. Whatever it accepts must survive a checkpoint unchanged.
func FuzzLoadHistory(f *testing.F) {
	seed := &memoryLog{epoch: 1}
	appender := newTestAppender(seed, newHistory(0), func(Record) {})
	appender.Append(&steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{HasSnapshot: true, SnapshotBytes: 2, Data: []byte("a")}})
	appender.Append(&steplogpb.Record{Step: &steplogpb.Step{
		Input:       &steplogpb.Step_Upstream{Upstream: &steplogpb.Input{Task: 1, Position: Position{1, 1, 1}.Encode()}},
		Outputs:     []*steplogpb.Output{{Key: []byte("k"), Routes: []*steplogpb.Route{{Edge: 1}}}},
		NeedsReplay: true,
	}})
	appender.Append(&steplogpb.Record{SnapshotChunk: &steplogpb.SnapshotChunk{CheckpointIndex: 1, Data: []byte("b")}})
	f.Add(seed.entries[0].Data, seed.entries[1].Data, seed.entries[2].Data)
	fragment := platform.Encode(&steplogpb.Entry{Content: &steplogpb.Entry_Fragment{Fragment: &steplogpb.Fragment{IsLast: true}}})
	f.Add(fragment, fragment, seed.entries[2].Data)

	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		log := &memoryLog{epoch: 1}
		for _, data := range [][]byte{first, second, third} {
			log.Append(data)
		}
		history, err := log.loadHistory()
		if err != nil {
			return
		}
		expected := platform.Encode(history.State.encode())
		newTestAppender(log, history, func(Record) {}).Append(&steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{}})
		history, err = log.loadHistory()
		require.NoError(t, err)
		require.Equal(t, expected, platform.Encode(history.State.encode()))
	})
}
