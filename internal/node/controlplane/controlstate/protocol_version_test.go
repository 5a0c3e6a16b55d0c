package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
)

func TestProtocolVersionRisesAtTheBarrierAfterTheLastUpgrade(t *testing.T) {
	first, second := ident.Member{Name: "first"}, ident.Member{Name: "second"}
	state := NewState()
	state.Bootstrap(1, Node{Member: first, OtherProtocolVersion: FirstProtocolVersion})
	require.NoError(t, applyOperation(state, Join{Node{Member: second, OtherProtocolVersion: FirstProtocolVersion}}))
	require.NoError(t, applyOperation(state, Join{Node{Member: first, Release: "v2 beta", Handlers: []string{"count"}}}))
	require.NoError(t, applyOperation(state, MarkDown{second, 1}))
	require.False(t, state.CanRaiseProtocolVersion())
	state.Reconfigure(state.Voters())
	require.EqualValues(t, FirstProtocolVersion, state.ProtocolVersion())
	require.Empty(t, state.Encode().GetPipelines(), "a node of version 1 must accept the snapshot")

	require.NoError(t, applyOperation(state, Join{Node{Member: second}}))
	require.True(t, state.CanRaiseProtocolVersion())
	require.EqualValues(t, FirstProtocolVersion, state.ProtocolVersion())
	require.False(t, state.HasProtocol4())
	state.Reconfigure(state.Voters())
	require.False(t, state.CanRaiseProtocolVersion())
	require.True(t, state.HasProtocol4())

	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	require.EqualValues(t, CurrentProtocolVersion, decoded.ProtocolVersion())
	require.Equal(t, state.Nodes(), decoded.Nodes())
	err = applyOperation(decoded, Join{Node{Member: second, OtherProtocolVersion: FirstProtocolVersion}})
	require.Equal(t, errcode.Conflict, errcode.Of(err))
	require.ErrorContains(t, err, "upgrade")
}

func TestSnapshotOfALaterProtocolVersionIsRefused(t *testing.T) {
	snapshot := NewState().Encode()
	snapshot.ProtocolVersion = CurrentProtocolVersion + 1
	_, err := DecodeState(snapshot)
	require.ErrorContains(t, err, "protocol version 5 is unknown")
}

func applyOperation(state *State, operation Operation) error {
	results, _ := state.Apply(operation)
	return results[0]
}
