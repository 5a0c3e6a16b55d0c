package coordinator

import (
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

// clientControl changes the producers and the consumers that the workers run.
type clientControl struct {
	*session
	// faults holds the active faults that target pipelines.
	faults []*fault
	// pendingProbeCount is the number of requested probes whose publish the history does not have yet.
	pendingProbeCount int
}

func (c *clientControl) getMachine(pipeline int) *machine {
	return c.machines[worker.SelectMachine(pipeline, len(c.machines))]
}

func (c *clientControl) publishProbes(tasks []checker.EndpointID, scheduledAt time.Duration) {
	c.pendingProbeCount += len(tasks)
	tasksByMachine := map[*machine][]checker.EndpointID{}
	for _, id := range tasks {
		host := c.getMachine(c.plan.Topology.Endpoints[id].Pipeline)
		tasksByMachine[host] = append(tasksByMachine[host], id)
	}
	for host, hosted := range tasksByMachine {
		c.enqueueCall(&callQueue{}, host, "PublishProbes", worker.Probes{Tasks: hosted, ScheduledAt: scheduledAt})
	}
}

func (c *clientControl) hasFault(pipeline int) bool {
	return slices.ContainsFunc(c.faults, func(active *fault) bool { return slices.Contains(active.logged.Pipelines, pipeline) })
}

// reconcileClients makes the clients of pipelines match the active faults.
func (c *clientControl) reconcileClients(at time.Duration, pipelines []int) {
	changes := map[*machine][]worker.LoadConditions{}
	for _, pipeline := range pipelines {
		change := worker.LoadConditions{Pipeline: pipeline, At: at, RateFactor: 1}
		for _, active := range c.faults {
			if !slices.Contains(active.logged.Pipelines, pipeline) {
				continue
			}
			if active.Action == scenario.LoadBurst {
				change.RateFactor *= active.Factor
			} else {
				change.IsConsumerStalled = true
			}
		}
		changes[c.getMachine(pipeline)] = append(changes[c.getMachine(pipeline)], change)
	}
	for host, hosted := range changes {
		c.enqueueCall(&host.clientCalls, host, "SetLoadConditions", hosted)
	}
}
