package steplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func newUpstreamStep(sequence uint64) *steplogpb.Step {
	return &steplogpb.Step{
		Input:   &steplogpb.Step_Upstream{Upstream: &steplogpb.Input{Task: 1, Position: Position{Sequence: sequence}.Encode()}},
		Outputs: []*steplogpb.Output{{Routes: []*steplogpb.Route{{Edge: uint32(ResultEdge)}}}}, StateChecksum: 1,
	}
}

func newPublishedStep(sequence uint64) *steplogpb.Step {
	return &steplogpb.Step{Input: &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: &steplogpb.Producer{Name: "p", Sequence: sequence}}}}
}

func newCursorRecord(sequence uint64) *steplogpb.Record {
	return &steplogpb.Record{Cursor: &steplogpb.Cursor{Consumer: "c", Position: Position{Sequence: sequence}.Encode()}}
}

func TestRecordThatViolatesAnInvariantNeverReachesTheLog(t *testing.T) {
	t.Parallel()
	for name, invalid := range map[string]*steplogpb.Record{
		"repeated input":           {Step: newUpstreamStep(1)},
		"skipped input":            {Step: newUpstreamStep(3)},
		"repeated input in batch":  NewBatchRecord([]*steplogpb.Step{newUpstreamStep(2), newUpstreamStep(2)}),
		"batch without a checksum": NewBatchRecord([]*steplogpb.Step{newUpstreamStep(2), newPublishedStep(2)}),
		"repeated message":         {Step: newPublishedStep(1)},
		"timer that is not set":    {Step: &steplogpb.Step{Input: &steplogpb.Step_Timer{Timer: &steplogpb.Timer{Name: "t"}}}},
		"earlier layout":           {Step: &steplogpb.Step{LayoutVersion: 3}},
		"cursor that moves back":   newCursorRecord(0),
		"cursor beyond the end":    newCursorRecord(2),
		"chunk of no checkpoint":   {SnapshotChunk: &steplogpb.SnapshotChunk{CheckpointIndex: 1, Data: []byte{1}}},
		"step and half a snapshot": {Step: newUpstreamStep(2), Checkpoint: &steplogpb.Checkpoint{SnapshotBytes: 2, Data: []byte{1}}},
		"two kinds of changes":     {Step: newUpstreamStep(2), ForgottenProducer: "p"},
	} {
		log := &memoryLog{}
		appender := newTestAppender(log, newHistory(0), func(Record) {})
		for _, valid := range []*steplogpb.Record{{Step: newUpstreamStep(1)}, {Step: newPublishedStep(1)}, {Step: &steplogpb.Step{LayoutVersion: 4}}, newCursorRecord(1)} {
			appender.Append(valid)
		}
		require.Panics(t, func() { appender.Append(invalid) }, name)
		require.Len(t, log.entries, 4, name)
	}
}
