package steplog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func TestCheckpointKeepsIdentitiesOfProducersAndCursors(t *testing.T) {
	appender := newTestAppender(&memoryLog{}, newHistory(0), func(Record) {})
	for _, producer := range []*steplogpb.Producer{{Name: "camera", Sequence: 1, StartIndex: 7, Incarnation: 5}, {Name: "camera", Sequence: 2, Incarnation: 5}} {
		appender.Append(&steplogpb.Record{Step: &steplogpb.Step{Input: &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: producer}}}})
	}
	appender.Append(&steplogpb.Record{ProducerFences: []*steplogpb.ProducerFence{{Name: "camera", MinRunId: 7}, {Name: "camera", MaxDeletedRunId: 5}}})
	created := appender.Append(&steplogpb.Record{Cursor: &steplogpb.Cursor{Edge: uint32(ResultEdge), Consumer: "report"}})
	appender.State().producers.fences.maxEvictedIncarnation = 3

	state := decodeState(appender.State().encode())
	cursor, _ := state.Cursor(ResultEdge, "report")
	require.Equal(t, created.Index, cursor.StartIndex)
	require.EqualValues(t, 7, state.GetProducerStartIndex("camera"))
	require.EqualValues(t, 7, state.GetProducerFence("camera").MinRunId)
	require.EqualValues(t, 5, state.Producer("camera").Incarnation)
	require.EqualValues(t, 5, state.GetNextIncarnation("camera"))
	require.EqualValues(t, 3, state.GetNextIncarnation("other"))
}

func TestOtherNamesDoNotEvictTheTokenOfAProducer(t *testing.T) {
	state := decodeState(nil)
	state.producers.applyMessage(&steplogpb.Producer{Name: "0", Sequence: 1}, 0, 1)
	for index := range maxProducerTokens + 1 {
		state.producers.applyTokens(&steplogpb.Record{ProducerToken: &steplogpb.ProducerToken{Name: fmt.Sprint(index), TokenId: "token"}})
	}
	state = decodeState(state.encode())
	require.Equal(t, "token", state.GetProducerToken("0"))
	require.Len(t, state.producers.tokens, 2)
}

func TestCheckpointKeepsEvictedRunIDs(t *testing.T) {
	state := decodeState(nil)
	for index := range uint64(maxForgottenProducers + 5) {
		state.producers.applyMessage(&steplogpb.Producer{Name: fmt.Sprint(index), Sequence: 1, IsForgotten: true}, 0, index+1)
		if index >= maxForgottenProducers {
			state = decodeState(state.encode())
		}
	}
	require.EqualValues(t, 5, state.GetMaxEvictedRunID())
}

func TestResultStaysReplacedAfterASecondRecovery(t *testing.T) {
	state := decodeState(nil)
	state.recordGenerationStart(ResultEdge, Position{Sequence: 6, Epoch: 1 << 32})
	state.recordGenerationStart(ResultEdge, Position{Sequence: 14, Epoch: 2 << 32})
	state = decodeState(state.encode())
	require.True(t, state.IsReplaced(ResultEdge, 10, 100))
	require.False(t, state.IsReplaced(ResultEdge, 10, 1<<32))
}
