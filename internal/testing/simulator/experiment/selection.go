package experiment

import (
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// SelectNodes evaluates a selector now. The busiest task is the source of the first pipeline.
func (e *Experiment) SelectNodes(selector scenario.Selector) (names []string) {
	if selector == (scenario.Selector{}) {
		return nil
	}
	if count := selector.HoldersOfBusiestTask; count > 0 {
		holders := e.ListHolders(e.Plan.Topology.ListTasks(0, 0)[0])
		return holders[:min(count, len(holders))]
	}
	isStageHost := map[string]bool{}
	for _, id := range e.Plan.Topology.ListAllTasks() {
		if e.Plan.GetStage(id).Name == selector.HostsOfStage {
			isStageHost[e.GetTask(e.GetTaskID(id)).Owner.Name] = true
		}
	}
	zones := e.World.Random.Perm(e.scenario.Zones)[:max(selector.Zones, selector.Cells)]
	for index, host := range e.World.Hosts() {
		name := host.Name
		switch {
		case selector.Zones > 0 && !slices.Contains(zones, index%e.scenario.Zones):
		case selector.Cells > 0 && !slices.Contains(zones, host.Cell):
		case selector.Voters != "" && !e.Node(name).Control.IsVoter():
		case selector.Class != "" && selector.Class != e.classes[name].Class:
		case selector.HostsOfStage != "" && !isStageHost[name]:
		case selector.Random > 0 && e.meter.hasFaultSince(name, e.World.Now()):
		default:
			names = append(names, name)
		}
	}
	e.World.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if selector.Voters == scenario.VotersMajority {
		return names[:len(names)/2+1]
	}
	if selector.Random > 0 {
		return names[:min(selector.Random, len(names))]
	}
	return names
}

// ListHolders returns the owner of a task, its standby, and then its other replicas.
func (e *Experiment) ListHolders(id checker.EndpointID) (names []string) {
	record := e.GetTask(e.GetTaskID(id))
	for _, name := range append([]string{record.Owner.Name, record.Standby}, e.GetTaskStatus(record.ID).Replicas...) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// GetConsumerGateway returns the node through which the results of a task of a last stage are consumed.
func (e *Experiment) GetConsumerGateway(id checker.EndpointID) string {
	return e.consumers[id].active.node.Env.Self.Name
}
