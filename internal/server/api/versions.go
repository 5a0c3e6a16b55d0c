package api

import (
	"context"
	"net/http"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// requireUpgradedState precedes an update. A control state that an old release has stored executes one as that release did,
// without retaining code or consumers, until its last member is upgraded.
func (s *server) requireUpgradedState(ctx context.Context) error {
	_, err := readState(ctx, s, func(state *controlstate.State) (struct{}, error) {
		if state.ProtocolVersion() >= controlstate.PreviousProtocolVersion {
			return struct{}{}, nil
		}
		return struct{}{}, errcode.New(errcode.Conflict, "an update needs protocol version %d, but the cluster has %d; upgrade or revoke the nodes %v",
			controlstate.PreviousProtocolVersion, state.ProtocolVersion(), state.ListNodesBelowProtocol(controlstate.PreviousProtocolVersion))
	})
	return err
}

func (s *server) hasProtocol4(ctx context.Context) (bool, error) {
	return awaitResult(ctx, s, func(done func(bool, error)) func() {
		done(s.node.Control.State().HasProtocol4(), nil)
		return nil
	})
}

// restrictNewPrograms returns the form of definition that replaces that of current.
func (s *server) restrictNewPrograms(ctx context.Context, definition *furrowv1.PipelineSpec, current *controlstate.Pipeline) (*furrowv1.PipelineSpec, error) {
	if hasProtocol4, err := s.hasProtocol4(ctx); err != nil || !hasProtocol4 {
		return definition, err
	}
	storedStages := slices.Clone(current.Spec.GetStages())
	for _, code := range current.RetiredCode {
		storedStages = append(storedStages, code.GetStage())
	}
	return spec.RestrictNewPrograms(definition, storedStages), nil
}

type http3Key struct{}

// markHTTP3 lets checkClientRelease tell Furrow's own clients from those that use the documented gRPC over TCP.
func markHTTP3(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), http3Key{}, request.ProtoMajor == 3)))
	})
}

// checkClientRelease refuses the first request of a stream of a Go client or command before controlstate.PreviousProtocolVersion.
func checkClientRelease(ctx context.Context, message any) error {
	isOutdated := false
	switch request := message.(type) {
	case *furrowv1.PublishStreamRequest:
		isOutdated = request.GetTask() != nil && request.GetRunId() == 0
	case *furrowv1.ConsumeStreamRequest:
		isOutdated = request.GetTask() != nil && request.GetScope() == furrowv1.ConsumerScope_CONSUMER_SCOPE_UNSPECIFIED
	}
	if isOutdated && ctx.Value(http3Key{}) == true {
		return errcode.New(errcode.InvalidArgument, "the client is of a release before protocol version %d; upgrade it", controlstate.PreviousProtocolVersion)
	}
	return nil
}
