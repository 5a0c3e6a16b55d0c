package locality

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// MaxClientSampleCount bounds the cells that a client measures. Each costs it a handshake.
const MaxClientSampleCount = 6

// LocateClient takes a client's round trips to some cells, in the order of their measurement. It returns the node that the
// client should measure next or, if that is nil, the client's cell. That is "" without geography, or if the samples fit none.
// key spreads the clients over the nodes.
//
// The next cell is the one whose own distances are most like those of the client, so a grid needs about three samples.
func LocateClient(state *controlstate.State, samples []controlstate.Distance, key rendezvous.Key) (next *controlstate.Node, cell string) {
	if !state.HasGeography() || len(samples) == 0 {
		return nil, ""
	}
	nearest := slices.MinFunc(samples, func(a, b controlstate.Distance) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	if survey, found := state.Survey(nearest.Cell); found && isWithinCell(survey, nearest.RoundTrip) {
		return nil, nearest.Cell
	}
	var leastError time.Duration
	for _, survey := range state.Surveys() {
		isMeasured := slices.ContainsFunc(samples, func(sample controlstate.Distance) bool { return sample.Cell == survey.Cell })
		if isMeasured || len(samples) >= MaxClientSampleCount {
			continue
		}
		if node, sum := drawUpNode(state, survey.Cell, key), sumErrors(state, survey.Cell, samples); node != nil && (next == nil || sum < leastError) {
			next, leastError = node, sum
		}
	}
	if next != nil || !isBehindCell(state, nearest, samples) {
		return next, ""
	}
	return nil, nearest.Cell
}

// isBehindCell reports whether samples are those of a client outside the mesh, whose link ends in the cell of nearest.
// Otherwise queues have spoiled them.
func isBehindCell(state *controlstate.State, nearest controlstate.Distance, samples []controlstate.Distance) bool {
	local, _ := state.FindRoundTrip(nearest.Cell, nearest.Cell)
	return !slices.ContainsFunc(samples, func(sample controlstate.Distance) bool {
		distance, _ := state.FindRoundTrip(nearest.Cell, sample.Cell)
		return 3*(sample.RoundTrip-nearest.RoundTrip-(distance-local)).Abs() > distance
	})
}

// sumErrors returns how far samples are from those of a client in cell. A queue explains a longer round trip, but nothing
// explains a shorter one.
func sumErrors(state *controlstate.State, cell string, samples []controlstate.Distance) (sum time.Duration) {
	const shortfallFactor = 3
	for _, sample := range samples {
		if expected, found := state.FindRoundTrip(cell, sample.Cell); found {
			sum += max(sample.RoundTrip-expected, shortfallFactor*(expected-sample.RoundTrip))
		}
	}
	return sum
}

func drawUpNode(state *controlstate.State, cell string, key rendezvous.Key) (drawn *controlstate.Node) {
	for _, node := range state.NodesInCell(cell) {
		if node.Status == controlstate.NodeUp && (drawn == nil || key.Score(node.Member.Name) < key.Score(drawn.Member.Name)) {
			drawn = node
		}
	}
	return drawn
}
