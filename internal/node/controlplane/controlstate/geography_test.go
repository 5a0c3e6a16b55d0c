package controlstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
)

func TestHopsFollowFromRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	state := NewState()
	state.Apply(SetSurvey{Survey{"a", 7 * ms, []Distance{{"twin", 8 * ms}, {"b", 26 * ms}, {"c", 28 * ms}, {"g", 37 * ms}, {"h", 37 * ms}, {"d", 38 * ms}, {"i", 43 * ms}, {"e", 53 * ms}}}})
	require.False(t, state.HasGeography())
	require.Equal(t, 1, state.CountHops("a", "e"))

	state.Apply(SetSurvey{Survey{"f", 7 * ms, []Distance{{"e", 26 * ms}, {"d", 50 * ms}, {"g", 50 * ms}, {"h", 50 * ms}, {"a", 66 * ms}}}})
	for cell, expected := range map[string]int{"a": 0, "twin": 0, "b": 1, "c": 1, "h": 1, "d": 1, "i": 2, "e": 3, "f": 4, "unknown": 1} {
		require.Equal(t, expected, state.CountHops("a", cell), cell)
	}
	require.Equal(t, 1, state.CountHops("d", "f"), "a cell at the end of a line still has four adjacent cells")
	require.Len(t, state.Surveys()[0].ListLinkedCells(), 2)
	require.True(t, state.CanFailTogether(&Node{Zone: "a"}, &Node{Zone: "twin"}))
	require.True(t, state.CanFailTogether(&Node{Zone: "a"}, &Node{Zone: "b", MeasuredCell: "a"}))
	require.True(t, state.CanFailTogether(&Node{Zone: "b"}, &Node{Zone: "b", MeasuredCell: "a"}))
	require.False(t, state.CanFailTogether(&Node{Zone: "a"}, &Node{Zone: "b"}))
}

func TestMeasuredCellSurvivesARestartInTheSameZone(t *testing.T) {
	state, member := NewState(), ident.Member{Name: "drone"}
	state.Apply(Join{Node{Member: member, Zone: "a"}})
	require.Len(t, state.NodesInCell("a"), 1)
	state.Apply(SetCell{member, "b"}, Join{Node{Member: member, Zone: "a"}})
	require.Empty(t, state.NodesInCell("a"))
	require.Len(t, state.NodesInCell("b"), 1)
	state.Apply(Join{Node{Member: member, Zone: "c"}})
	require.Len(t, state.NodesInCell("c"), 1)
}
