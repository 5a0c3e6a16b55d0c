package steplog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// State is everything that the runtime knows about a task, apart from the task's own snapshot. It is a function of
// the records in the log. Callers must not modify the values that it returns.
type State struct {
	inputs    InputPositions
	outputs   map[Edge]Position
	producers producerTable
	timers    timerTable
	cursors   map[cursorKey]Cursor
	// acknowledged is, for each client edge, the highest position that all its consumers have ever reached together.
	acknowledged  map[Edge]Position
	failures      map[string]*steplogpb.Failure
	deadLetters   deadLetterCopies
	watermarks    watermarkTable
	layoutReaders *steplogpb.LayoutReaders
	// generationStarts holds the first message of each client edge after each forced recovery.
	generationStarts []*steplogpb.EdgePosition
	// deletedConsumers holds the hashes of their edges and names. See MayHaveDeletedCursor.
	deletedConsumers []uint32

	hasStarted              bool
	inputCount, outputCount uint64
	keyedStartIndex         uint64
	expiredCount            uint64
	clockMilliseconds       uint64

	tokenIncrement, tokenIndex uint64
	stableBallot               uint64

	layoutVersion, reportedVersion uint64
	minRevision                    uint64
	importPhase                    steplogpb.ImportPhase
	codeKind                       steplogpb.CodeKind
	// endVersions holds the version of the last end marker of each upstream task that has sent one.
	endVersions map[ident.TaskID]uint64
}

// CopyInputs returns the position of the last consumed message of each upstream task.
func (s *State) CopyInputs() InputPositions { return maps.Clone(s.inputs) }

// CopyOutputs returns the position of the last message of each edge that has one.
func (s *State) CopyOutputs() map[Edge]Position { return maps.Clone(s.outputs) }

// Output returns the position of the last message of edge.
func (s *State) Output(edge Edge) Position { return s.outputs[edge] }

// ListTimers returns the pending timers, sorted by name.
func (s *State) ListTimers() []*steplogpb.Timer { return s.timers.listTimers() }

// HasTimers reports whether a timer is pending.
func (s *State) HasTimers() bool { return len(s.timers.byName) > 0 }

// CountTimers returns the number of pending timers.
func (s *State) CountTimers() int { return len(s.timers.byName) }

// HasUnexpiredTimers reports whether logging elapsed time may bring a pending timer closer to its expiry.
func (s *State) HasUnexpiredTimers() bool { return s.timers.hasUnexpired() }

// ListFailures returns the messages that the code of revision has failed to handle, sorted by id.
func (s *State) ListFailures(revision uint64) []*steplogpb.Failure {
	if len(s.failures) == 0 {
		return nil
	}
	return slices.DeleteFunc(platform.ListSortedValues(s.failures), func(f *steplogpb.Failure) bool { return f.Revision != revision })
}

// CountAttempts returns how often the code of revision has failed to handle a message.
func (s *State) CountAttempts(messageID string, revision uint64) uint32 {
	if failure := s.failures[messageID]; failure.GetRevision() == revision {
		return failure.GetAttemptCount()
	}
	return 0
}

// HasStarted reports whether the task has run a step.
func (s *State) HasStarted() bool { return s.hasStarted }

// InputCount returns the number of messages that the task has consumed, without timers.
func (s *State) InputCount() uint64 { return s.inputCount }

// OutputCount returns the number of messages that the task has emitted.
func (s *State) OutputCount() uint64 { return s.outputCount }

// ExpiredCount returns the number of consumed messages that were skipped because of their age.
func (s *State) ExpiredCount() uint64 { return s.expiredCount }

// KeyedStartIndex returns the log index from which the records define the task's keyed state, or 0 if it never had any.
func (s *State) KeyedStartIndex() uint64 { return s.keyedStartIndex }

// LayoutVersion returns the version of the pipeline's layout by which the task routes its outputs.
func (s *State) LayoutVersion() uint64 { return s.layoutVersion }

// GetReportedVersion returns the highest layout version for which the task has reported its consumers.
func (s *State) GetReportedVersion() uint64 { return s.reportedVersion }

// GetCodeKind returns the last logged kind of the task's code. An import resets it.
func (s *State) GetCodeKind() steplogpb.CodeKind { return s.codeKind }

// ImportPhase returns the progress of the last import of the task's state.
func (s *State) ImportPhase() steplogpb.ImportPhase { return s.importPhase }

// GetLayoutReaders returns the immutable readers that were logged with LayoutVersion, or nil.
func (s *State) GetLayoutReaders() *steplogpb.LayoutReaders { return s.layoutReaders }

// GetEndVersion returns the layout version of the last end marker that the task has consumed from upstream, or 0.
func (s *State) GetEndVersion(upstream ident.TaskID) uint64 { return s.endVersions[upstream] }

