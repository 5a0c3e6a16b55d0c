package coordinator

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

const testScenario = `
name: test
duration: 1m
zones: 3
nodes: [{class: drone, count: 2, disk_limit: 1GiB, fsync_delay: 7ms}, {class: mast, count: 4, disk_limit: 1GiB}]
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 20Mbit, fades: {mean_interval: 60s, min: 100ms, max: 300ms}}
pipelines: [{name: p, count: 2, stages: [{name: source}, {name: sink, inputs: [source]}]}]
`

// newTestFleet returns running nodes a to f without processes. The voters are a, b and c. The sources are on a and c,
// and the sinks on b and d. The last is the busiest task, and has replicas on f and e.
func newTestFleet(t *testing.T, faultFields string) (*fleet, scenario.Fault) {
	parsed, err := scenario.Parse([]byte(testScenario + "faults: [{" + faultFields + "}]"))
	require.NoError(t, err)
	s := &session{scenario: parsed, plan: workload.NewPlan(parsed.Pipelines, 1), origin: time.Now(), merger: history.NewMerger(1)}
	s.tasks = measure.NewTaskTable(s.plan)
	f := newFleet(s, nil, &clientControl{session: s})
	for index, letter := range "abcdef" {
		n := &node{name: string(letter), zone: index % 3, class: &parsed.Nodes[min(index/2, 1)], isRunning: true, lacksQuorumSince: never}
		n.addresses.Peer = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index))
		f.nodes, f.byName[n.name] = append(f.nodes, n), n
	}
	f.isMeasured, f.voters = true, history.VotersChanged{ConfigEpoch: 2, Disks: map[string]uint64{"a": 1, "b": 2, "c": 3}}
	for index, id := range s.plan.Topology.ListAllTasks() {
		acquired := &history.Trace{Message: history.TaskAcquired, Task: fmt.Sprintf("%d.%d.0", index/2, index%2), Pipeline: fmt.Sprint("p-", index/2), Epoch: 1}
		f.observe(checker.Record{Node: f.nodes[index].name, Event: acquired})
		f.observe(checker.Record{Event: &checker.Stepped{Task: id, Position: checker.Position{Step: uint64(index)}}})
	}
	f.observe(checker.Record{Event: &history.Trace{Message: history.LogRepaired, Task: "1.1.0", Epoch: 1, Replicas: []string{"d", "f", "e"}}})
	return f, parsed.Faults[0]
}

func (f *fleet) addFault(definition scenario.Fault, names string) {
	added := &fault{Fault: definition, logged: &measure.Fault{}}
	for _, letter := range names {
		n := f.byName[string(letter)]
		n.faults = append(n.faults, added)
	}
}

func TestSelectorsDrawFromAllTheirCandidatesAndNoOthers(t *testing.T) {
	for selector, expected := range map[string]struct {
		count      int
		candidates string
	}{
		"all: true":                         {6, "abcdef"},
		"zones: 1":                          {2, "bcef"},
		"zones: 3":                          {4, "bcef"},
		"random: 2":                         {2, "bcdef"},
		"class: mast, random: 3":            {3, "cdef"},
		"class: drone":                      {2, "ab"},
		"voters: majority":                  {2, "abc"},
		"voters: all":                       {3, "abc"},
		"holders_of_busiest_task: 1":        {1, "d"},
		"holders_of_busiest_task: 2":        {2, "df"},
		"holders_of_busiest_task: 3":        {3, "def"},
		"hosts_of_stage: sink, random: 1":   {1, "bd"},
		"hosts_of_stage: source, random: 2": {1, "c"},
	} {
		f, definition := newTestFleet(t, "action: kill, select: {"+selector+"}")
		f.addFault(scenario.Fault{Action: scenario.Pause}, "a")
		wasSelected := map[byte]bool{}
		for draw := range 50 {
			selected := f.selectNodes(definition.Select, f.newRandom(draw))
			require.Len(t, selected, expected.count, selector)
			for _, n := range selected {
				wasSelected[n.name[0]] = true
			}
		}
		require.Equal(t, expected.candidates, string(slices.Sorted(maps.Keys(wasSelected))), selector)
	}
}

func TestSelectorsOfClientActionsChoosePipelines(t *testing.T) {
	f, _ := newTestFleet(t, "action: stall_consumer")
	require.ElementsMatch(t, []int{0, 1}, f.selectPipelines(scenario.Selector{All: true}, f.newRandom()))
	require.Len(t, f.selectPipelines(scenario.Selector{Random: 1}, f.newRandom()), 1)
	require.Equal(t, []int{1}, f.selectPipelines(scenario.Selector{HoldersOfBusiestTask: 1}, f.newRandom()))
}

func TestCellsSelectNodesWhereTheyHaveRoamed(t *testing.T) {
	t.Parallel()
	f, _ := newTestFleet(t, "select: {random: 1}, action: pause")
	f.mesh = radio.NewMesh(mesh.Config{CellCount: 3, ColumnCount: 3})
	for _, n := range f.nodes {
		n.cell = n.zone
	}
	f.moveToAdjacentCells(&fault{logged: &measure.Fault{}, nodes: []*node{f.byName["a"]}})
	require.Equal(t, 1, f.computeConditions(f.byName["a"]).Radio.Cell)
	listGroups := func(selector scenario.Selector) []string {
		groups := map[string]bool{}
		for draw := range 30 {
			names := ""
			for _, n := range f.selectNodes(selector, f.newRandom(draw)) {
				names += n.name
			}
			groups[names] = true
		}
		return slices.Sorted(maps.Keys(groups))
	}
	require.Equal(t, []string{"abe", "cf", "d"}, listGroups(scenario.Selector{Cells: 1}))
	require.Equal(t, []string{"ad", "be", "cf"}, listGroups(scenario.Selector{Zones: 1}))
}
