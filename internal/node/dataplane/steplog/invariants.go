package steplog

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// These checks precede the first entry of a record. A violation is a defect of this node, and ends its process: the record
// would lose or repeat a message for good, whereas another owner can continue from the log without it.

func panicAt(index uint64, format string, arguments ...any) {
	panic(fmt.Sprintf("append log entry %d: ", index) + fmt.Sprintf(format, arguments...))
}

// assertRecord checks what does not depend on the steps of content.
func (a *Appender) assertRecord(content *steplogpb.Record) {
	index, changeCount := a.GetNextIndex(), 0
	for _, isSet := range [...]bool{
		content.Step != nil || content.Checkpoint != nil, content.SnapshotChunk != nil, content.Cursor != nil, content.Failure != nil,
		content.InputRange != nil, content.ForgottenProducer != "", len(content.DeletedProducers) > 0,
	} {
		if isSet {
			changeCount++
		}
	}
	switch chunk, batch := content.SnapshotChunk, content.BatchedSteps; {
	case changeCount > 1:
		panicAt(index, "the record has %d kinds of changes, expected at most 1", changeCount)
	case content.Checkpoint != nil && content.Step != nil && uint64(len(content.Checkpoint.Data)) != content.Checkpoint.SnapshotBytes:
		panicAt(index, "a checkpoint may share a record with steps only if that has its whole snapshot")
	case chunk != nil && (chunk.CheckpointIndex != a.openCheckpointIndex || uint64(len(chunk.Data)) > a.missingSnapshotBytes):
		panicAt(index, "the chunk has %d bytes for checkpoint %d, expected at most %d for checkpoint %d",
			len(chunk.Data), chunk.CheckpointIndex, a.missingSnapshotBytes, a.openCheckpointIndex)
	case len(batch) > 0 && content.Checkpoint == nil && batch[len(batch)-1].Step.StateChecksum == 0:
		panicAt(index, "the last of %d batched steps has no state checksum", len(batch))
	case content.Cursor != nil && !content.Cursor.IsDeleted:
		edge, sequence := Edge(content.Cursor.Edge), content.Cursor.Position.GetSequence()
		if previous, _ := a.state.Cursor(edge, content.Cursor.Consumer); sequence < previous.Sequence || sequence > a.state.Output(edge).Sequence {
			panicAt(index, "consumer %q is at sequence %d of the %s, expected %d to %d", content.Cursor.Consumer, sequence, edge, previous.Sequence, a.state.Output(edge).Sequence)
		}
	}
}

// assertStep checks that the step of record, if it has one, consumes the next input of its source.
func (s *State) assertStep(record Record) {
	if version := record.Step.GetLayoutVersion(); version != 0 && version <= s.layoutVersion {
		panicAt(record.Index, "the layout version is %d, expected more than %d", version, s.layoutVersion)
	}
	switch input := record.Step.GetInput().(type) {
	case *steplogpb.Step_Upstream:
		upstream := ident.TaskID(input.Upstream.Task)
		if sequence, expected := input.Upstream.Position.GetSequence(), s.inputs[upstream].Sequence+1; sequence != expected {
			panicAt(record.Index, "the input from task %s has sequence %d, expected %d", upstream, sequence, expected)
		}
	case *steplogpb.Step_Published:
		// A finished producer can be evicted while its next message is queued.
		producer, inputCount := input.Published.Producer, 1+uint64(record.Step.MergedInputCount)
		if last := s.Producer(producer.GetName()); last != nil && !producer.IsDeleted && producer.Sequence != last.Sequence+inputCount {
			panicAt(record.Index, "the message of producer %q has sequence %d, expected %d", producer.Name, producer.Sequence, last.Sequence+inputCount)
		}
	case *steplogpb.Step_Timer:
		if name := input.Timer.Name; name != task.StartTimer && !s.HasTimer(name) {
			panicAt(record.Index, "timer %q is not pending", name)
		}
	}
}
