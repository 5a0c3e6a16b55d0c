package steplog

import (
	"fmt"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// minBatchFragmentBytes is small, because a batch frees the send window only as its entries commit.
const minBatchFragmentBytes = 30 << 10

// NewBatchRecord returns one record for steps, and moves their outputs to it. All need replay, unless it gets a checkpoint.
func NewBatchRecord(steps []*steplogpb.Step) *steplogpb.Record {
	record := &steplogpb.Record{Step: &steplogpb.Step{}}
	for _, step := range steps {
		record.BatchedSteps = append(record.BatchedSteps, &steplogpb.BatchedStep{Step: step, OutputCount: uint32(len(step.Outputs))})
		record.Step.Outputs, step.Outputs = append(record.Step.Outputs, step.Outputs...), nil
	}
	return record
}

// applyBatch is apply for a record that may be a batch.
func (s *State) applyBatch(record Record) {
	for _, part := range record.splitBatch() {
		s.apply(part)
	}
}

// selectFragmentBytes returns the size above which r is fragmented. A batch stays within maxReadFragments if it can.
func (r Record) selectFragmentBytes() int {
	if len(r.BatchedSteps) == 0 {
		return fragmentBytes
	}
	return min(max(minBatchFragmentBytes, r.EncodedBytes/(maxReadFragments/2)), fragmentBytes)
}

// checkBatch verifies that the batched steps of a decoded record match its outputs.
func (r Record) checkBatch() error {
	var outputCount uint64
	for _, batched := range r.BatchedSteps {
		if batched.Step == nil {
			return newFormatError(r.Index, "its batch has an empty step")
		}
		outputCount += uint64(batched.OutputCount)
	}
	if storedCount := uint64(len(r.GetStep().GetOutputs())); len(r.BatchedSteps) > 0 && outputCount != storedCount {
		return newFormatError(r.Index, fmt.Sprintf("its batch has %d outputs, expected %d", storedCount, outputCount))
	}
	return nil
}

// splitBatch returns each step of a batch as a record with the location of r, or r itself if it is no batch. It gives the
// steps their outputs, so r must not be encoded again before removeBatchedOutputs.
func (r Record) splitBatch() []Record {
	if len(r.BatchedSteps) == 0 {
		return []Record{r}
	}
	parts, outputs := make([]Record, len(r.BatchedSteps)), r.GetStep().GetOutputs()
	for index, batched := range r.BatchedSteps {
		batched.Step.Outputs, outputs = outputs[:batched.OutputCount], outputs[batched.OutputCount:]
		// The steps share an index, so only a nanosecond between them keeps the order of their timers.
		parts[index] = Record{Record: &steplogpb.Record{Step: batched.Step, ElapsedNanoseconds: 1}, Index: r.Index, LastIndex: r.LastIndex, Epoch: r.Epoch, stored: r.stored}
	}
	parts[0].ElapsedNanoseconds = max(0, r.ElapsedNanoseconds-int64(len(parts)-1))
	parts[0].ClockMs = r.ClockMs
	return parts
}

func (r Record) removeBatchedOutputs() {
	for _, batched := range r.BatchedSteps {
		batched.Step.Outputs = nil
	}
}
