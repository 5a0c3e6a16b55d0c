package stepper

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// No other log holds a published input, so a stateful source logs it for its replay. If the state is smaller than the
// inputs of a batch, the batch instead commits with its final snapshot, and is never replayed.

const (
	// maxFinalSnapshotBytes bounds a snapshot that replaces inputs. It is half of the least large payload.
	maxFinalSnapshotBytes = steplog.LargePayloadBytes / 2
	// Smaller inputs must exceed the last checkpoint by this factor, because a snapshot also costs CPU time.
	minInputPercent = 150
	// Their snapshot may take as long as their batch, plus baseSnapshotTime, plus what a radio needs to replicate them.
	baseSnapshotTime       = time.Millisecond
	replicationTimePerByte = time.Microsecond
)

// needsFinalSnapshot reports whether a snapshot is cheaper than the inputs that outcome would log. A hot standby needs them.
func (m *Machine) needsFinalSnapshot(outcome Outcome) bool {
	if !m.needsReplay() || outcome.Err != nil || outcome.Snapshot != nil || outcome.Append != nil || m.Retention.HasUnsentChunks() {
		return false
	}
	var inputBytes int64
	for _, pending := range outcome.Completed {
		published := pending.Logged.GetPublished()
		if published == nil {
			return false
		}
		inputBytes += int64(len(published.Payload))
	}
	checkpointBytes, state := m.Retention.GetCheckpointBytes(), m.Env.Control.State()
	if len(outcome.Completed) == 1 && inputBytes > steplog.LargePayloadBytes {
		return !retention.NeedsHotStandby(checkpointBytes)
	}
	if checkpointBytes == 0 || checkpointBytes > retention.ChunkBytes || 100*inputBytes < minInputPercent*checkpointBytes ||
		m.snapshotTime > outcome.HandlerTime+baseSnapshotTime+time.Duration(inputBytes)*replicationTimePerByte {
		return false
	}
	record, found := state.Task(m.Env.ID)
	return state.HasProtocol4() && found && !record.GetRecovery().NeedsHotStandby && !m.Env.GetStage().Standby &&
		m.Appender.GetInputPrefix().Header == nil // A checkpoint would end it.
}

// appendWithFinalSnapshot appends the steps of outcome with a snapshot, and without their inputs unless that has grown large.
func (m *Machine) appendWithFinalSnapshot(outcome Outcome) {
	m.takeSnapshot(maxFinalSnapshotBytes, func(taken retention.Snapshot, err error) {
		if outcome.Err = err; err == nil {
			outcome.Snapshot = &taken
		}
		if err == nil && taken.IsWhole() {
			for _, pending := range outcome.Completed {
				removeDeterminants(pending.Logged)
			}
		}
		m.appendWhenAdmitted(outcome)
	})
}

// removeDeterminants reverses encodeDeterminants for a step with a published input.
func removeDeterminants(step *steplogpb.Step) {
	step.NeedsReplay, step.Revision, step.Seed, step.CodeChecksum, step.TokenOffset, step.RecordedValues = false, 0, 0, 0, 0, nil
	step.SnapshotCount, step.EffectsChecksum, step.StateChecksum, step.RuntimeChecksum = 0, 0, 0, 0
	published := step.GetPublished()
	published.Key, published.Payload, published.Metadata, published.PayloadOutput = nil, nil, nil, 0
}

// newCoveredRecord returns the record for a batch that commits with its snapshot. A step that has only outputs becomes a part of
// its producer's next one.
func newCoveredRecord(batch []*Step) *steplogpb.Record {
	var steps []*steplogpb.Step
	var outputs []*steplogpb.Output
	var mergedCount uint32
	for index, pending := range batch {
		step := pending.Logged
		outputs, step.Outputs = append(outputs, step.Outputs...), nil
		bareStep := steplogpb.Step{Input: step.Input, UnixNanoseconds: step.UnixNanoseconds}
		if index+1 < len(batch) && canMerge(pending, batch[index+1]) && step.SizeVT() == bareStep.SizeVT() {
			mergedCount++
			continue
		}
		step.Outputs, step.MergedInputCount = outputs, mergedCount
		steps, outputs, mergedCount = append(steps, step), nil, 0
	}
	if len(steps) == 1 {
		return &steplogpb.Record{Step: steps[0]}
	}
	return steplog.NewBatchRecord(steps)
}
