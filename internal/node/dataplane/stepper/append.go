package stepper

import (
	"errors"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// maxErrorBytes bounds the logged text of a handler's error.
	maxErrorBytes = 2 << 10
	// A task without replay announces a release at once after inputs of a disk's capacity divided by unannouncedDiskDivisor.
	// An idle upstream task does not request it, and would retain those inputs indefinitely.
	unannouncedDiskDivisor = 128
	// The dead letter of a timer has timerPayloadPrefix and the timer's name as its payload.
	timerPayloadPrefix = "furrow.timer:"
)

// unloggedBatch is an outcome whose steps wait for their disk space.
type unloggedBatch struct {
	Outcome
	size admission.Batch
}

func (m *Machine) appendWhenAdmitted(outcome Outcome) {
	if len(outcome.Completed) == 0 {
		m.appendOutcome(outcome)
		return
	}
	first, snapshotBytes := outcome.Completed[0], 0
	if outcome.Snapshot != nil {
		snapshotBytes = outcome.Snapshot.CountFirstBytes()
	}
	size := admission.Batch{StartsWithTimer: first.Logged.GetTimer() != nil, IsStateful: m.needsReplay()}
	size.CanRequeue = !size.StartsWithTimer && first.control == nil && outcome.Err == nil && first.Logged.Input != nil
	for _, pending := range outcome.Completed {
		size.AddStep(int64(stepcodec.GetMessageSize(pending.Message)), int64(pending.Logged.SizeVT())+keyedstate.MeasureWrites(pending.Writes), int64(snapshotBytes))
		snapshotBytes = 0
	}
	m.unlogged = &unloggedBatch{Outcome: outcome, size: size}
	m.Throttle.StartBatch(&m.unlogged.size)
	m.AdvanceBatch()
}

// AdvanceBatch appends the steps that wait for disk space once they fit, or discards them.
func (m *Machine) AdvanceBatch() {
	batch := m.unlogged
	if batch == nil {
		return
	}
	switch m.Throttle.Decide(&batch.size, m.hasKeyedTimer) {
	case admission.Append:
		m.unlogged = nil
		m.appendOutcome(batch.Outcome)
		m.Env.ScheduleAdvance()
	case admission.Requeue:
		m.unlogged = nil
		m.inputs.requeueMessages(batch.Completed)
		m.Env.ScheduleAdvance()
	case admission.Discard:
		m.host.RestartInstance()
	case admission.Wait:
		if !m.needsReplay() && m.Throttle.IsBlocked() && m.admitCheckpoint(false) {
			m.appendCheckpoint(&steplogpb.Record{}, retention.Snapshot{})
		} else if batch.size.CanRequeue && m.mayCloseWindows() {
			m.Watermarks.advanceWhileBlocked()
		}
	}
}

func (m *Machine) appendOutcome(outcome Outcome) {
	m.Watermarks.observeSteps(outcome.Completed)
	switch {
	case outcome.Append != nil:
		outcome.Append()
	case outcome.Snapshot != nil && outcome.Snapshot.IsWhole():
		inputBytes := m.prepareBatch(outcome.Completed)
		record := m.appendCheckpoint(newCoveredRecord(outcome.Completed), *outcome.Snapshot)
		m.finishBatch(outcome.Completed, outcome.HandlerTime-outcome.ChecksumTime, inputBytes, record.EncodedBytes)
	case len(outcome.Completed) > 0:
		if m.appendBatch(outcome.Completed, outcome.HandlerTime-outcome.ChecksumTime); outcome.Snapshot != nil {
			m.appendCheckpoint(&steplogpb.Record{}, *outcome.Snapshot)
		}
	}
	m.trackLargeSteps(outcome.Completed)
	m.scheduleCallbacks(outcome)
	switch {
	case outcome.Failed != nil:
		m.appendFailure(outcome.Failed, outcome.Err)
	case errors.Is(outcome.Err, errRestart):
		m.host.RestartInstance()
	case outcome.Err != nil:
		m.host.HandleInstanceError("call the task", outcome.Err)
	}
}

func (m *Machine) prepareBatch(batch []*Step) (inputBytes int) {
	for _, pending := range batch {
		delete(m.isolatedMessages, pending.Message.ID)
		inputBytes += stepcodec.GetMessageSize(pending.Message)
		if step := pending.Logged; step.GetPublished() != nil && step.UnixNanoseconds == 0 { // No code has run, but the producer needs a time.
			step.UnixNanoseconds = m.Env.Clock.WallTime().UnixNano()
		}
	}
	return inputBytes
}

