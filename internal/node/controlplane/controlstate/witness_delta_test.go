package controlstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
)

func newWitnessChange(task ident.TaskID, epoch, generation uint64, firstMemberIndex int) SetWitnesses {
	change := SetWitnesses{Tasks: []TaskWitnessChange{{task, epoch, generation}}}
	for index := range 11 {
		change.Members = append(change.Members, ident.Member{Name: fmt.Sprintf("tractor-%04d", firstMemberIndex+index), Disk: 1 << 63, Incarnation: 1 << 63})
	}
	return change
}

func TestShortenedWitnessChangeHasTheSameEffect(t *testing.T) {
	t.Parallel()
	state, expected := newExampleState(t), newExampleState(t)
	mustApply(t, state, newWitnessChange(sourceTask, 1, 3, 0))
	mustApply(t, expected, newWitnessChange(sourceTask, 1, 3, 0))
	// The second change repeats the first, and the third takes the set of another task.
	for index, change := range []SetWitnesses{newWitnessChange(sourceTask, 1, 4, 2), newWitnessChange(sourceTask, 1, 4, 2), newWitnessChange(sinkTasks[0], 0, 1, 2)} {
		shortened := state.ShortenWitnessChange(change)
		require.Less(t, shortened.encode().SizeVT(), change.encode().SizeVT()/[]int{3, 8, 8}[index])
		mustApply(t, state, decodeOperation(shortened.encode()))
		mustApply(t, expected, change)
		requireEqualStates(t, expected, state)
	}
	source, _ := state.Task(sourceTask)
	sink, _ := state.Task(sinkTasks[0])
	require.Same(t, &source.Witnesses.Members[0], &sink.Witnesses.Members[0])
}

func TestShortenedWitnessChangeFailsIfItsBaseHasChanged(t *testing.T) {
	t.Parallel()
	state := newExampleState(t)
	mustApply(t, state, newWitnessChange(sourceTask, 1, 3, 0))
	shortened := state.ShortenWitnessChange(newWitnessChange(sinkTasks[0], 0, 1, 0))
	mustApply(t, state, newWitnessChange(sourceTask, 1, 4, 1))
	results, change := state.Apply(shortened)
	require.Equal(t, errcode.Conflict, errcode.Of(results[0]))
	require.True(t, change.IsEmpty())
}

func TestWitnessChangeIsNotShortenedBelowProtocol4(t *testing.T) {
	t.Parallel()
	state := newExampleState(t)
	state.protocolVersion = PreviousProtocolVersion
	mustApply(t, state, newWitnessChange(sourceTask, 1, 3, 0))
	require.IsType(t, SetWitnesses{}, state.ShortenWitnessChange(newWitnessChange(sourceTask, 1, 4, 1)))
}
