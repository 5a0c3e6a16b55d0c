package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) UpdatePipeline(
	ctx context.Context, request *connect.Request[furrowv1.UpdatePipelineRequest],
) (*connect.Response[furrowv1.Pipeline], error) {
	return respondToMutation(s.updatePipeline(ctx, request.Msg))
}

func (s *server) updatePipeline(ctx context.Context, request *furrowv1.UpdatePipelineRequest) (*furrowv1.Pipeline, error) {
	definition, err := decodeDefinition(request.GetSpec(), request.GetYaml())
	if err != nil {
		return nil, err
	}
	current, _, err := s.resolvePipeline(ctx, definition.GetName(), 0, request.GetRevision() == 0)
	switch {
	case err != nil:
		return nil, err
	case request.GetId() != 0 && request.GetId() != uint64(current.ID):
		return nil, errcode.New(errcode.Conflict, "pipeline %q has id %d, expected %d", definition.GetName(), current.ID, request.GetId())
	}
	update := controlstate.UpdatePipeline{ID: current.ID, Revision: cmp.Or(request.GetRevision(), current.Revision), Spec: definition}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(definition) // A normalized definition has an encoding.
	requestID, err := s.hashBoundRequestID(ctx, "update "+definition.GetName(), request.GetRequestId(), request.GetId(), request.GetRevision(), encoded)
	if err != nil {
		return nil, err
	}
	// The checks of a retry would concern the definition that its first attempt has created.
	isRetry, err := s.hasExecutedRequest(ctx, requestID)
	if err == nil && !isRetry {
		err = s.prepareUpdate(ctx, request, current, &update)
	}
	if err == nil {
		err = s.submitOperation(ctx, requestID, update)
	}
	if err != nil {
		return nil, err
	}
	// The attempt that took effect may have replaced another revision, or pipeline, than this one would.
	if request.GetRevision() == 0 || request.GetId() == 0 {
		return s.describeUpdatedPipeline(ctx, request, current)
	}
	updated := describePipeline(current)
	updated.Revision, updated.Spec, updated.Layout = update.Revision+1, definition, nil
	return updated, nil
}

func (s *server) describeUpdatedPipeline(
	ctx context.Context, request *furrowv1.UpdatePipelineRequest, previous *controlstate.Pipeline,
) (*furrowv1.Pipeline, error) {
	var updated *controlstate.Pipeline
	if err := s.loop.Call(ctx, func() { updated, _ = s.node.Control.State().Pipeline(previous.ID) }); err != nil {
		return nil, err
	}
	if updated == nil {
		return nil, errcode.New(errcode.NotFound, "pipeline %q was deleted after the update", previous.Spec.GetName())
	}
	if updated.Revision <= max(1, request.GetRevision()) {
		return nil, errcode.New(errcode.Conflict, "request_id %.200q updated an earlier pipeline %q, which has since been deleted",
			request.GetRequestId(), previous.Spec.GetName())
	}
	return describePipeline(updated), nil
}

// prepareUpdate checks update against current, and completes its arguments.
func (s *server) prepareUpdate(
	ctx context.Context, request *furrowv1.UpdatePipelineRequest, current *controlstate.Pipeline, update *controlstate.UpdatePipeline,
) (err error) {
	definition := update.Spec
	if err := s.checkFootprint(ctx, definition); err != nil {
		return err
	}
	if update.Revision > current.Revision { // The checks would concern another definition than the one that the update replaces.
		if current, err = s.awaitRevision(ctx, current, update.Revision); err != nil {
			return err
		}
	}
	if update.Consumers, err = s.checkUpdate(ctx, current, definition, request.GetDiscardedStages()); err != nil {
		return err
	}
	if update.KeptStages, err = s.listKeptStages(ctx, current, definition); err != nil {
		return err
	}
	if err := s.replicateArtifacts(ctx, definition); err != nil {
		return err
	}
	if !request.GetSkipStartCheck() {
		if err := s.checkNewCode(ctx, current, definition); err != nil {
			return err
		}
	}
	return nil
}

