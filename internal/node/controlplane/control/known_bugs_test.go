package control

import (
	"testing"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/knownbug"
)

// The request is that of a client without a record of the first bootstrap.
func TestWipedIsolatedFounderRefusesAnotherBootstrap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.Host("n0").WipeDisk()
	c.Isolate("n0")
	c.startNodes("n0")
	knownbug.ExpectFailure(t, "WRONG-12", c.bootstrap("n0") != nil)
}

func TestRetryWithoutAnEpochIsRecognizedAfterManyOtherRequests(t *testing.T) {
	t.Parallel()
	state := controlstate.NewState()
	state.Apply(newCreation(1))
	setPaused := func(requestID uint64, isPaused bool) {
		state.Execute(controlstate.Request{ID: requestID, IsSubmission: true, Operations: []controlstate.Operation{controlstate.SetPaused{ID: 1, IsPaused: isPaused}}})
		state.Reconfigure([]ident.Member{{Name: "n0"}})
	}
	setPaused(1, true)
	for index := range uint64(controlstate.RetainedRequestCount) {
		setPaused(2+index, false)
	}
	setPaused(1, true)
	knownbug.ExpectFailure(t, "WRONG-20", !state.Pipelines()[0].IsPaused)
}
