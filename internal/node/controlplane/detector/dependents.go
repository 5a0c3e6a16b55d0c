package detector

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// maxLocalDeciderCount bounds the reports about a node with many tasks. Its other standbys get notices.
const maxLocalDeciderCount = 16

// listLocalDeciders returns the standbys of the tasks of suspect.
func listLocalDeciders(state *controlstate.State, suspect ident.Member) (names []string) {
	for _, task := range state.TasksOwnedBy(suspect.Name) {
		standby, found := state.Node(task.Standby)
		if found && task.Owner == suspect && standby.Status != controlstate.NodeDown && !slices.Contains(names, task.Standby) {
			if names = append(names, task.Standby); len(names) == maxLocalDeciderCount {
				break
			}
		}
	}
	return names
}

// listDependents returns the nodes whose tasks react to the health of the named node, unsorted and with duplicates: the
// standbys of its tasks and, if it has failed, the owners of its tasks' neighbors and of the tasks whose standby it is.
// The upstream owners of those must not replace a lost reader with this node.
func listDependents(state *controlstate.State, name string, hasFailed bool) (names []string) {
	for _, task := range state.TasksOwnedBy(name) {
		names = append(names, task.Standby)
		if hasFailed {
			names = append(names, listOwners(state, slices.Concat(state.UpstreamTasks(task.ID), state.DownstreamTasks(task.ID)))...)
		}
	}
	if hasFailed {
		for _, task := range state.TasksWithEitherStandby(name) {
			names = append(append(names, task.Owner.Name), listOwners(state, state.UpstreamTasks(task.ID))...)
		}
	}
	return names
}

// listSecondStandbys returns those of the tasks whose owner or standby is the named node. Each takes over if both fail.
func listSecondStandbys(state *controlstate.State, name string) (names []string) {
	for _, task := range slices.Concat(state.TasksOwnedBy(name), state.TasksWithStandby(name)) {
		if task.SecondStandby != "" {
			names = append(names, task.SecondStandby)
		}
	}
	return names
}

// listUpstreamOwners returns the owners of the inputs of the tasks that standby would take over from suspect, which
// usually follows their logs.
func listUpstreamOwners(state *controlstate.State, suspect, standby string) (names []string) {
	for _, task := range state.TasksOwnedBy(suspect) {
		if task.Standby == standby {
			names = append(names, listOwners(state, state.UpstreamTasks(task.ID))...)
		}
	}
	return names
}

func listOwners(state *controlstate.State, ids []ident.TaskID) (names []string) {
	for _, id := range ids {
		if task, found := state.Task(id); found {
			names = append(names, task.Owner.Name)
		}
	}
	return names
}
