package simulator

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const operatorInterval = 2 * time.Second

// runOperatorAction drains a node, moves a task, or updates, pauses or resumes the pipeline. Any of them may fail.
func (t *trial) runOperatorAction() {
	through, random := t.cluster.DrawActiveNode(), t.cluster.World.Random
	if through == nil {
		return
	}
	pipeline, found := through.Control.State().Pipeline(t.pipeline.ID)
	if !found {
		return
	}
	action := drawElement(random, "drain", "move", "pause", "update", "update")
	switch action {
	case "drain":
		// A drain ends with a restart, and must not reduce the voters for which the fault budget was drawn.
		if !t.faults.budget.canRestart || t.faults.budget.staleDiskCount < 2 || len(t.cluster.ListActiveNodes()) < 5 {
			return
		}
		t.submitAction(through, controlstate.Drain{Member: through.Env.Self})
	case "move":
		moved := drawElement(random, through.Control.State().TasksOfPipeline(pipeline.ID)...)
		through.Scheduler.Move(moved.ID, t.faults.drawHost().Name, 3*time.Second, func(error) {})
	case "pause":
		t.submitAction(through, controlstate.SetPaused{ID: pipeline.ID, IsPaused: !pipeline.IsPaused})
	case "update":
		updated := proto.CloneOf(spec.GetDefinition(pipeline.Spec))
		for _, stage := range updated.Stages {
			if stateBytes, _ := splitParameters(stage.Config); random.IntN(4) > 0 { // The other stages must not restart.
				stage.Config["parameters"] = fmt.Sprintf("%s@%d", stateBytes, pipeline.Revision+1)
			}
		}
		t.submitAction(through, controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: updated})
	}
	t.counts["operator: "+action]++
	t.cluster.events.logger.Info("OPERATOR", "action", action, "host", through.Env.Self.Name)
}

func (t *trial) submitAction(through *node.Node, operation controlstate.Operation) {
	deadline := t.cluster.World.Now() + submitTimeout
	t.pendingActionDeadline = deadline
	submitOperation(through, operation, func(err error) {
		if err == nil && t.pendingActionDeadline == deadline {
			t.pendingActionDeadline = 0
		}
	})
}

// undoOperatorActions resumes a paused pipeline, and restarts each draining node once it has given up its tasks. It
// returns an error until nothing is left to undo.
func (t *trial) undoOperatorActions() error {
	if t.cluster.World.Now() < t.pendingActionDeadline {
		return errors.New("an operator action is unanswered")
	}
	var err error
	for _, active := range t.cluster.ListActiveNodes() {
		self, state := active.Env.Self, active.Control.State()
		if pipeline, found := state.Pipeline(t.pipeline.ID); found && pipeline.IsPaused && active.Control.IsConnected() {
			t.submitAction(active, controlstate.SetPaused{ID: pipeline.ID})
			return errors.New("the pipeline is paused")
		}
		if record, found := state.Node(self.Name); found && record.Member == self && record.Status == controlstate.NodeDraining {
			err = fmt.Errorf("node %v is draining", self)
			if host := t.cluster.World.Host(self.Name); len(state.TasksOwnedBy(self.Name)) == 0 {
				host.Crash()
				host.Start()
			}
		}
	}
	return err
}
