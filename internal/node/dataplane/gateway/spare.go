package gateway

import "furrow.example/furrow/internal/model/ident"

// SelectSpareNode returns the node that clients of task should use if its owner and its standby are both silent, or "".
// That is the second standby, which then takes over. Otherwise it is the owner of a downstream task, which outlives them
// whenever the log does.
func (g *Gateway) SelectSpareNode(task ident.TaskID) string {
	state := g.control.State()
	record, found := state.Task(task)
	if !found {
		return ""
	}
	if record.SecondStandby != "" {
		return record.SecondStandby
	}
	for _, id := range state.DownstreamTasks(task) {
		if downstream, found := state.Task(id); found && downstream.Owner.Name != record.Owner.Name && downstream.Owner.Name != record.Standby {
			return downstream.Owner.Name
		}
	}
	return ""
}
