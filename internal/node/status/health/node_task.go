package health

import (
	"fmt"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// AssessNodeTask returns the health of the task of a per-node stage. Its backlog is in spools, which Monitor.ListSpools assesses.
func AssessNodeTask(status *furrowv1.NodeTaskStatus) *furrowv1.Health {
	describe := func(state, reason, remedy string) *furrowv1.Health {
		return &furrowv1.Health{State: state, Cause: fmt.Sprintf("%s on node %s: %s", status.GetStage(), status.GetNode(), reason), Remedy: remedy}
	}
	switch state := taskstatus.State(status.GetState()); {
	case state == taskstatus.Failed || state == taskstatus.ReplayDiverged:
		return describe(Failed, status.GetReason(), "Correct the cause, and run `furrow pipeline update` or `furrow pipeline resume`.")
	case status.GetHasHeldOutputs():
		return describe(Blocked, "its outputs are held, because the node has reported a loss", "Read the report with `furrow spool list`, and clear it with `furrow spool discard`.")
	case state == taskstatus.Blocked:
		return describe(Blocked, status.GetReason(), "See what fills the node with `furrow spool list`.")
	case state == taskstatus.Unplaced:
		return describe(Stalled, status.GetReason(), "Its input waits on that node. Run `furrow pipeline update` with artifacts that the node can use.")
	case state == taskstatus.Waiting:
		return describe(Late, status.GetReason(), "The task continues by itself when the outage ends.")
	}
	return &furrowv1.Health{State: Healthy}
}
