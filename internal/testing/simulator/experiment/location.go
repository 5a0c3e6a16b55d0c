package experiment

import (
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/locality"
)

const timedCallCount = 4

// locateClient stands in for the client's search for its cell. Simulated clients do not roam, so one search is enough.
func (s *stream) locateClient() {
	if now := s.env.Clock.Now(); s.cell == "" && now >= max(s.nextLocationTime, s.location.endTime) && s.active.route != nil && s.active.route.hasCells {
		s.nextLocationTime = now + 2*maxSilenceTimeout
		s.measureNode(s.active.node, nil, math.MaxInt64, timedCallCount)
	}
}

// measureNode makes remainingCount more timed calls to target, and then the one that returns the next step.
func (s *stream) measureNode(target *node.Node, samples []controlstate.Distance, minRoundTrip time.Duration, remainingCount int) {
	calls, startTime := &s.experiment.calls, s.env.Clock.Now()
	target.Env.Network.Handle(clientService, calls.handleCall)
	calls.sendCall(s.env, target.Env, s.flow, 0, func() {
		state := target.Control.State()
		own, found := state.Node(target.Env.Self.Name)
		if remainingCount > 0 || !found {
			calls.sendCall(target.Env, s.env, s.flow, 0, func() {
				s.measureNode(target, samples, min(minRoundTrip, s.env.Clock.Now()-startTime), remainingCount-1)
			})
			return
		}
		samples = append(samples, controlstate.Distance{Cell: own.GetCell(), RoundTrip: minRoundTrip})
		next, cell := locality.LocateClient(state, samples, rendezvous.NewKey("location", s.env.Self.Name))
		calls.sendCall(target.Env, s.env, s.flow, 0, func() {
			if s.cell = cell; cell != "" && s.hasBackup {
				s.sendRequest(0, func(gateway *node.Node) { gateway.Locality.RecordPublish(s.task, cell, 1) })
			}
			if next != nil {
				s.measureNode(s.experiment.Node(next.Member.Name), samples, math.MaxInt64, timedCallCount)
			} else {
				s.location, s.nextLocationTime = s.location.extend(s.env.Clock.Now()), 0
			}
		})
	})
}

// Locality counts the tasks by the true cells of their nodes.
type Locality struct {
	TaskCount int
	// HomeOwnerCount counts the owners in the cell of their pipeline's producers.
	HomeOwnerCount int
	// AdjacentStandbyCount counts the standbys that are one or two links from their owner.
	AdjacentStandbyCount int
}

// MeasureLocality describes the present placement on a mesh.
func (e *Experiment) MeasureLocality() (measured Locality) {
	state := e.DrawActiveNode().Control.State()
	for index, id := range e.pipelineIDs {
		producerCell, _ := e.scenario.LocateClients(index)
		for _, task := range state.TasksOfPipeline(id) {
			measured.TaskCount++
			owner, standby := e.World.Host(task.Owner.Name), e.World.Host(task.Standby)
			if owner != nil && owner.Cell == producerCell {
				measured.HomeOwnerCount++
			}
			if owner != nil && standby != nil && slices.Contains([]int{1, 2}, e.World.Mesh.CountLinksBetween(owner.Cell, standby.Cell)) {
				measured.AdjacentStandbyCount++
			}
		}
	}
	return measured
}
