package steplog

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// encode returns the form of s that a checkpoint holds. Equal states have equal encodings.
func (s *State) encode() *steplogpb.State {
	encoded := &steplogpb.State{
		Outputs:               encodeEdgePositions(s.outputs),
		Producers:             s.producers.listAll(),
		ForgottenProducers:    slices.Clone(s.producers.forgotten),
		HasDeletedProducers:   s.producers.hasDeleted,
		ProducerFences:        platform.ListSortedValues(s.producers.fences.byName),
		ProducerTokens:        platform.ListSortedValues(s.producers.tokens),
		MaxEvictedIncarnation: s.producers.fences.maxEvictedIncarnation,
		MaxEvictedRunId:       s.producers.maxEvictedRunID,
		Timers:                s.ListTimers(),
		Acknowledged:          encodeEdgePositions(s.acknowledged),
		DeletedConsumers:      slices.Clone(s.deletedConsumers),
		GenerationStarts:      slices.Clone(s.generationStarts),
		Failures:              platform.ListSortedValues(s.failures),
		HasStarted:            s.hasStarted,
		InputCount:            s.inputCount,
		OutputCount:           s.outputCount,
		KeyedStartIndex:       s.keyedStartIndex,
		LayoutVersion:         s.layoutVersion,
		LayoutReaders:         s.layoutReaders,
		MinRevision:           s.minRevision,
		ImportPhase:           s.importPhase,
		TokenIncrement:        s.tokenIncrement,
		TokenIndex:            s.tokenIndex,
		StableBallot:          s.stableBallot,
		CodeKind:              s.codeKind,
		ReportedVersion:       s.reportedVersion,
		Watermarks:            s.GetWatermarks(),
		ExpiredCount:          s.expiredCount,
		ClockMs:               s.clockMilliseconds,
	}
	for _, upstream := range slices.Sorted(maps.Keys(s.inputs)) {
		encoded.Inputs = append(encoded.Inputs,
			&steplogpb.Input{Task: uint64(upstream), Position: s.inputs[upstream].Encode(), EndVersion: s.endVersions[upstream]})
	}
	for _, cursor := range s.ListCursors() {
		encoded.Cursors = append(encoded.Cursors, &steplogpb.Cursor{
			Edge: uint32(cursor.Edge), Consumer: cursor.Consumer, Position: cursor.Encode(), MissedCount: cursor.MissedCount, StartIndex: cursor.StartIndex,
			Scope: cursor.Scope, DeletedCount: cursor.DeletedCount, NoticeIndex: cursor.NoticeIndex,
		})
	}
	for _, message := range s.deadLetters.messages {
		deadLetter := &steplogpb.DeadLetter{Position: message.Encode(), Key: []byte(message.Key), Payload: message.Payload, Metadata: message.Metadata}
		encoded.DeadLetters = append(encoded.DeadLetters, deadLetter)
	}
	return encoded
}

// decodeState is the inverse of State.encode. For nil it returns the state of an empty log.
func decodeState(encoded *steplogpb.State) *State {
	state := &State{
		inputs:          InputPositions{},
		outputs:         decodeEdgePositions(encoded.GetOutputs()),
		producers:       decodeProducers(encoded),
		timers:          decodeTimers(encoded.GetTimers()),
		cursors:         map[cursorKey]Cursor{},
		acknowledged:    decodeEdgePositions(encoded.GetAcknowledged()),
		failures:        indexValues(encoded.GetFailures(), (*steplogpb.Failure).GetMessageId),
		hasStarted:      encoded.GetHasStarted(),
		inputCount:      encoded.GetInputCount(),
		outputCount:     encoded.GetOutputCount(),
		keyedStartIndex: encoded.GetKeyedStartIndex(),
		layoutVersion:   encoded.GetLayoutVersion(),
		layoutReaders:   encoded.GetLayoutReaders(),
		minRevision:     encoded.GetMinRevision(),
		importPhase:     encoded.GetImportPhase(),
		tokenIncrement:  encoded.GetTokenIncrement(),
		tokenIndex:      encoded.GetTokenIndex(),
		stableBallot:    encoded.GetStableBallot(),
		codeKind:        encoded.GetCodeKind(),
		reportedVersion: encoded.GetReportedVersion(),
		endVersions:     map[ident.TaskID]uint64{},
	}
	state.watermarks.apply(encoded.GetWatermarks())
	state.expiredCount, state.clockMilliseconds = encoded.GetExpiredCount(), encoded.GetClockMs()
	state.generationStarts, state.deletedConsumers = slices.Clone(encoded.GetGenerationStarts()), slices.Clone(encoded.GetDeletedConsumers())
	for _, input := range encoded.GetInputs() {
		state.applyInput(input)
	}
	for _, cursor := range encoded.GetCursors() {
		state.storeCursor(cursor, cursor.MissedCount, cursor.StartIndex)
	}
	for _, deadLetter := range encoded.GetDeadLetters() {
		state.deadLetters.add(Message{Position: DecodePosition(deadLetter.Position), Key: string(deadLetter.Key), Payload: deadLetter.Payload, Metadata: deadLetter.Metadata})
	}
	return state
}

func encodeEdgePositions(positions map[Edge]Position) []*steplogpb.EdgePosition {
	var encoded []*steplogpb.EdgePosition
	for _, edge := range slices.Sorted(maps.Keys(positions)) {
		encoded = append(encoded, &steplogpb.EdgePosition{Edge: uint32(edge), Position: positions[edge].Encode()})
	}
	return encoded
}

func decodeEdgePositions(encoded []*steplogpb.EdgePosition) map[Edge]Position {
	positions := make(map[Edge]Position, len(encoded))
	for _, item := range encoded {
		positions[Edge(item.Edge)] = DecodePosition(item.Position)
	}
	return positions
}

func indexValues[V any](values []V, getKey func(V) string) map[string]V {
	indexed := make(map[string]V, len(values))
	for _, value := range values {
		indexed[getKey(value)] = value
	}
	return indexed
}
