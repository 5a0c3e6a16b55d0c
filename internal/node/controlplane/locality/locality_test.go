package locality

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const gridCellCount = 12

// computeRoundTrip describes a grid of four columns.
func computeRoundTrip(from, to string) time.Duration {
	var fromIndex, toIndex int
	_, _ = fmt.Sscan(from+" "+to, &fromIndex, &toIndex)
	if linkCount := max(fromIndex%4-toIndex%4, toIndex%4-fromIndex%4) + max(fromIndex/4-toIndex/4, toIndex/4-fromIndex/4); linkCount > 0 {
		return time.Duration(1+linkCount) * 12 * time.Millisecond
	}
	return 6 * time.Millisecond
}

func newGridState() *controlstate.State {
	state := controlstate.NewState()
	for index := range gridCellCount {
		cell, measured := fmt.Sprint(index), roundTrips{}
		for other := range gridCellCount {
			measured[fmt.Sprint(other)] = computeRoundTrip(cell, fmt.Sprint(other))
		}
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "node" + cell}, Zone: cell}},
			controlstate.SetSurvey{Survey: buildSurvey(cell, measured)})
	}
	return state
}

func searchCell(state *controlstate.State, first string, measure func(cell string) time.Duration) (cell string, sampleCount int) {
	samples := []controlstate.Distance{{Cell: first, RoundTrip: measure(first)}}
	for {
		next, cell := LocateClient(state, samples, 0)
		if next == nil {
			return cell, len(samples)
		}
		samples = append(samples, controlstate.Distance{Cell: next.GetCell(), RoundTrip: measure(next.GetCell())})
	}
}

func TestClientFindsItsCellFromAnyFirstNode(t *testing.T) {
	state := newGridState()
	for _, expected := range state.ListCells() {
		for _, first := range state.ListCells() {
			cell, sampleCount := searchCell(state, first, func(cell string) time.Duration { return computeRoundTrip(expected, cell) + 2*time.Millisecond })
			require.Equal(t, expected, cell)
			require.Less(t, sampleCount, MaxClientSampleCount)
		}
	}
}

func TestSamplesThatQueuesHaveSpoiledGiveNoCell(t *testing.T) {
	delay := time.Duration(0)
	cell, _ := searchCell(newGridState(), "5", func(cell string) time.Duration {
		delay += 40 * time.Millisecond
		return computeRoundTrip("0", cell) + delay
	})
	require.Empty(t, cell)
}

func TestFewSlowZonesMakeNoGeography(t *testing.T) {
	const fast, slow = 40 * time.Millisecond, 200 * time.Millisecond
	require.Empty(t, buildSurvey("a", roundTrips{"a": fast, "b": fast, "c": slow}).Distances)
	require.Empty(t, buildSurvey("a", roundTrips{"a": time.Millisecond / 10, "b": 2 * time.Millisecond}).Distances)
	require.Len(t, buildSurvey("a", roundTrips{"a": fast, "b": slow, "c": slow}).Distances, 2)
}

func TestHomeChangesOnlyForAClearlyNearerCell(t *testing.T) {
	state, everywhere := newGridState(), map[string]float64{}
	for _, cell := range state.ListCells() {
		everywhere[cell] = 1
	}
	require.Equal(t, "1", chooseHome(state, "0", map[string]float64{"0": 1, "1": 9}))
	require.Equal(t, "0", chooseHome(state, "0", map[string]float64{"0": 4, "1": 6}))
	require.Equal(t, "0", chooseHome(state, "0", everywhere))
	require.Equal(t, "0", chooseHome(state, "0", nil))
}