// GetTokenIncrement returns what owners add to their ballot in Context.Epoch, and the index of the record that set it.
func (s *State) GetTokenIncrement() (increment, index uint64) { return s.tokenIncrement, s.tokenIndex }

// StableBallot returns the ballot of the last owner whose node has outlived the first steps of an in-process handler.
func (s *State) StableBallot() uint64 { return s.stableBallot }

func (s *State) apply(record Record) {
	if record.TokenIncrement != 0 {
		s.tokenIncrement, s.tokenIndex = record.TokenIncrement, record.Index
	}
	s.clockMilliseconds = max(s.clockMilliseconds, record.ClockMs)
	s.stableBallot = max(s.stableBallot, record.StableBallot)
	s.reportedVersion = max(s.reportedVersion, record.ReportedVersion)
	if s.keyedStartIndex = max(s.keyedStartIndex, record.KeyedStartIndex); s.keyedStartIndex == 0 && len(record.KeyedWrites) > 0 {
		s.keyedStartIndex = record.Index
	}
	if record.ClearsKeyedState {
		s.keyedStartIndex = 0
	}
	if s.codeKind = cmp.Or(record.CodeKind, s.codeKind); record.ImportPhase != steplogpb.ImportPhase_IMPORT_PHASE_UNSPECIFIED {
		s.codeKind = steplogpb.CodeKind_CODE_KIND_UNSPECIFIED
	}
	if s.importPhase = cmp.Or(record.ImportPhase, s.importPhase); record.ImportPhase == steplogpb.ImportPhase_IMPORT_PHASE_STARTED {
		s.watermarks.removeImported()
	}
	s.minRevision = max(s.minRevision, record.MinRevision)
	s.producers.fences.raiseFences(record.ProducerFences)
	s.producers.applyTokens(record.Record)
	s.timers.advanceClock(record.ElapsedNanoseconds)
	switch {
	case record.Step != nil:
		s.applyStep(record)
	case record.Cursor != nil:
		s.applyCursor(record.Cursor, record.Index)
	case record.Failure != nil:
		maps.DeleteFunc(s.failures, func(_ string, f *steplogpb.Failure) bool { return f.Revision != record.Failure.Revision })
		s.failures[record.Failure.MessageId] = record.Failure
	case record.ForgottenProducer != "":
		s.producers.forgetProducer(record.ForgottenProducer, record.Index)
	case len(record.DeletedProducers) > 0:
		s.producers.deleteProducers(record.DeletedProducers)
	}
}

func (s *State) applyStep(record Record) {
	step := record.Step
	s.hasStarted = s.hasStarted || step.Input != nil && !step.HasControlInput
	if step.LayoutVersion > s.layoutVersion {
		s.layoutVersion, s.layoutReaders = step.LayoutVersion, step.LayoutReaders
	}
	delete(s.failures, step.RetriedMessageId)
	s.inputCount += uint64(step.SourceInputCount)
	if s.watermarks.apply(step.Watermarks); step.IsExpired {
		s.expiredCount++
	}
	switch input := step.Input.(type) {
	case *steplogpb.Step_Upstream:
		if !step.HasControlInput {
			s.inputCount++
		}
		s.applyInput(input.Upstream)
	case *steplogpb.Step_Published:
		s.inputCount += 1 + uint64(step.MergedInputCount)
		if producer := input.Published.Producer; producer != nil {
			s.producers.applyMessage(producer, step.UnixNanoseconds/int64(time.Second), record.Index)
		}
	case *steplogpb.Step_Timer:
		s.timers.removeTimer(input.Timer.Name)
	}

	for _, output := range step.Outputs {
		if !output.IsControl || step.GetPublished() != nil { // A rescaled source forwards with control outputs.
			s.outputCount++
		}
		for _, route := range output.Routes {
			position := Position{Sequence: route.Sequence, Index: record.Index, Epoch: record.Epoch}
			s.recordGenerationStart(Edge(route.Edge), position)
			s.outputs[Edge(route.Edge)] = position
			if Edge(route.Edge) == DeadLetterEdge && route.Sequence == s.FindReleased(DeadLetterEdge).Sequence+1 {
				s.deadLetters.add(Message{Position: position, Key: string(output.Key), Payload: output.Payload, Metadata: output.Metadata, Stored: record.stored[output]})
			}
		}
	}
	s.timers.applyChanges(record)
}

func (s *State) applyInput(input *steplogpb.Input) {
	s.inputs[ident.TaskID(input.Task)] = DecodePosition(input.Position)
	if input.EndVersion != 0 {
		s.endVersions[ident.TaskID(input.Task)] = input.EndVersion
	}
}
