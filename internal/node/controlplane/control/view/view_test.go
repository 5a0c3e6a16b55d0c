package view

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestCoversIsSetInclusion(t *testing.T) {
	instanceLists := rapid.SliceOf(rapid.Custom(func(t *rapid.T) epaxos.InstanceID {
		return epaxos.InstanceID{Coordinator: rapid.IntRange(0, 1).Draw(t, "coordinator"), Index: rapid.Uint64Range(1, 4).Draw(t, "index")}
	}))
	buildPosition := func(ids []epaxos.InstanceID) Position {
		position := Position{epoch: 1}
		for _, id := range ids {
			position = DecodePosition(position.addInstances(id).Encode())
		}
		return position
	}
	rapid.Check(t, func(t *rapid.T) {
		first, second := instanceLists.Draw(t, "first"), instanceLists.Draw(t, "second")
		isSubset := !slices.ContainsFunc(second, func(id epaxos.InstanceID) bool { return !slices.Contains(first, id) })
		require.Equal(t, isSubset, buildPosition(first).Covers(buildPosition(second)))
	})
}

// startView returns a host whose view, which each start reloads, has founded a cluster.
func startView(world *sim.World, name string) (*sim.Host, func() *View) {
	var view *View
	host := world.AddHost(name, func(env platform.Env) { view = Load(env) })
	host.Start()
	view.Fork(func(state *controlstate.State) {
		state.Bootstrap(1, controlstate.Node{Member: ident.Member{Name: "a"}})
	})
	return host, func() *View { return view }
}

func applyNops(view *View, coordinator, count int) {
	for range count {
		id := epaxos.InstanceID{Coordinator: coordinator, Index: view.position.prefixes[coordinator] + 1}
		view.Apply(NewEntry(view.position.epoch, id, epaxos.Command{}))
	}
}

func TestInstallIgnoresSnapshotThatLacksAnEntry(t *testing.T) {
	world := sim.NewWorld(1)
	_, getSource := startView(world, "a")
	_, getTarget := startView(world, "b")
	source, target := getSource(), getTarget()
	applyNops(source, 0, 5)
	applyNops(target, 1, 1)
	expected := target.Position()
	require.NoError(t, target.Install(encodeSnapshot(source.state, source.position)))
	require.Equal(t, expected, target.Position())

	applyNops(source, 1, 1)
	require.NoError(t, target.Install(encodeSnapshot(source.state, source.position)))
	require.Equal(t, source.Position(), target.Position())
}

func TestPowerLossDuringCheckpointKeepsSyncedPosition(t *testing.T) {
	for seed := range uint64(20) {
		world := sim.NewWorld(seed)
		host, getView := startView(world, "a")
		view := getView()
		for view.storage.remainingBytes > 2*entryOverheadBytes {
			applyNops(view, 0, 1)
		}
		world.RunFor(2 * syncDelay)
		synced, checkpoint := view.Position(), view.storage.checkpoint
		applyNops(view, 0, 5)
		world.RunFor(time.Nanosecond)
		require.Greater(t, view.storage.checkpoint, checkpoint)
		host.Crash()
		host.Start()
		require.True(t, getView().Position().Covers(synced))
		require.Len(t, host.Env().Store.ListStreams(platform.SpaceControl), 1)
	}
}

// buildFleetState returns 600 nodes, 1,000 pipelines and 5,000 placed tasks. Each operation passes through its wire
// form, so that the records share no more memory than in production.
func buildFleetState(t testing.TB) *controlstate.State {
	state, random := controlstate.NewState(), rand.New(rand.NewPCG(1, 1))
	execute := func(operation controlstate.Operation) {
		encoded := controlstate.Request{ID: random.Uint64(), Operations: []controlstate.Operation{operation}}.Encode()
		payload := platform.Encode(encoded)
		encoded.Reset()
		require.NoError(t, encoded.UnmarshalVT(payload))
		request, err := controlstate.DecodeRequest(encoded)
		require.NoError(t, err)
		state.Execute(request)
		require.False(t, state.TakeChange().IsEmpty())
		if state.CountEpochRequests() == 2048 {
			state.Reconfigure([]ident.Member{state.Nodes()[0].Member})
		}
	}
	members := make([]ident.Member, 600)
	for index := range members {
		members[index] = ident.Member{Name: fmt.Sprint("tractor-", index), Disk: random.Uint64(), Incarnation: random.Uint64()}
		execute(controlstate.Join{Node: controlstate.Node{
			Member: members[index], Address: fmt.Sprint("192.0.2.1:", index), APIAddress: fmt.Sprint("192.0.2.2:", index),
			Zone: fmt.Sprint("zone-", index%12), Labels: map[string]string{"class": "tractor"},
			Handlers: []string{"identity", "count", "ingest", "detect", "aggregate", "yield_map"},
		}})
	}
	for pipelineIndex := range 1000 {
		id, spec := ident.NewPipelineID(random.Uint64()), &furrowv1.PipelineSpec{Name: fmt.Sprint("survey-", pipelineIndex)}
		var inputs []string
		for index, name := range []string{"ingest", "detect", "aggregate", "yield_map"} {
			spec.Stages = append(spec.Stages, &furrowv1.StageSpec{
				Name: name, Handler: name, Inputs: inputs, Parallelism: []uint32{1, 2, 1, 1}[index],
				Constraints: map[string]string{"class": "tractor"},
			})
			inputs = []string{name}
		}
		execute(controlstate.CreatePipeline{ID: id, Spec: spec})
		var witnesses []ident.Member
		for range 11 {
			witnesses = append(witnesses, members[random.IntN(len(members))])
		}
		for _, task := range state.TasksOfPipeline(id) {
			owner := random.IntN(len(members))
			execute(controlstate.Assign{Task: task.ID, Owner: members[owner], Standby: members[random.IntN(len(members))].Name})
			execute(controlstate.SetWitnesses{
				Tasks: []controlstate.TaskWitnessChange{{Task: task.ID, Epoch: 1, Generation: 1}}, Members: witnesses,
			})
		}
	}
	return state
}

func measureHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func TestFleetStateIsCompact(t *testing.T) {
	heapBefore := measureHeap()
	state := buildFleetState(t)
	heapBytes := measureHeap() - heapBefore
	snapshot := encodeSnapshot(state, Position{epoch: state.ConfigEpoch()})
	t.Logf("heap: %d bytes; snapshot: %d bytes, %d compressed", heapBytes, state.Encode().SizeVT(), len(snapshot))
	require.Less(t, heapBytes, uint64(5<<20))
	require.Less(t, len(snapshot), 256<<10)
}

func TestCheckpointIsEncodedInShortEventsWhileEntriesArrive(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(1)
	host, getView := startView(world, "a")
	view := getView()
	view.Fork(func(state *controlstate.State) { state.Replace(buildFleetState(t)) })
	checkpoint, eventCount := view.storage.checkpoint, 0
	view.storage.remainingBytes = 0
	for ; view.storage.checkpoint == checkpoint; eventCount++ {
		deletion := controlstate.Request{Operations: []controlstate.Operation{controlstate.DeletePipeline{ID: view.state.Pipelines()[eventCount*9].ID}}}
		batch := &controlstatepb.Batch{Requests: []*controlstatepb.Request{deletion.Encode()}}
		view.Apply(NewEntry(view.position.epoch, epaxos.InstanceID{Index: uint64(eventCount + 1)}, epaxos.Command{Payload: platform.Encode(batch)}))
		world.RunFor(partInterval)
	}
	require.Greater(t, eventCount, 5000/recordsPerPart)

	world.RunFor(2 * syncDelay)
	host.Crash()
	host.Start()
	require.Equal(t, view.Position(), getView().Position())
	require.True(t, proto.Equal(view.state.Encode(), getView().state.Encode()))
}

func TestBacklogGrowsWithTheCluster(t *testing.T) {
	t.Parallel()
	for nodeCount, isRetained := range map[int]bool{100: false, 2000: true} {
		_, getView := startView(sim.NewWorld(1), "a")
		view := getView()
		for index := range nodeCount {
			view.state.Apply(controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: fmt.Sprint("n", index)}}})
		}
		position := view.Position()
		applyNops(view, 0, 2*minBacklogBytes/entryOverheadBytes)
		_, found := view.ListEntriesAfter(position)
		require.Equal(t, isRetained, found, "%d nodes", nodeCount)
	}
}

func TestDecodedSnapshotSharesOnlyUnchangedDefinitions(t *testing.T) {
	t.Parallel()
	state := buildFleetState(t)
	position := Position{epoch: state.ConfigEpoch()}
	changed := state.Encode()
	record := changed.GetPipelines()[len(changed.GetPipelines())-1]
	record.Spec = proto.CloneOf(record.GetSpec())
	record.Spec.Stages[0].Handler = "other"
	known, err := controlstate.DecodeState(changed)
	require.NoError(t, err)

	decoded, _, err := decodeSnapshot(encodeSnapshot(state, position), known)
	require.NoError(t, err)
	require.True(t, proto.Equal(state.Encode(), decoded.Encode()))
	for index, pipeline := range decoded.Pipelines() {
		require.Equal(t, uint64(pipeline.ID) != record.GetId(), pipeline.Spec == known.Pipelines()[index].Spec)
	}
}

func BenchmarkFleetState(b *testing.B) {
	state := buildFleetState(b)
	position := Position{epoch: state.ConfigEpoch()}
	b.Run("assign", func(b *testing.B) {
		nodes, pipelines := state.Nodes(), state.Pipelines()
		for index := 0; b.Loop(); index++ {
			task := state.TasksOfPipeline(pipelines[index%len(pipelines)].ID)[0]
			state.Apply(controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: nodes[index%len(nodes)].Member, Standby: task.Owner.Name})
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeSnapshot(state, position)
		}
	})
	b.Run("start encoding", func(b *testing.B) {
		for b.Loop() {
			newSnapshotWriter(state, position).writePart()
		}
	})
	b.Run("decode", func(b *testing.B) {
		snapshot := encodeSnapshot(state, position)
		for b.Loop() {
			_, _, err := decodeSnapshot(snapshot, state)
			require.NoError(b, err)
		}
	})
}
