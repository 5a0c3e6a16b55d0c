package control

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestWipedIsolatedFounderRefusesAnotherBootstrap(t *testing.T) {
	c := startCluster(t, 1, 3, 3)
	c.Host("n0").WipeDisk()
	c.Isolate("n0")
	c.startNodes("n0")
	knownbug.ExpectFailure(t, "WRONG-12", c.bootstrap("n0") != nil)
}

func TestRetryIsRecognizedAfterManyOtherRequests(t *testing.T) {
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

func TestBurstOfRequestsExecutesOnCongestedLinks(t *testing.T) {
	c := startCluster(t, 1, 100, 5)
	c.Link.BytesPerSecond, c.Link.HasTransport = 128<<10, true
	var operations []controlstate.Operation
	for index := range 50 {
		operations = append(operations, controlstate.SetLoad{Task: ident.NewTaskID(1<<40, 0, index), Epoch: 1, KiBPerSecond: 100})
	}
	finishedCount := 0
	for _, service := range c.listRunning() {
		var handleOutcome func([]error, error)
		handleOutcome = func(_ []error, err error) {
			if err != nil {
				service.Propose(0, operations, 30*time.Second, handleOutcome)
			} else {
				finishedCount++
			}
		}
		service.Propose(0, operations, 3*time.Second, handleOutcome)
	}
	c.RunFor(time.Minute)
	t.Log("executed requests:", finishedCount)
	knownbug.ExpectFailure(t, "HANG-59", finishedCount == len(c.listRunning()))
}
