package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
)

func TestRequestExpiresOnlyWithTheConfigurationThatCanHaveExecutedIt(t *testing.T) {
	for _, protocolVersion := range []uint32{requestEpochProtocolVersion - 1, requestEpochProtocolVersion} {
		member := ident.Member{Name: "n0"}
		state := NewState()
		state.Bootstrap(1, Node{Member: member, OtherProtocolVersion: protocolVersion})
		execute := func(id, epoch uint64, operation Operation) error {
			request, err := DecodeRequest(Request{ID: id, IsSubmission: true, Epoch: epoch, Operations: []Operation{operation}}.Encode())
			require.NoError(t, err)
			state.Execute(request)
			results, _ := state.FindResults(request)
			return results[0]
		}
		closeAndReload := func() {
			state.Reconfigure(state.Voters())
			var err error
			state, err = DecodeState(state.Encode())
			require.NoError(t, err)
		}
		firstEpoch := state.ConfigEpoch()
		require.NoError(t, execute(1, firstEpoch, Drain{Member: member}))
		closeAndReload()
		secondEpoch := state.ConfigEpoch()
		for index := range uint64(RetainedRequestCount) {
			require.NoError(t, execute(10+index, firstEpoch, CancelDrain{Member: member}))
		}
		closeAndReload()
		require.False(t, state.HasExecuted(1))
		require.NoError(t, execute(10, firstEpoch, CancelDrain{Member: member}), "the history still has this id")
		require.NoError(t, execute(2, secondEpoch, CancelDrain{Member: member}))

		err := execute(1, firstEpoch, Drain{Member: member})
		if protocolVersion < requestEpochProtocolVersion { // A node of that version executes it, and drops the new fields.
			require.NoError(t, err)
			require.Zero(t, state.Encode().GetEvictedSubmissionEpoch())
			require.Zero(t, state.Encode().GetSubmissions()[0].GetConfigEpoch())
			continue
		}
		require.ErrorIs(t, err, ErrRequestExpired)
		require.Equal(t, NodeUp, state.Nodes()[0].Status)
		closeAndReload()
		require.ErrorIs(t, execute(1, firstEpoch, Drain{Member: member}), ErrRequestExpired)
	}
}
