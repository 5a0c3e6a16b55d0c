package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) SetSecret(
	ctx context.Context, request *connect.Request[furrowv1.SetSecretRequest],
) (*connect.Response[furrowv1.SetSecretResponse], error) {
	return respondToMutation(&furrowv1.SetSecretResponse{}, s.setSecret(ctx, request.Msg))
}

func (s *server) setSecret(ctx context.Context, request *furrowv1.SetSecretRequest) error {
	name := request.GetName()
	if err := cmp.Or(spec.CheckSecretName(name), spec.CheckSecretValue(request.GetValue())); err != nil {
		return err
	}
	if err := s.requireProtocol4(ctx, "a secret"); err != nil {
		return err
	}
	// Without a quorum, no failed holder is replaced, and Encrypt would report the wrong cause after its timeout.
	if err := s.checkQuorum(ctx); err != nil {
		return err
	}
	record, err := awaitResult(ctx, s, func(done func(*controlstate.Secret, error)) func() {
		s.node.Secrets.Encrypt(name, request.GetValue(), done)
		return nil
	})
	if err != nil {
		return err
	}
	// The id is stored, so it must not depend on the value.
	requestID := hashRequestID("set secret "+name, request.GetRequestId())
	return s.submitOperationAtEpoch(ctx, requestID, request.GetRequestEpoch(), controlstate.SetSecret{Secret: record})
}

func (s *server) ListSecrets(ctx context.Context, _ *connect.Request[furrowv1.ListSecretsRequest]) (*connect.Response[furrowv1.ListSecretsResponse], error) {
	secrets, err := s.describeSecrets(ctx, "")
	return buildResponse(&furrowv1.ListSecretsResponse{Secrets: secrets}, err)
}

// describeSecrets lists the secrets that the named pipeline uses, or all for "".
func (s *server) describeSecrets(ctx context.Context, pipelineName string) ([]*furrowv1.Secret, error) {
	return awaitResult(ctx, s, func(done func([]*furrowv1.Secret, error)) func() {
		state := s.node.Control.State()
		var secrets []*furrowv1.Secret
		users := state.ListSecretUsers()
		isSelected := func(user controlstate.SecretUser) bool { return user.Pipeline.Spec.GetName() == pipelineName }
		for _, record := range state.Secrets() {
			if name := record.GetName(); pipelineName == "" || slices.ContainsFunc(users[name], isSelected) {
				secrets = append(secrets, &furrowv1.Secret{
					Name: name, Version: record.GetVersion(), SetUnixTimeMs: record.GetSetUnixTimeMs(),
					UsedBy: formatSecretUsers(users[name]), Holders: s.node.Secrets.ListHolders(name),
				})
			}
		}
		done(secrets, nil)
		return nil
	})
}

func formatSecretUsers(users []controlstate.SecretUser) (names []string) {
	for _, user := range users {
		names = append(names, user.Pipeline.Spec.GetName()+"/"+spec.GetDefinedName(user.Code))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *server) DeleteSecret(
	ctx context.Context, request *connect.Request[furrowv1.DeleteSecretRequest],
) (*connect.Response[furrowv1.DeleteSecretResponse], error) {
	return respondToMutation(&furrowv1.DeleteSecretResponse{}, s.deleteSecret(ctx, request.Msg))
}

func (s *server) deleteSecret(ctx context.Context, request *furrowv1.DeleteSecretRequest) error {
	name := request.GetName()
	if err := spec.CheckSecretName(name); err != nil {
		return err
	}
	if err := s.requireProtocol4(ctx, "a secret"); err != nil {
		return err
	}
	requestID := hashRequestID("delete secret "+name, request.GetRequestId())
	result := s.submitOperationAtEpoch(ctx, requestID, request.GetRequestEpoch(), controlstate.DeleteSecret{Name: name})
	if errcode.Of(result) != errcode.Conflict {
		return result
	}
	users, _ := readState(ctx, s, func(state *controlstate.State) ([]controlstate.SecretUser, error) {
		return state.ListSecretUsers()[name], nil
	})
	if len(users) == 0 {
		return result
	}
	return errcode.New(errcode.Conflict, "secret %q is in use by %q; remove it from their secrets, and wait until their tasks have restarted",
		name, formatSecretUsers(users))
}

// checkSecrets returns INVALID_SPEC if definition uses a secret that does not exist. source is the request's yaml, or "".
// The operation checks that again, but cannot name the secret.
func (s *server) checkSecrets(ctx context.Context, definition *furrowv1.PipelineSpec, source string) error {
	if !slices.ContainsFunc(definition.GetStages(), func(stage *furrowv1.StageSpec) bool { return len(stage.GetSecrets()) > 0 }) {
		return nil
	}
	if err := s.requireProtocol4(ctx, "a secret"); err != nil {
		return err
	}
	checkView := func() error {
		_, err := readState(ctx, s, func(state *controlstate.State) (struct{}, error) {
			return struct{}{}, state.CheckSecretsExist(definition)
		})
		return err
	}
	if checkView() == nil {
		return nil
	}
	if err := s.syncRecord(ctx, recordKey{isSecrets: true}); err != nil {
		return err
	}
	return spec.LocateErrorInSource(checkView(), source)
}
