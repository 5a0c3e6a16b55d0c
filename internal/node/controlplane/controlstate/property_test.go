package controlstate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/platform"
)

// listOperations returns every kind of operation over a domain small enough that most pairs share an argument.
func listOperations() []Operation {
	operations := []Operation{RevokeToken{"A"}, RevokeToken{"B"}, SetFadeTimeout{time.Second}, SetFadeTimeout{2 * time.Second}}
	operations = append(operations, newSetSecret("s", 1), newSetSecret("s", 2), DeleteSecret{"s"},
		CreatePipeline{2, newSpecWithSecret("q", "s")}, UpdatePipeline{ID: 1, Revision: 1, Spec: newSpecWithSecret("p", "s")})
	for _, member := range []ident.Member{upMember, restarted, downMember} {
		operations = append(operations,
			Join{Node{Member: member, Zone: "z"}}, MarkDown{member, 1}, Drain{member}, CancelDrain{member}, Remove{member, 1}, Revoke{member.Name},
			SetSpoolDisk{member, true}, SetSpoolDisk{member, false}, SetCell{member, "y"},
			SetLinkReport{LinkReport{member.Name, 1, 2, true, true, true, true}}, SetCellReport{CellReport{member.Name, true, []string{"y"}}},
			SetSurvey{Survey{Cell: member.Name}}, SetSurvey{Survey{member.Name, time.Millisecond, []Distance{{"y", time.Second}}}})
	}
	for id := ident.PipelineID(1); id <= 2; id++ {
		task := ident.NewTaskID(id, 0, 0)
		operations = append(operations,
			CreatePipeline{id, newSpec("p", 2)}, CreatePipeline{id, newSpec("q", 2)}, UpdatePipeline{id, 1, newSpec("p", 2), nil, nil},
			UpdatePipeline{id, 1, newSpecWithCode("b"), nil, nil}, UpdatePipeline{id, 2, newSpecWithCode("c"), nil, nil}, SetMinRevision{task, 1, 2},
			UpdatePipeline{id, 1, newSpec("p", 3), nil, nil}, ReleaseTask{Task: task},
			SetPaused{id, true}, SetHome{id, "y"}, SetHome{id, "z"}, DeletePipeline{id}, ReadPipeline{id},
			RecordConsumerDeletion{id, "c", false, map[ident.TaskID]uint64{task: 5}, []uint32{1}},
			SetImport{task, 7, 1, false}, SetImport{task, 7, 1, true}, ReportConsumers{Task: task}, ReportDeadLetters{task}, EndTask{task},
			SetOrphanedConsumer{task, &controlstatepb.InheritedConsumer{Name: "c"}, false},
			Assign{task, 0, upMember, "b", "c", false, false}, Assign{task, 1, downMember, "a", "", false, false}, Assign{task, 1, upMember, "b", "", true, false},
			Assign{task, 1, upMember, "", "", true, true},
			SetStandby{task, 1, "c", "b", 5}, SetLoad{task, 1, 50},
			SetRecovery{task, 1, Recovery{true, true, []ident.Member{upMember}, []ident.Member{downMember}}}, SetRecovery{task, 1, Recovery{}},
			setWitness(task, 1, 3, downMember),
			SetWitnessesByDelta{[]TaskWitnessChange{{ident.NewTaskID(id, 1, 0), 0, 1}}, sourceTask, 1, []ident.Member{downMember}, hashMembers([]ident.Member{upMember, downMember})})
	}
	return operations
}

func haveConflict(first, second Request) bool {
	writesKeyOf := func(writer, other ConflictKeys) bool {
		return slices.ContainsFunc(writer.Writes, func(key uint64) bool {
			return slices.Contains(other.Reads, key) || slices.Contains(other.Writes, key)
		})
	}
	firstKeys, secondKeys := ListConflictKeys(first), ListConflictKeys(second)
	return writesKeyOf(firstKeys, secondKeys) || writesKeyOf(secondKeys, firstKeys)
}

func copyState(t require.TestingT, state *State, requests ...Request) *State {
	var snapshot controlstatepb.Snapshot
	require.NoError(t, snapshot.UnmarshalVT(platform.Encode(state.Encode())))
	copied, err := DecodeState(&snapshot)
	require.NoError(t, err)
	for _, request := range requests {
		copied.Execute(request)
	}
	return copied
}

// Snapshots include the verdicts, so this also compares the results that clients see.
func TestRequestsWithoutConflictCommute(t *testing.T) {
	operations := listOperations()
	rapid.Check(t, func(t *rapid.T) {
		state := newExampleState(t)
		state.Apply(rapid.SliceOfN(rapid.SampledFrom(operations), 0, 6).Draw(t, "history")...)
		requireEqualStates(t, state, copyState(t, state))
		first := Request{ID: 1, Operations: rapid.SliceOfN(rapid.SampledFrom(operations), 1, 2).Draw(t, "first")}
		checkCommutation(t, state, first, rapid.Uint64Range(1, 3).Draw(t, "secondID"))
	})
	for _, operation := range operations {
		checkCommutation(t, newExampleState(t), Request{ID: 1, Operations: []Operation{operation}}, 2)
	}
}

func checkCommutation(t require.TestingT, state *State, first Request, secondID uint64) {
	for _, operation := range listOperations() {
		if second := (Request{ID: secondID, Operations: []Operation{operation}}); !haveConflict(first, second) {
			requireEqualStates(t, copyState(t, state, first, second), copyState(t, state, second, first))
		}
	}
}

func TestFailoversOfDifferentNodesDoNotConflict(t *testing.T) {
	require.False(t, haveConflict(
		Request{ID: 1, Operations: []Operation{MarkDown{upMember, 1}, Assign{Task: sourceTask, Owner: downMember}}},
		Request{ID: 2, Operations: []Operation{MarkDown{downMember, 1}, Assign{Task: sinkTasks[0], Owner: upMember}}},
	))
}

func TestRequestEncodingRoundTrips(t *testing.T) {
	expected := Request{ID: 7, IsSubmission: true, Operations: listOperations()}
	actual, err := DecodeRequest(expected.Encode())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// A request that left a state without a decodable snapshot would stop every later join.
func FuzzDecodeRequest(f *testing.F) {
	for _, operation := range append(listOperations(), setWitness(sourceTask, 1, 3, ident.Member{})) {
		f.Add(platform.Encode(Request{ID: 1, Operations: []Operation{operation}}.Encode()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded controlstatepb.Request
		if encoded.UnmarshalVT(data) != nil {
			return
		}
		if request, err := DecodeRequest(&encoded); err == nil {
			state := copyState(t, newExampleState(t), request)
			_, found := state.FindResults(request)
			require.Equal(t, request.ID != 0, found)
			requireEqualStates(t, state, copyState(t, state))
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	f.Add(platform.Encode(copyState(f, newExampleState(f), Request{ID: 1, Operations: []Operation{ReadPipeline{2}}}).Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var snapshot controlstatepb.Snapshot
		if snapshot.UnmarshalVT(data) != nil {
			return
		}
		if state, err := DecodeState(&snapshot); err == nil {
			state.FindResults(Request{ID: 1, Operations: listOperations()})
			state.Apply(listOperations()...)
			state.Reconfigure(state.Voters())
			requireEqualStates(t, state, copyState(t, state))
		}
	})
}
