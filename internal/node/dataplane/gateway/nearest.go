package gateway

import (
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
)

// isSecondStandbyNearer reports whether a consumer in clientCell saves a hop by reading from the second standby of record.
func (g *Gateway) isSecondStandbyNearer(record *controlstate.Task, clientCell string) bool {
	state := g.control.State()
	first, hasFirst := state.Node(record.Standby)
	second, hasSecond := state.Node(record.SecondStandby)
	return clientCell != "" && hasFirst && hasSecond && state.HasGeography() &&
		state.CountHops(clientCell, second.GetCell()) < state.CountHops(clientCell, first.GetCell()) &&
		g.detector.Health(record.SecondStandby) != detector.Failed && g.logs.IsKnownReplica(record.ID, record.SecondStandby)
}
