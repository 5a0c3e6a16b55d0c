package radio

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/udpbatch"
	"furrow.example/furrow/internal/platform/sim/mesh"
)

var testMeshConfig = mesh.Config{
	CellCount: 3, ColumnCount: 3,
	Cell:     mesh.Hop{Delay: 3 * time.Millisecond, BitsPerSecond: 12e6, AccessTime: time.Millisecond, ChannelCount: 1},
	Backhaul: mesh.Hop{Delay: 20 * time.Millisecond, ChannelCount: 1},
}

// runInMesh runs test with a client in cell 2, which the directory does not list, and a node in cell 0.
func runInMesh(t *testing.T, test func(t *testing.T, shared *Mesh, client, node station)) {
	runWithStations(t, []Conditions{{Cell: 2}, {}}, func(t *testing.T, stations []station) {
		shared := NewMesh(testMeshConfig)
		for _, current := range stations {
			current.JoinMesh(shared)
		}
		require.NoError(t, shared.SetCell(getAddress(stations[1]), 0))
		test(t, shared, stations[0], stations[1])
	})
}

func getAddress(s station) netip.AddrPort { return udpbatch.ConvertAddress(s.conn.LocalAddr()) }

func TestMeshDelayFollowsTheCellsOfBothEnds(t *testing.T) {
	runInMesh(t, func(t *testing.T, shared *Mesh, client, node station) {
		requireDelay := func(from, to station, expected time.Duration) {
			_, delays := transferPackets(t, from, to, 1, fullPayloadBytes, 0)
			require.InDelta(t, expected, delays[0], float64(maxTimerSlack))
		}
		const cellTime = 5 * time.Millisecond // delay, access and transmission
		requireDelay(client, node, 2*cellTime+40*time.Millisecond)
		requireDelay(node, client, 2*cellTime+40*time.Millisecond)

		require.NoError(t, shared.SetCell(getAddress(node), 2))
		requireDelay(client, node, cellTime)
	})
}

func TestPacketsThatAreSentTogetherShareAChannelAccess(t *testing.T) {
	runInMesh(t, func(t *testing.T, shared *Mesh, client, node station) {
		transferPackets(t, client, node, 10, 100, 0)
		require.EqualValues(t, 1, shared.ReadUsage()[2].AccessCount)
		transferPackets(t, client, node, 10, 100, time.Millisecond)
		require.EqualValues(t, 11, shared.ReadUsage()[2].AccessCount)

		shared.SetDownLinks([]mesh.Link{{0, 1}})
		indexes, _ := transferPackets(t, client, node, 10, 100, 0)
		require.Empty(t, indexes)
	})
}
