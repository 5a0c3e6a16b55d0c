package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// MaxSecretCount bounds the secrets of a cluster, whose ciphertexts every node stores.
const MaxSecretCount = 256

// allSecretsKey stands for every secret. Each operation that can change the result of ListSecretUsers reads it, except
// DeletePipeline, which writes allPipelineNamesKey.
const allSecretsKey = 2

// Secret is the immutable record of a secret. The state does not have the key of its ciphertext.
type Secret = controlstatepb.Secret

// Secret returns the record of the named secret.
func (s *State) Secret(name string) (*Secret, bool) { return s.secrets.get(name) }

// Secrets returns all secret records.
func (s *State) Secrets() []*Secret { return s.secrets.listValues() }

// CheckSecretsExist returns INVALID_SPEC if a stage of definition uses a secret that the state lacks.
func (s *State) CheckSecretsExist(definition *furrowv1.PipelineSpec) error {
	return spec.CheckSecretsExist(definition, func(name string) bool {
		_, found := s.Secret(name)
		return found
	})
}

// SecretUser is code that uses a secret: that of a stage, or its retired code.
type SecretUser struct {
	Pipeline   *Pipeline
	StageIndex int
	Code       *furrowv1.StageSpec
}

// GetStage returns the current spec of the stage, whose requirements place its tasks.
func (u SecretUser) GetStage() *furrowv1.StageSpec { return u.Pipeline.Spec.GetStages()[u.StageIndex] }

// ListSecretUsers returns, by the name of each secret, the code that uses it and that a task may still run.
func (s *State) ListSecretUsers() map[string][]SecretUser {
	users := map[string][]SecretUser{}
	addUser := func(user SecretUser) {
		for _, name := range spec.ListSecretNames(user.Code) {
			users[name] = append(users[name], user)
		}
	}
	for _, pipeline := range s.Pipelines() {
		for index, stage := range pipeline.Spec.GetStages() {
			if len(stage.GetSecrets()) > 0 {
				addUser(SecretUser{pipeline, index, stage})
			}
		}
		if slices.ContainsFunc(pipeline.RetiredCode, func(code *controlstatepb.StageCode) bool { return len(code.GetStage().GetSecrets()) > 0 }) {
			for _, code := range s.ListNeededCode(pipeline) {
				addUser(SecretUser{pipeline, int(code.GetStageIndex()), code.GetStage()})
			}
		}
	}
	return users
}

// SetSecret creates or replaces a secret. It ignores Secret.Version, and needs protocol version 4.
type SetSecret struct{ Secret *Secret }

func (o SetSecret) String() string           { return fmt.Sprintf("set secret %q", o.Secret.GetName()) }
func (SetSecret) addKeys(keys *ConflictKeys) { keys.addWrite(allSecretsKey) }

func (o SetSecret) apply(state *State) verdict {
	name := o.Secret.GetName()
	previous, found := state.Secret(name)
	switch {
	case name == "" || !state.HasProtocol4():
		return invalidArgument
	case !found && len(state.secrets.keys) >= MaxSecretCount:
		return tooManySecrets
	}
	state.secrets.put(name, &Secret{
		Name: name, KeyId: o.Secret.GetKeyId(), Ciphertext: o.Secret.GetCiphertext(), SetUnixTimeMs: o.Secret.GetSetUnixTimeMs(),
		Version: previous.GetVersion() + 1,
	})
	state.change.Secrets = append(state.change.Secrets, name)
	return succeeded
}

func (o SetSecret) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetSecret{SetSecret: o.Secret}}
}

// DeleteSecret deletes a secret that no code uses. It needs protocol version 4.
type DeleteSecret struct{ Name string }

// NewSecretsBarrier returns the read barrier for all secrets.
func NewSecretsBarrier() Operation { return DeleteSecret{} }

func (o DeleteSecret) String() string { return fmt.Sprintf("delete secret %q", o.Name) }

func (DeleteSecret) addKeys(keys *ConflictKeys) {
	keys.addRead(allPipelineNamesKey)
	keys.addWrite(allSecretsKey)
}

func (o DeleteSecret) apply(state *State) verdict {
	if _, found := state.Secret(o.Name); !found {
		return secretNotFound
	}
	if len(state.ListSecretUsers()[o.Name]) > 0 {
		return secretInUse
	}
	state.secrets.remove(o.Name)
	state.change.Secrets = append(state.change.Secrets, o.Name)
	return succeeded
}

func (o DeleteSecret) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_DeleteSecret{DeleteSecret: o.Name}}
}
