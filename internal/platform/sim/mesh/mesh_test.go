package mesh

import (
	"math/rand/v2"
	"slices"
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

// simulateMachines offers bursts of packets to one hop from machines with unequal loads.
func simulateMachines(machineCount int, load float64) (meanDelay time.Duration, utilization, dropRatio float64) {
	const duration, period, airtime, meanBurstLength = time.Minute, 100 * time.Millisecond, 500 * time.Microsecond, 3
	burstLengths := append(slices.Repeat([]int{1, 3}, 19), 41)
	config := Config{CellCount: 1, ColumnCount: 1, Cell: Hop{BitsPerSecond: 16e6, ChannelCount: 1}}
	random, totals := rand.New(rand.NewPCG(1, 2)), make([]Usage, machineCount)
	var meshes []*Mesh
	var routes []*Route
	for range machineCount {
		meshes = append(meshes, New(config))
		routes = append(routes, meshes[len(meshes)-1].NewRouter().FindRoute(0, 0, 0))
	}
	var now, totalDelay time.Duration
	var sentCount, arrivedCount float64
	for periodEnd := period; periodEnd <= duration; periodEnd += period {
		for ; now < periodEnd; now += time.Duration(random.ExpFloat64() * float64(meanBurstLength*airtime) / load) {
			route := routes[int(min(random.Float64(), random.Float64())*float64(machineCount))]
			for range burstLengths[random.IntN(len(burstLengths))] {
				sentCount++
				if delay, hasArrived := route.TransmitPacket(now, testPacketBytes, false); hasArrived {
					totalDelay, arrivedCount = totalDelay+delay, arrivedCount+1
				}
			}
		}
		samples := make([]Sample, machineCount)
		for index, m := range meshes {
			samples[index] = m.ReadSample(periodEnd)
			samples[index].Usage, totals[index] = samples[index].Usage.Subtract(totals[index]), samples[index].Usage
		}
		for index, allocations := range AllocateHops(samples, period) {
			meshes[index].SetAllocations(allocations, periodEnd)
		}
	}
	return totalDelay / time.Duration(arrivedCount), arrivedCount * float64(airtime) / float64(duration), 1 - arrivedCount/sentCount
}

func TestAllocationsOfSeveralMachinesActLikeOneQueue(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.4, 0.7, 0.9, 1.1, 2} {
		expectedDelay, expectedUtilization, expectedDropRatio := simulateMachines(1, load)
		for _, machineCount := range []int{3, 10} {
			delay, utilization, dropRatio := simulateMachines(machineCount, load)
			require.InDelta(t, expectedUtilization, utilization, 0.05, "load %v on %d machines", load, machineCount)
			require.InDelta(t, expectedDropRatio, dropRatio, 0.01+expectedDropRatio/2, "load %v on %d machines", load, machineCount)
			require.InDelta(t, expectedDelay, delay, float64(15*time.Millisecond), "load %v on %d machines", load, machineCount)
		}
	}
}