func (m *Machine) appendBatch(batch []*Step, handlerTime time.Duration) {
	inputBytes := m.prepareBatch(batch)
	loggedBytes := m.appendSteps(batch)
	if m.needsReplay() {
		m.backlog.Add(m.instance.Revision, len(batch), inputBytes, handlerTime)
		m.Retention.AddChunkCredit(max(inputBytes, loggedBytes))
	} else if m.Inbox.HasUpstream() {
		m.releaseInputs(inputBytes)
	}
	m.finishBatch(batch, handlerTime, inputBytes, loggedBytes)
}

func (m *Machine) finishBatch(batch []*Step, handlerTime time.Duration, inputBytes, loggedBytes int) {
	m.Throttle.FinishBatch()
	m.Retention.AddBatch(len(batch), inputBytes, loggedBytes)
	if batch[0].control == nil {
		m.sizer.addBatch(batch, handlerTime, loggedBytes, m.inputs.isInTimerRound)
		m.recordCommit(len(batch), inputBytes)
	}
	if slices.ContainsFunc(batch, func(pending *Step) bool { return pending.hasDeadLetter }) {
		m.OnDeadLetter()
	}
}

// appendSteps returns the size of the records of batch. Steps that share a state checksum share a record too, so that
// no failover leaves some of them without it.
func (m *Machine) appendSteps(batch []*Step) (loggedBytes int) {
	if len(batch) > 1 && batch[len(batch)-1].Logged.StateChecksum != 0 {
		steps := make([]*steplogpb.Step, len(batch))
		for index, pending := range batch {
			steps[index] = pending.Logged
		}
		return m.Appender.AppendBatch(steplog.NewBatchRecord(steps), m.inputs.markLogged).EncodedBytes
	}
	for _, pending := range batch {
		if pending.isMerged {
			continue
		}
		record, byteCount := m.Keyed.AppendRecord(&steplogpb.Record{Step: pending.Logged}, pending.Writes)
		m.inputs.markLogged(record)
		loggedBytes += byteCount
	}
	return loggedBytes
}

// releaseInputs lets the upstream logs be trimmed once the last batch, which needs no replay, has committed.
func (m *Machine) releaseInputs(inputBytes int) {
	consumed := m.Appender.State().CopyInputs()
	m.unannouncedBytes += int64(inputBytes)
	isUrgent := m.unannouncedBytes >= m.Log.MeasureDiskSpace().CapacityBytes/unannouncedDiskDivisor
	if isUrgent {
		m.unannouncedBytes = 0
	}
	m.Appender.AfterCommit(func() { m.Inbox.Release(consumed, isUrgent) })
}

func (m *Machine) appendDeadLetter(pending *Step) {
	message := pending.Message
	m.Env.Logger.Warn("dead letter", "task", m.Env.ID.String(), "message", message.ID)
	if message.Timer != "" {
		message.Payload = []byte(timerPayloadPrefix + message.Timer)
	}
	pending.Logged.IsExpired = false
	pending.addDeadLetter(message.Key, message.Payload)
	m.appendBatch([]*Step{pending}, 0)
	m.Env.ScheduleAdvance()
}

func (s *Step) addDeadLetter(key string, payload []byte) {
	routes := []*steplogpb.Route{{Edge: uint32(steplog.DeadLetterEdge)}}
	s.Logged.Outputs, s.hasDeadLetter = append(s.Logged.Outputs, &steplogpb.Output{Key: []byte(key), Payload: payload, Metadata: s.metadata, Routes: routes}), true
}

// appendFailure logs an attempt only when its handler has failed, so the loss of a node uses no attempt.
func (m *Machine) appendFailure(pending *Step, err error) {
	text := err.Error()
	failure := &steplogpb.Failure{
		MessageId:    pending.Message.ID,
		AttemptCount: pending.attemptCount + 1,
		Revision:     m.instance.Revision,
		IsKeyed:      m.instance.Traits.IsKeyed,
		IsStateless:  m.instance.Traits.IsStateless,
		Error:        strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "?"),
	}
	m.Appender.Append(&steplogpb.Record{Failure: failure})
	m.host.HandleMessageFailure(failure)
}

// appendCheckpoint starts a checkpoint. The snapshot follows the steps of content, if it has any, and commits with them.
func (m *Machine) appendCheckpoint(content *steplogpb.Record, taken retention.Snapshot) steplog.Record {
	record := m.Retention.StartCheckpoint(content, func(part steplog.Record) {
		if part.Step != nil {
			m.inputs.markLogged(part)
		}
	}, taken, m.instance.Revision)
	m.isInitialCheckpoint, m.backlog = m.backlog.LacksInitialState, replay.Backlog{}
	m.host.HandleCheckpoint()
	m.Env.ScheduleAdvance()
	return record
}
