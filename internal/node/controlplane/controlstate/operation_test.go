package controlstate

import (
	"cmp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

var (
	upMember   = ident.Member{Name: "a", Disk: 1, Incarnation: 1}
	restarted  = ident.Member{Name: "a", Disk: 1, Incarnation: 2}
	downMember = ident.Member{Name: "b", Disk: 2, Incarnation: 1}
	sourceTask = ident.NewTaskID(1, 0, 0)
	sinkTasks  = []ident.TaskID{ident.NewTaskID(1, 1, 0), ident.NewTaskID(1, 1, 1)}
)

func newSpec(name string, sinkParallelism uint32) *furrowv1.PipelineSpec {
	return &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{
		{Name: "source", Parallelism: 1},
		{Name: "sink", Parallelism: sinkParallelism, Inputs: []string{"source"}},
	}}
}

func mustApply(t require.TestingT, state *State, operations ...Operation) Change {
	results, change := state.Apply(operations...)
	for _, result := range results {
		require.NoError(t, result)
	}
	return change
}

func setWitness(task ident.TaskID, epoch, generation uint64, member ident.Member) SetWitnesses {
	return SetWitnesses{Tasks: []TaskWitnessChange{{task, epoch, generation}}, Members: []ident.Member{member}}
}

// newExampleState has two nodes, a revoked name, and one pipeline whose source task is placed.
func newExampleState(t require.TestingT) *State {
	state := NewState()
	state.Bootstrap(9, Node{Member: upMember, Labels: map[string]string{"class": "mast"}})
	mustApply(t, state,
		Join{Node{Member: downMember}}, MarkDown{downMember, 1}, Revoke{"stolen"}, CreatePipeline{1, newSpec("p", 2)},
		Assign{Task: sourceTask, Owner: upMember, Standby: "b"}, setWitness(sourceTask, 1, 2, upMember),
	)
	return state
}

func requireEqualStates(t require.TestingT, expected, actual *State) {
	if !proto.Equal(expected.Encode(), actual.Encode()) {
		require.Failf(t, "states differ", "expected %v\nactual %v", expected.Encode(), actual.Encode())
	}
}

func TestFailedPreconditionChangesNothing(t *testing.T) {
	for code, operations := range map[errcode.Code][]Operation{
		errcode.InvalidArgument: {
			Join{}, Revoke{}, RevokeToken{}, CreatePipeline{ID: 2}, CreatePipeline{1 << 60, newSpec("q", 1)},
			CreatePipeline{2, newSpec("q", ident.MaxParallelism+1)}, setWitness(sourceTask, 1, 0, upMember), ReleaseTask{Task: sourceTask},
		},
		errcode.PermissionDenied: {Join{Node{Member: ident.Member{Name: "stolen"}}}},
		errcode.AlreadyExists:    {CreatePipeline{1, newSpec("q", 1)}, CreatePipeline{2, newSpec("p", 1)}},
		errcode.InvalidSpec: {
			UpdatePipeline{1, 1, newSpec("p", ident.MaxParallelism+1), nil, nil}, UpdatePipeline{1, 1, newSpec("q", 2), nil, nil},
			UpdatePipeline{1, 1, &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{{Name: "sink"}}}, nil, nil},
		},
		errcode.NotFound: {
			Drain{}, MarkDown{}, Remove{}, UpdatePipeline{ID: 2}, SetPaused{ID: 2}, DeletePipeline{2}, ReadPipeline{2},
			Assign{Task: sourceTask + 1},
		},
		errcode.Conflict: {
			Join{Node{Member: restarted, JoinCount: 1}}, MarkDown{upMember, 2}, MarkDown{restarted, 1}, Drain{restarted},
			Drain{downMember}, CancelDrain{downMember}, CancelDrain{restarted},
			Remove{upMember, 1}, Remove{downMember, 2}, UpdatePipeline{1, 2, newSpec("p", 2), nil, nil},
			Assign{Task: sourceTask, Epoch: 0}, SetStandby{Task: sourceTask, Epoch: 2},
			setWitness(sourceTask, 1, 1, upMember), setWitness(sourceTask, 1, 2, downMember),
			SetWitnesses{[]TaskWitnessChange{{sourceTask, 1, 3}, {sinkTasks[0], 1, 1}}, []ident.Member{downMember}},
		},
	} {
		for _, operation := range operations {
			state := newExampleState(t)
			results, change := state.Apply(operation)
			require.Equal(t, code, errcode.Of(results[0]), operation.String())
			require.True(t, change.IsEmpty(), operation.String())
			requireEqualStates(t, newExampleState(t), state)
		}
	}
}

