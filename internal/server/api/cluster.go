package api

import (
	"context"
	"math/rand/v2"
	"strings"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxDiscoveryCount = 32

func (s *server) Discover(
	ctx context.Context, request *connect.Request[furrowv1.DiscoverRequest],
) (*connect.Response[furrowv1.DiscoverResponse], error) {
	response := &furrowv1.DiscoverResponse{Node: s.node.Env.Self.Name}
	var nodes []*controlstate.Node
	err := s.loop.Call(ctx, func() {
		state := s.node.Control.State()
		response.AcceptsRanges = state.HasProtocol4()
		response.IsDetached, response.RevokedNodes, nodes = !s.node.Control.IsConnected(), state.RevokedNames(), state.Nodes()
		response.RequestEpoch, response.HasCells = state.ConfigEpoch(), state.HasGeography()
		response.FailureTimeoutMs = wire.EncodeTimeScale(s.node.Env.Network.TimeScale())
	})
	if err != nil {
		return nil, err
	}
	response.RevocationHash = xxhash.Sum64String(strings.Join(response.GetRevokedNodes(), " "))
	if response.GetRevocationHash() == request.Msg.GetRevocationHash() {
		response.RevokedNodes = nil
	}
	if count := int(min(request.Msg.GetAddressCount(), maxDiscoveryCount)); count > 0 {
		for _, index := range rand.Perm(len(nodes)) {
			if nodes[index].Status == controlstate.NodeUp && len(response.Addresses) < count {
				response.Addresses = append(response.Addresses, nodes[index].APIAddress)
			}
		}
	}
	return connect.NewResponse(response), nil
}

func (s *server) Bootstrap(
	ctx context.Context, _ *connect.Request[furrowv1.BootstrapRequest],
) (*connect.Response[furrowv1.BootstrapResponse], error) {
	return buildResponse(&furrowv1.BootstrapResponse{}, s.awaitCompletion(ctx, func(done func(error)) func() {
		s.node.Control.Bootstrap(done)
		return nil
	}))
}

func (s *server) RecoverCluster(
	ctx context.Context, request *connect.Request[furrowv1.RecoverClusterRequest],
) (*connect.Response[furrowv1.RecoverClusterResponse], error) {
	required := pki.RoleFounder
	if request.Msg.GetIsDryRun() {
		required = pki.RoleAdmin
	}
	if err := checkRole(request.Spec().Procedure, getClaims(ctx).Role, required); err != nil {
		return nil, err
	}
	report, err := awaitResult(ctx, s, func(done func(control.RecoveryReport, error)) func() {
		if err := s.checkOwnRevocation(); err != nil {
			done(control.RecoveryReport{}, err)
		} else {
			s.node.Control.ForceRecovery(request.Msg.GetIsDryRun(), done)
		}
		return nil
	})
	return buildResponse(&furrowv1.RecoverClusterResponse{
		Generation:     report.Generation,
		ReachableNodes: report.ReachableNodes,
		MissingNodes:   report.MissingNodes,
		MissingVoters:  report.MissingVoters,
		PipelineCount:  uint32(report.PipelineCount),
		PossibleLosses: report.PossibleLosses,
	}, err)
}

func (s *server) DrainNode(
	ctx context.Context, request *connect.Request[furrowv1.DrainNodeRequest],
) (*connect.Response[furrowv1.DrainNodeResponse], error) {
	name := request.Msg.GetName()
	requestID := hashRequestID("drain "+name, request.Msg.GetRequestId())
	err := s.changeMember(ctx, name, requestID, request.Msg.GetRequestEpoch(), func(member ident.Member) controlstate.Operation {
		return controlstate.Drain{Member: member}
	})
	return respondToMutation(&furrowv1.DrainNodeResponse{}, err)
}

func (s *server) CancelDrain(
	ctx context.Context, request *connect.Request[furrowv1.CancelDrainRequest],
) (*connect.Response[furrowv1.CancelDrainResponse], error) {
	name := request.Msg.GetName()
	requestID := hashRequestID("cancel drain "+name, request.Msg.GetRequestId())
	err := s.changeMember(ctx, name, requestID, request.Msg.GetRequestEpoch(), func(member ident.Member) controlstate.Operation {
		return controlstate.CancelDrain{Member: member}
	})
	return respondToMutation(&furrowv1.CancelDrainResponse{}, err)
}

// changeMember submits an operation on the current incarnation of the named node.
func (s *server) changeMember(ctx context.Context, name string, requestID, epoch uint64, newOperation func(ident.Member) controlstate.Operation) error {
	if err := s.syncMissingNode(ctx, name); err != nil {
		return err
	}
	node, err := readState(ctx, s, func(state *controlstate.State) (*controlstate.Node, error) {
		node, found := state.Node(name)
		// A retry can arrive after the drained node has left.
		if !found && !state.HasExecuted(requestID) {
			return nil, errcode.New(errcode.NotFound, "node %.200q is not a member", name)
		}
		return node, nil
	})
	if node != nil {
		err = s.submitOperationAtEpoch(ctx, requestID, epoch, newOperation(node.Member))
	}
	return err
}

func (s *server) RevokeNode(
	ctx context.Context, request *connect.Request[furrowv1.RevokeNodeRequest],
) (*connect.Response[furrowv1.RevokeNodeResponse], error) {
	name := request.Msg.GetName()
	if err := pki.ValidateNodeName(name); err != nil {
		return nil, err
	}
	err := s.submitOperation(ctx, hashRequestID("revoke "+name, request.Msg.GetRequestId()), controlstate.Revoke{Name: name})
	return respondToMutation(&furrowv1.RevokeNodeResponse{}, err)
}

func (s *server) RevokeToken(
	ctx context.Context, request *connect.Request[furrowv1.RevokeTokenRequest],
) (*connect.Response[furrowv1.RevokeTokenResponse], error) {
	id, err := pki.ParseTokenID(request.Msg.GetTokenId())
	if err != nil {
		return nil, err
	}
	if id == getClaims(ctx).ID {
		return nil, errcode.New(errcode.InvalidArgument,
			"token %s cannot revoke itself; use another from `furrow token create --role admin`", id)
	}
	err = s.submitOperation(ctx, hashRequestID("revoke token "+id, request.Msg.GetRequestId()), controlstate.RevokeToken{ID: id})
	return respondToMutation(&furrowv1.RevokeTokenResponse{}, err)
}
