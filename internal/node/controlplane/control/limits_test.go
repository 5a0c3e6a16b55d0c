package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// The request is that of a client without a record of the first bootstrap.
func TestWipedIsolatedFounderAcceptsABootstrapLikeANewNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.Host("n0").WipeDisk()
	c.Isolate("n0")
	c.startNodes("n0")
	require.NoError(t, c.bootstrap("n0"))
	require.NotEqual(t, c.services["n1"].state.ClusterID(), c.services["n0"].state.ClusterID())
}

func TestRetryWithoutAnEpochIsRecognizedUntilItsIDIsEvicted(t *testing.T) {
	t.Parallel()
	state := controlstate.NewState()
	state.Apply(newCreation(1))
	setPaused := func(requestID uint64, isPaused bool) {
		state.Execute(controlstate.Request{ID: requestID, IsSubmission: true, Operations: []controlstate.Operation{controlstate.SetPaused{ID: 1, IsPaused: isPaused}}})
		state.Reconfigure([]ident.Member{{Name: "n0"}})
	}
	setPaused(1, true)
	for index := range uint64(controlstate.RetainedRequestCount - 1) {
		setPaused(2+index, false)
	}
	setPaused(1, true)
	require.False(t, state.Pipelines()[0].IsPaused)

	setPaused(1+controlstate.RetainedRequestCount, false)
	setPaused(1, true)
	require.True(t, state.Pipelines()[0].IsPaused)
}
