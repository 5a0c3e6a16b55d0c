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
	requestID := hashBoundRequestID("update "+definition.GetName(), request.GetRequestId(), request.GetId(), request.GetRevision(), encoded)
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
	if err := s.requireUpgradedState(ctx); err != nil {
		return err
	}
	if err := s.checkPriority(ctx, definition); err != nil {
		return err
	}
	if err := s.checkPlacementKeys(ctx, definition); err != nil {
		return err
	}
	if err := s.checkFootprint(ctx, definition); err != nil {
		return err
	}
	if err := spec.CheckSourcePaths(definition, s.isPrivatePath); err != nil {
		return spec.LocateErrorInSource(err, request.GetYaml())
	}
	if err := s.checkSecrets(ctx, definition, request.GetYaml()); err != nil {
		return err
	}
	if update.Revision > current.Revision { // The checks would concern another definition than the one that the update replaces.
		if current, err = s.awaitRevision(ctx, current, update.Revision); err != nil {
			return err
		}
	}
	if err := s.checkUpdate(ctx, current, definition, request.GetDiscardedStages()); err != nil {
		return err
	}
	if update.KeptStages, err = s.listKeptStages(ctx, current, definition); err != nil {
		return err
	}
	sizes, err := s.prepareArtifacts(ctx, definition)
	if err != nil {
		return err
	}
	if update.Spec, err = s.restrictNewPrograms(ctx, definition, current); err != nil || request.GetSkipStartCheck() {
		return err
	}
	return s.checkNewCode(ctx, current, update.Spec, sizes)
}

// checkUpdate returns why definition cannot replace that of current.
func (s *server) checkUpdate(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec, discardedStages []string) error {
	if err := spec.CheckReplayedRevisions(definition, current.Revision); err != nil {
		return err
	}
	previous := spec.GetDefinition(current.Spec)
	hasSameGraph := spec.HasSameGraph(previous, definition)
	if !hasSameGraph {
		if err := checkGraphChange(current, definition); err != nil {
			return err
		}
	}
	explainState := func(stageName string, ignoresKeyed bool) (string, error) {
		stageIndex, _ := spec.FindStage(current.Spec, stageName)
		if spec.IsPerNode(current.Spec.GetStages()[stageIndex]) {
			return s.explainPerNodeState(ctx, current, stageName, spec.GetStage(definition, stageName) == nil)
		}
		return s.explainStageState(ctx, current, stageIndex, ignoresKeyed)
	}
	if err := spec.CheckUpdate(previous, definition, discardedStages, explainState); err != nil || hasSameGraph {
		return err
	}
	if err := s.checkRetiredStages(ctx, current, definition); err != nil {
		return err
	}
	if err := s.checkClosingSenders(ctx, current, definition); err != nil {
		return err
	}
	return s.checkConsumersKnown(ctx, current, definition)
}

// checkConsumersKnown refuses an update that moves outputs whose owners could not report their consumers now.
func (s *server) checkConsumersKnown(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec) error {
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{current}, &querypb.Request{Pipeline: uint64(current.ID), WithConsumers: true})
	if err != nil {
		return err
	}
	movedNames := listMovedOutputs(current.Spec, definition)
	for _, row := range table.rows[current.ID] {
		if !slices.Contains(movedNames, row.GetStage()) || row.HasConsumers || row.GetEpoch() == 0 {
			continue
		}
		code := errcode.InvalidSpec
		if row.IsFailingOver() {
			code = errcode.Unavailable
		}
		err = errcode.New(code, "stage %q: its consumers must move with its outputs, but no owner reported those of "+
			"partition %d; retry when it is running", row.GetStage(), row.GetPartition())
	}
	return err
}

// listMovedOutputs names the stages of current whose results or dead letters other tasks produce in definition.
func listMovedOutputs(current, definition *furrowv1.PipelineSpec) (names []string) {
	previousFinals, finals := spec.ListFinalNames(current), spec.ListFinalNames(definition)
	replacedFinals := slices.DeleteFunc(slices.Clone(previousFinals), func(name string) bool { return slices.Contains(finals, name) })
	for _, stage := range definition.GetStages() {
		before, isFinal := spec.GetStage(current, stage.GetName()), slices.Contains(finals, stage.GetName())
		isNewFinal := isFinal && !slices.Contains(previousFinals, stage.GetName())
		if isNewFinal {
			names = append(names, replacedFinals...)
		}
		if before != nil && before.GetParallelism() != stage.GetParallelism() && (isFinal && !isNewFinal || spec.HasDeadLetters(stage)) {
			names = append(names, stage.GetName())
		}
	}
	return names
}
