package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) Spool(ctx context.Context, request *connect.Request[furrowv1.SpoolRequest]) (*connect.Response[furrowv1.SpoolResponse], error) {
	decoded, err := decodeSpoolRequest(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	if err := s.resolveSpoolTarget(ctx, &decoded, request.Msg.GetPipelineId(), request.Msg.GetStage()); err != nil {
		return nil, err
	}
	position, err := awaitResult(ctx, s, func(done func(spool.Position, error)) func() {
		s.node.Spool.Append(decoded, done)
		return nil
	})
	return buildResponse(&furrowv1.SpoolResponse{
		SpooledCount: position.SpooledCount, Hash: position.Hash, AcknowledgedCount: position.AcknowledgedCount,
		PipelineId: uint64(decoded.PipelineID), Stage: decoded.Stage,
	}, err)
}

// resolveSpoolTarget sets the PipelineID and Stage of request.
func (s *server) resolveSpoolTarget(ctx context.Context, request *spool.Request, pipelineID uint64, stage string) error {
	pipeline, err := s.findStoredPipeline(ctx, request.Pipeline, pipelineID)
	if err != nil {
		return err
	}
	stageIndex, err := wire.SelectSource(pipeline.Spec, stage)
	if err == nil {
		request.PipelineID, request.Stage = pipeline.ID, spec.GetDefinedName(pipeline.Spec.GetStages()[stageIndex])
	}
	return err
}

func decodeSpoolRequest(ctx context.Context, request *furrowv1.SpoolRequest) (decoded spool.Request, err error) {
	decoded = spool.Request{
		Pipeline: request.GetPipeline(), Producer: request.GetProducer(), FirstSequence: request.GetFirstSequence(),
		PreviousHash: request.PreviousHash, MinSpooledCount: request.GetMinSpooledCount(), IsFinal: request.GetIsFinal(),
		MayRepeat: request.GetMayRepeat(), IsAppending: request.GetIsAppending(), IsBound: request.GetPipelineId() != 0, RunID: request.GetRunId(),
		MinSpooledPipelineID: ident.PipelineID(request.GetMinSpooledPipelineId()),
	}
	if decoded.Producer == "" && decoded.FirstSequence == 0 && decoded.MinSpooledCount == 0 {
		decoded.Producer, decoded.FirstSequence, decoded.IsFinal, decoded.IsAnonymous = wire.DrawProducerName(), 1, true, true
	}
	decoded.Claim = buildClaim(ctx, decoded.Producer)
	if err = authorizeProducer(ctx, decoded.Producer); err == nil && len(request.GetMessages()) > 0 {
		decoded.Messages, err = decodeMessages(decoded.FirstSequence, request.GetMessages())
	}
	return decoded, err
}

// findStoredPipeline is findBoundPipeline for a node that may not have joined since its start, and so has only the view on its disk.
func (s *server) findStoredPipeline(ctx context.Context, name string, id uint64) (pipeline *controlstate.Pipeline, err error) {
	pipeline, err = awaitResult(ctx, s, func(done func(*controlstate.Pipeline, error)) func() {
		state := s.node.Control.State()
		stored, found := state.PipelineByName(name)
		switch revocation := s.checkOwnRevocation(); {
		case revocation != nil:
			done(nil, revocation)
		case found && (id == 0 || stored.ID == ident.PipelineID(id)):
			done(stored, nil)
		case id == 0 && !s.node.Control.IsMember() && len(state.Nodes()) > 0:
			done(nil, errcode.New(errcode.NoQuorum, "pipeline %.200q did not exist when node %q last had contact with the cluster", name, s.node.Env.Self.Name))
		default:
			done(nil, nil)
		}
		return nil
	})
	if pipeline == nil && err == nil {
		pipeline, err = s.findBoundPipeline(ctx, name, id)
	}
	if id != 0 && errcode.Of(err) == errcode.NotFound {
		err = errcode.New(errcode.NotFound, "pipeline %.200q was deleted, which discarded its unconsumed messages; "+
			"those that were not uploaded stay on node %q, see `furrow spool list`", name, s.node.Env.Self.Name)
	}
	return pipeline, err
}

// ListSpools also answers on a node that is not a member.
func (s *server) ListSpools(
	ctx context.Context, request *connect.Request[furrowv1.ListSpoolsRequest],
) (*connect.Response[furrowv1.ListSpoolsResponse], error) {
	self := s.node.Env.Self.Name
	var nodes []*furrowv1.Node
	asked := []string{self}
	var revocation error
	err := s.loop.Call(ctx, func() {
		revocation = s.checkOwnRevocation()
		if nodes = s.node.Overview.DescribeNodes(); s.node.Control.IsConnected() && !request.Msg.GetIsLocal() {
			asked = listLiveNames(nodes)
		}
	})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(nodes, func(node *furrowv1.Node) bool { return node.GetName() == self }) {
		nodes = append(nodes, &furrowv1.Node{Name: self})
	}
	reports, err := s.collectReports(ctx, asked, &querypb.Request{WithSpools: true})
	response := &furrowv1.ListSpoolsResponse{Spools: listReportedSpools(ctx, nodes, reports, self)}
	for _, listed := range response.Spools {
		if revocation != nil && listed.GetState() == spool.StateWaiting {
			listed.Cause = revocation.Error()
		}
	}
	for _, node := range nodes {
		if reports[node.GetName()] == nil {
			response.UnknownNodes = append(response.UnknownNodes, node.GetName())
		}
	}
	return buildResponse(response, err)
}

// listReportedSpools leaves the API address of self empty: the client has one, and the advertised one may be unreachable.
func listReportedSpools(ctx context.Context, nodes []*furrowv1.Node, reports map[string]*querypb.Report, self string) (spools []*furrowv1.Spool) {
	for _, node := range nodes {
		for _, status := range reports[node.GetName()].GetSpools() {
			if node.GetName() != self {
				status.ApiAddress = node.GetApiAddress()
			}
			status.Cause, spools = redactReason(ctx, status.GetCause()), append(spools, status)
		}
	}
	return spools
}

func (s *server) ReleaseSpool(
	ctx context.Context, request *connect.Request[furrowv1.ReleaseSpoolRequest],
) (*connect.Response[furrowv1.ReleaseSpoolResponse], error) {
	return buildResponse(&furrowv1.ReleaseSpoolResponse{}, s.changeSpool(ctx, "release", request.Msg.GetId(), s.node.Spool.Release))
}

func (s *server) DiscardSpool(
	ctx context.Context, request *connect.Request[furrowv1.DiscardSpoolRequest],
) (*connect.Response[furrowv1.DiscardSpoolResponse], error) {
	return buildResponse(&furrowv1.DiscardSpoolResponse{}, s.changeSpool(ctx, "discard", request.Msg.GetId(), s.node.Spool.Discard))
}

func (s *server) changeSpool(ctx context.Context, action, id string, change func(id string, done func(error))) error {
	err := s.awaitCompletion(ctx, func(done func(error)) func() {
		change(id, done)
		return nil
	})
	s.logger.Info("user request finished", "operation", action+" spool", "spool", id, "token_id", getClaims(ctx).ID, "error", err)
	return err
}
