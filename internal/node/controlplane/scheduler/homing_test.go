package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// lateControl commits its first deferred proposal, but reports a timeout.
type lateControl struct {
	Control
	hasTimedOut *bool
}

func (c lateControl) ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	c.Control.ProposeDeferred(operations, timeout, func(results []error, err error) {
		if !*c.hasTimedOut {
			*c.hasTimedOut, results, err = true, nil, errcode.New(errcode.OutcomeUnknown, "the proposal has timed out")
		}
		done(results, err)
	})
}

func TestOwnerRepeatsItsOwnAbandonedMove(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 6, 2, nil)
	cells := fleet.state.ListCells()
	for index, cell := range cells {
		distances := []controlstate.Distance{{Cell: cells[1-index], RoundTrip: 24 * time.Millisecond}}
		require.NoError(t, fleet.Authority.Apply(controlstate.SetSurvey{Survey: controlstate.Survey{Cell: cell, LocalRoundTrip: 6 * time.Millisecond, Distances: distances}})[0])
	}
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "ingest"})
	fleet.waitUntil(10*time.Second, fleet.areAllTasksProtected)
	task := fleet.getTask(id)
	witnesses := controlstate.SetWitnesses{
		Tasks: []controlstate.TaskWitnessChange{{Task: id, Epoch: task.Epoch, Generation: task.Epoch}}, Members: []ident.Member{task.Owner},
	}
	home, owner, hasTimedOut := fleet.getNode(task.Standby).GetCell(), fleet.schedulers[task.Owner.Name], false
	require.Equal(t, []error{nil, nil}, fleet.Authority.Apply(witnesses, controlstate.SetHome{ID: id.Pipeline(), Cell: home}))
	owner.view.control = lateControl{owner.view.control, &hasTimedOut}
	owner.EnableHoming(HomingMeters{MeasureLog: func(ident.TaskID) int64 { return 0 }, IsCellBusy: func() bool { return false }})

	fleet.waitUntil(maxReadinessTimeout/2, func() bool { return fleet.getNode(fleet.getTask(id).Owner.Name).GetCell() == home })
	require.True(t, hasTimedOut)
}
