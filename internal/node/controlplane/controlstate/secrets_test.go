package controlstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newSetSecret(name string, keyID uint64) SetSecret {
	return SetSecret{&Secret{Name: name, KeyId: keyID, Ciphertext: []byte{1}}}
}

func newSpecWithSecret(pipelineName, secretName string) *furrowv1.PipelineSpec {
	definition := newSpec(pipelineName, 2)
	definition.Stages[0].Secrets = map[string]string{"KEY": secretName}
	return definition
}

func requireFailure(t *testing.T, state *State, operation Operation, expected errcode.Code) {
	results, _ := state.Apply(operation)
	require.Equal(t, expected, errcode.Of(results[0]), "%s", operation)
}

func TestNoStageRefersToMissingSecret(t *testing.T) {
	state, update := newExampleState(t), UpdatePipeline{ID: 1, Revision: 1, Spec: newSpecWithSecret("p", "s")}
	requireFailure(t, state, update, errcode.InvalidSpec)
	requireFailure(t, state, CreatePipeline{2, newSpecWithSecret("q", "s")}, errcode.InvalidSpec)
	requireFailure(t, state, DeleteSecret{"s"}, errcode.NotFound)

	// Each state has a use that one operation ends, and that operation must be ordered against the deletion.
	requireInUse := func() {
		requireFailure(t, state, DeleteSecret{"s"}, errcode.Conflict)
		checkCommutation(t, state, Request{ID: 1, Operations: []Operation{DeleteSecret{"s"}}}, 2)
	}
	mustApply(t, state, newSetSecret("s", 1), update)
	requireInUse()
	mustApply(t, state, UpdatePipeline{ID: 1, Revision: 2, Spec: newSpecWithCode("b")})
	requireInUse() // The retired code may have to replay its steps.
	release := SetMinRevision{sourceTask, 1, 3}
	require.True(t, haveConflict(Request{ID: 1, Operations: []Operation{release}}, Request{ID: 2, Operations: []Operation{DeleteSecret{"s"}}}))
	mustApply(t, state, release, DeleteSecret{"s"})
	require.Empty(t, state.Secrets())
}

func TestRotationChangesOnlyTheSecret(t *testing.T) {
	state := newExampleState(t)
	mustApply(t, state, newSetSecret("s", 1), CreatePipeline{2, newSpecWithSecret("q", "s")})
	previous := copyState(t, state)
	require.Equal(t, Change{Secrets: []string{"s"}}, mustApply(t, state, newSetSecret("s", 2)))
	previous.Replace(copyState(t, state))
	require.Equal(t, Change{Secrets: []string{"s"}}, previous.TakeChange())
	record, _ := previous.Secret("s")
	require.Equal(t, []uint64{2, 2}, []uint64{record.GetKeyId(), record.GetVersion()})
}

func TestSecretCountIsLimited(t *testing.T) {
	state := newExampleState(t)
	for index := range MaxSecretCount {
		mustApply(t, state, newSetSecret(fmt.Sprint(index), 1))
	}
	requireFailure(t, state, newSetSecret("other", 1), errcode.TooLarge)
	mustApply(t, state, newSetSecret("0", 2))
}