// checkUpdate returns why definition cannot replace that of current, or the consumers that its stages inherit.
func (s *server) checkUpdate(
	ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec, discardedStages []string,
) ([]*controlstatepb.Consumers, error) {
	if err := spec.CheckReplayedRevisions(definition, current.Revision); err != nil {
		return nil, err
	}
	previous := spec.GetDefinition(current.Spec)
	hasSameGraph := spec.HasSameGraph(previous, definition)
	if !hasSameGraph {
		if err := s.requireProtocolVersion(ctx, layout.ProtocolVersion, "a change of stages, inputs or parallelism"); err != nil {
			return nil, err
		}
		if err := checkGraphChange(current, definition); err != nil {
			return nil, err
		}
	}
	explainState := func(stageName string, ignoresKeyed bool) (string, error) {
		stageIndex, _ := spec.FindStage(current.Spec, stageName)
		return s.explainStageState(ctx, current, stageIndex, ignoresKeyed)
	}
	if err := spec.CheckUpdate(previous, definition, discardedStages, explainState); err != nil || hasSameGraph {
		return nil, err
	}
	if err := s.checkRetiredStages(ctx, current, definition); err != nil {
		return nil, err
	}
	if err := s.checkClosingSenders(ctx, current, definition); err != nil {
		return nil, err
	}
	// It also refuses the update if an owner could not report its consumers now.
	inherited, err := s.listInheritedConsumers(ctx, current, definition)
	if err != nil {
		return nil, err
	}
	if version, err := s.readProtocolVersion(ctx); err != nil || version >= layout.InheritanceProtocolVersion {
		return nil, err
	}
	return inherited, nil
}

func (s *server) readProtocolVersion(ctx context.Context) (uint32, error) {
	return readState(ctx, s, func(state *controlstate.State) (uint32, error) { return state.ProtocolVersion(), nil })
}

func (s *server) requireProtocolVersion(ctx context.Context, required uint32, subject string) error {
	version, err := s.readProtocolVersion(ctx)
	if err == nil && version < required {
		return errcode.New(errcode.Conflict, "%s needs protocol version %d, but the cluster has %d; upgrade the remaining nodes", subject, required, version)
	}
	return err
}

// listInheritedConsumers returns, for each stage of definition, the consumers of the outputs that it replaces. Otherwise
// the acknowledgements of one consumer would delete the results of another that is offline during the update.
func (s *server) listInheritedConsumers(
	ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec,
) ([]*controlstatepb.Consumers, error) {
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{current}, &querypb.Request{Pipeline: uint64(current.ID), WithConsumers: true})
	if err != nil {
		return nil, err
	}
	listConsumers := func(isDeadLetters bool, stageNames ...string) (names []string) {
		for _, row := range table.rows[current.ID] {
			if slices.Contains(stageNames, row.GetStage()) && !row.HasConsumers && row.GetEpoch() > 0 {
				code := errcode.InvalidSpec
				if row.IsFailingOver() {
					code = errcode.Unavailable
				}
				err = errcode.New(code, "stage %q: its consumers must move with its outputs, but no owner reported those of "+
					"partition %d; retry when it is running", row.GetStage(), row.GetPartition())
			}
			for _, consumer := range row.Consumers {
				if slices.Contains(stageNames, row.GetStage()) && consumer.GetDeadLetters() == isDeadLetters && consumer.GetName() != "" {
					names = append(names, consumer.GetName())
				}
			}
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	previousFinals, finals := spec.ListFinalNames(current.Spec), spec.ListFinalNames(definition)
	replacedFinals := slices.DeleteFunc(slices.Clone(previousFinals), func(name string) bool { return slices.Contains(finals, name) })
	var inherited []*controlstatepb.Consumers
	for _, stage := range definition.GetStages() {
		consumers, before := &controlstatepb.Consumers{}, spec.GetStage(current.Spec, stage.GetName())
		isRescaled := before != nil && before.GetParallelism() != stage.GetParallelism()
		switch {
		case !slices.Contains(finals, stage.GetName()):
		case !slices.Contains(previousFinals, stage.GetName()):
			consumers.Results = listConsumers(false, replacedFinals...)
		case isRescaled:
			consumers.Results = listConsumers(false, stage.GetName())
		}
		if isRescaled && stage.GetDeadLetter() {
			consumers.DeadLetters = listConsumers(true, stage.GetName())
		}
		inherited = append(inherited, consumers)
	}
	return inherited, err
}