func TestIndexesFollowChangesAndLeaveReturnedSlicesIntact(t *testing.T) {
	state := newExampleState(t)
	require.Equal(t, sinkTasks, state.DownstreamTasks(sourceTask))
	require.Equal(t, []ident.TaskID{sourceTask}, state.UpstreamTasks(sinkTasks[1]))

	unplaced := state.TasksOwnedBy("")
	change := mustApply(t, state, Assign{Task: sinkTasks[0], Owner: upMember, Standby: "b"})
	require.Equal(t, Change{Tasks: sinkTasks[:1]}, change)
	require.Len(t, state.TasksOwnedBy("a"), 2)
	require.Len(t, state.TasksWithStandby("b"), 2)
	require.Equal(t, unplaced[1:], state.TasksOwnedBy(""))
	require.Equal(t, Task{ID: sinkTasks[0], Version: 1}, *unplaced[0])

	require.Len(t, mustApply(t, state, DeletePipeline{1}).Tasks, 3)
	require.Empty(t, state.tasksByOwner)
	require.Empty(t, state.tasksByStandby)
	mustApply(t, state, CreatePipeline{2, newSpec("p", 1)})
}

func TestOverlayIsVisibleOnlyToReaders(t *testing.T) {
	source, state := newExampleState(t), newExampleState(t)
	moves := []Operation{
		Assign{Task: sourceTask, Epoch: 1, Owner: restarted},
		Assign{Task: sourceTask, Epoch: 2},
		Assign{Task: sourceTask, Epoch: 3, Owner: downMember},
	}
	mustApply(t, source, moves[:2]...)
	olderSnapshot, err := DecodeState(source.Encode())
	require.NoError(t, err)
	mustApply(t, source, moves[2])
	newest := source.TasksOwnedBy("b")

	state.Overlay(newest[0])
	require.Equal(t, Change{Tasks: []ident.TaskID{sourceTask}}, state.TakeChange())
	requireEqualStates(t, newExampleState(t), state)
	require.True(t, mustApply(t, state, moves[0]).IsEmpty())
	state.Replace(olderSnapshot)
	require.True(t, state.TakeChange().IsEmpty())
	require.Equal(t, newest, state.TasksOwnedBy("b"))

	mustApply(t, state, moves[2])
	requireEqualStates(t, source, state)
	require.Empty(t, state.shadowedTasks)
}

func TestReplaceReportsExactlyTheDifferences(t *testing.T) {
	state, newer := newExampleState(t), newExampleState(t)
	expected := mustApply(t, newer, Remove{downMember, 1}, Revoke{"c"}, RevokeToken{"A"}, CreatePipeline{2, newSpec("q", 1)}, SetStandby{sourceTask, 1, "c", "b", 5})
	state.Replace(newer)
	require.Equal(t, expected, state.TakeChange())
}

func TestRequestHistoryIsBoundedAndKeepsSubmissions(t *testing.T) {
	const epochRequestCount = 500
	state := newExampleState(t)
	state.Execute(Request{ID: 1, IsSubmission: true})
	for id := uint64(2); id < 10*RetainedRequestCount; id++ {
		state.Execute(Request{ID: id})
		if id%epochRequestCount == 0 {
			state.Reconfigure(state.Voters())
		}
		require.True(t, id <= RetainedRequestCount || state.HasExecuted(id-RetainedRequestCount))
		require.LessOrEqual(t, len(state.proposals.verdicts), RetainedRequestCount+2*epochRequestCount)
	}
	require.True(t, state.HasExecuted(1))
}

func TestTokenRevocationSurvivesSnapshot(t *testing.T) {
	state := newExampleState(t)
	mustApply(t, state, RevokeToken{"A"})
	restored, err := DecodeState(state.Encode())
	require.NoError(t, err)
	require.True(t, restored.IsTokenRevoked("A"))
	require.False(t, restored.IsTokenRevoked("B") || restored.IsRevoked("A"))
}

func TestAssignSkipsEpochsOnlyInClustersWhoseStoredCommandsDo(t *testing.T) {
	for _, test := range []struct {
		voterCount, restartCount       int
		configEpoch, expectedIncrement uint64
	}{{3, 1, 1, 1}, {3, 2, 1, 101}, {3, 3, 1, 101}, {5, 5, 1, 1}, {3, 3, ident.FoundingConfigEpoch, 1}} {
		state := newExampleState(t)
		state.configEpoch = test.configEpoch
		voters := slices.Clone(state.Voters())
		for len(voters) < test.voterCount {
			voters = append(voters, ident.Member{Name: "voter" + strconv.Itoa(len(voters))})
		}
		state.Reconfigure(voters)
		for index := range test.restartCount {
			voters[index].Incarnation++
		}
		state.Reconfigure(voters)

		restored := copyState(t, state)
		previous := slices.MaxFunc(restored.listReplicatedTasks(), func(a, b *Task) int { return cmp.Compare(a.Epoch, b.Epoch) })
		mustApply(t, restored, Assign{Task: previous.ID, Epoch: previous.Epoch, Owner: voters[0]})
		assigned, _ := restored.Task(previous.ID)
		require.Equal(t, previous.Epoch+test.expectedIncrement, assigned.Epoch, "%+v", test)
	}
}
