package mesh

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On testConfig, a packet of testPacketBytes takes 1 ms of a link, and 0.5 ms of a cell, or 1 ms with a channel access.
const testPacketBytes = 1000

var testConfig = Config{
	CellCount: 12, ColumnCount: 4,
	Cell:     Hop{Delay: 3 * time.Millisecond, Loss: 0.1, BitsPerSecond: 8e6, AccessTime: time.Millisecond, ChannelCount: 2},
	Backhaul: Hop{Delay: 6 * time.Millisecond, BitsPerSecond: 8e6, ChannelCount: 1},
}

func TestRouteUsesBothCellsAndAShortestPath(t *testing.T) {
	t.Parallel()
	for to, expected := range map[int]time.Duration{0: 3, 1: 12, 4: 12, 11: 36} {
		require.Equal(t, expected*time.Millisecond, New(testConfig).NewRouter().FindRoute(0, to, 0).Delay)
	}
	m := New(testConfig)
	route := m.NewRouter().FindRoute(0, 2, 0)
	require.InDelta(t, 0.19, route.Loss, 1e-9)
	delay, hasArrived := route.TransmitPacket(0, testPacketBytes, true)
	require.True(t, hasArrived)
	require.Equal(t, 4*time.Millisecond, delay)
	require.Len(t, m.ReadUsage(), 12+2*17)
	require.Zero(t, m.ReadUsage()[1], "a cell on the way lends only its backhaul")
	require.Equal(t, 20*time.Millisecond, testConfig.ComputeMeanPath().Delay.Round(time.Millisecond))
}

func TestAdjacencyOfNarrowAndIncompleteGrids(t *testing.T) {
	t.Parallel()
	require.Equal(t, []int{0, 2}, (&Config{CellCount: 3, ColumnCount: 1}).ListAdjacentCells(1))
	require.Equal(t, []int{1}, (&Config{CellCount: 5, ColumnCount: 3}).ListAdjacentCells(2))
}

func TestUsersOfTheSameMemoryShareEachQueue(t *testing.T) {
	t.Parallel()
	memory := make([]byte, testConfig.ComputeMemorySize())
	routes := []*Route{NewShared(testConfig, memory).NewRouter().FindRoute(5, 5, 0), NewShared(testConfig, memory).NewRouter().FindRoute(5, 5, 1)}
	for index := range 1000 {
		routes[index%2].TransmitPacket(0, testPacketBytes, index == 0)
	}
	expected := HopUsage{Airtime: 100500 * time.Microsecond, DroppedAirtime: 400 * time.Millisecond, ByteCount: 200 * testPacketBytes, AccessCount: 1, DropCount: 800}
	require.Equal(t, expected, NewShared(testConfig, memory).ReadUsage()[5])
}

func TestRoutesAvoidACutLinkOnlyAfterConvergence(t *testing.T) {
	t.Parallel()
	m := New(testConfig)
	router, cut := m.NewRouter(), []Link{{6, 5}}
	m.SetDownLinks(cut)
	for _, route := range []*Route{router.FindRoute(5, 6, 0), router.FindRoute(6, 5, 0)} {
		_, hasArrived := route.TransmitPacket(0, testPacketBytes, true)
		require.False(t, hasArrived || route.IsOpen())
	}
	m.SetAvoidedLinks(cut)
	require.True(t, router.FindRoute(5, 6, 0).IsOpen())
	require.Equal(t, 24*time.Millisecond, router.FindRoute(5, 6, 0).Delay)

	cut = []Link{{11, 10}, {11, 7}}
	m.SetDownLinks(cut)
	m.SetAvoidedLinks(cut)
	_, hasArrived := router.FindRoute(0, 11, 0).TransmitPacket(0, testPacketBytes, true)
	require.False(t, hasArrived)
	require.Equal(t, []int{0, 11}, []int{m.FindComponent(6), m.FindComponent(11)})
}

// simulateMachines offers Poisson traffic to one link from machines with unequal loads, and returns the mean queue delay
// and the utilization.
func simulateMachines(machineCount int, load float64) (meanDelay time.Duration, utilization float64) {
	const duration, period, airtime = 20 * time.Second, 100 * time.Millisecond, 100 * time.Microsecond
	config := Config{CellCount: 1, ColumnCount: 1, Cell: Hop{BitsPerSecond: 80e6, ChannelCount: 1}}
	random, totals := rand.New(rand.NewPCG(1, 2)), make([]Usage, machineCount)
	var meshes []*Mesh
	var routes []*Route
	for range machineCount {
		meshes = append(meshes, New(config))
		routes = append(routes, meshes[len(meshes)-1].NewRouter().FindRoute(0, 0, 0))
	}
	var now, totalDelay, arrivedCount time.Duration
	for periodEnd := period; periodEnd <= duration; periodEnd += period {
		for ; now < periodEnd; now += time.Duration(random.ExpFloat64() * float64(airtime) / load) {
			if delay, hasArrived := routes[min(random.IntN(machineCount), random.IntN(machineCount))].TransmitPacket(now, testPacketBytes, false); hasArrived {
				totalDelay, arrivedCount = totalDelay+delay, arrivedCount+1
			}
		}
		usages := make([]Usage, machineCount)
		for index, m := range meshes {
			usages[index], totals[index] = m.ReadUsage().Subtract(totals[index]), m.ReadUsage()
		}
		for index, shares := range ComputeShares(usages, period) {
			meshes[index].SetShares(shares)
		}
	}
	return totalDelay / arrivedCount, float64(arrivedCount*airtime) / float64(duration)
}

func TestSharesOfSeveralMachinesActLikeOneQueue(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.3, 0.8, 1.5, 4} {
		expectedDelay, expectedUtilization := simulateMachines(1, load)
		delay, utilization := simulateMachines(4, load)
		require.InEpsilon(t, expectedUtilization, utilization, 0.04, "load %v", load)
		require.InDelta(t, expectedDelay, delay, float64(expectedDelay/10+500*time.Microsecond), "load %v", load)
	}
}
