package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) SubmitPipeline(
	ctx context.Context, request *connect.Request[furrowv1.SubmitPipelineRequest],
) (*connect.Response[furrowv1.Pipeline], error) {
	definition, err := decodeDefinition(request.Msg.GetSpec(), request.Msg.GetYaml())
	if err != nil {
		return nil, err
	}
	if err := spec.CheckReplayedRevisions(definition, 0); err != nil {
		return nil, err
	}
	if err := s.checkPriority(ctx, definition); err != nil {
		return nil, err
	}
	if err := s.checkPlacementKeys(ctx, definition); err != nil {
		return nil, err
	}
	if err := s.checkFootprint(ctx, definition); err != nil {
		return nil, err
	}
	if err := spec.CheckSourcePaths(definition, s.isPrivatePath); err != nil {
		return nil, spec.LocateErrorInSource(err, request.Msg.GetYaml())
	}
	if err := s.checkSecrets(ctx, definition, request.Msg.GetYaml()); err != nil {
		return respondToMutation[furrowv1.Pipeline](nil, err)
	}
	if _, err := s.prepareArtifacts(ctx, definition); err != nil {
		return respondToMutation[furrowv1.Pipeline](nil, err)
	}
	restricted, err := s.restrictNewPrograms(ctx, definition, &controlstate.Pipeline{})
	if err != nil {
		return nil, err
	}
	requestID := hashRequestID("submit", request.Msg.GetRequestId())
	id := ident.NewSubmittedPipelineID(requestID, rand.Uint64())
	var pause []controlstate.Operation
	if request.Msg.GetIsPaused() {
		pause = append(pause, controlstate.SetPaused{ID: id, IsPaused: true})
	}
	result := s.submitOperationAtEpoch(ctx, requestID, request.Msg.GetRequestEpoch(), controlstate.CreatePipeline{ID: id, Spec: restricted}, pause...)
	if result != nil && errcode.Of(result) != errcode.AlreadyExists && !errors.Is(result, controlstate.ErrRequestExpired) {
		return nil, result
	}

	// The control state forgets request ids, but the pipeline's id identifies a retry of any age.
	var pipeline *controlstate.Pipeline
	if err := s.loop.Call(ctx, func() { pipeline, _ = s.node.Control.State().PipelineByName(definition.GetName()) }); err != nil {
		return nil, err
	}
	switch {
	case pipeline == nil || !pipeline.ID.IsSubmittedBy(requestID):
		return nil, cmp.Or(result, errcode.New(errcode.Conflict,
			"request_id %.200q created a pipeline that has another name, or has since been deleted", request.Msg.GetRequestId()))
	case pipeline.Revision == 1 && !proto.Equal(spec.OmitRestrictions(pipeline.Spec), definition):
		return nil, errcode.New(errcode.Conflict,
			"request_id %.200q created pipeline %q from another definition", request.Msg.GetRequestId(), pipeline.Spec.GetName())
	}
	return connect.NewResponse(describePipeline(pipeline)), nil
}

// checkFootprint refuses a definition whose tasks would exhaust the memory of the nodes.
func (s *server) checkFootprint(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	var nodes []*controlstate.Node
	var pipelines []*controlstate.Pipeline
	err := s.loop.Call(ctx, func() { nodes, pipelines = s.node.Control.State().Nodes(), s.node.Control.State().Pipelines() })
	if err != nil || len(nodes) == 0 { // Without a cluster, the submission is refused for that reason.
		return err
	}
	s.footprintMutex.Lock()
	defer s.footprintMutex.Unlock()
	return s.footprints.CheckFootprint(nodes, pipelines, definition)
}

// decodeDefinition returns the validated definition of a request.
func decodeDefinition(definition *furrowv1.PipelineSpec, yaml string) (*furrowv1.PipelineSpec, error) {
	if (definition == nil) == (yaml == "") {
		return nil, errcode.New(errcode.InvalidArgument, "exactly one of spec and yaml must be set")
	}
	if definition == nil {
		file, err := spec.Parse([]byte(yaml))
		if err != nil {
			return nil, err
		}
		if len(file.LocalArtifacts) > 0 {
			return nil, errcode.New(errcode.InvalidSpec, "line %d: yaml names the artifact path %.200q, which a node cannot read; "+
				"call UploadArtifact and write sha256:HASH", file.LocalArtifacts[0].Line, file.LocalArtifacts[0].Path)
		}
		definition = file.Pipeline
	}
	definition = spec.OmitRestrictions(definition)
	return definition, spec.Normalize(definition)
}

func describePipeline(pipeline *controlstate.Pipeline) *furrowv1.Pipeline {
	return &furrowv1.Pipeline{
		Name: pipeline.Spec.GetName(), Id: uint64(pipeline.ID), Revision: pipeline.Revision, IsPaused: pipeline.IsPaused,
		Spec: spec.SanitizeDefinition(spec.OmitRestrictions(spec.GetDefinition(pipeline.Spec))), Layout: describeLayout(pipeline),
	}
}

func (s *server) GetPipeline(
	ctx context.Context, request *connect.Request[furrowv1.GetPipelineRequest],
) (*connect.Response[furrowv1.Pipeline], error) {
	pipeline, isUnconfirmed, err := s.resolvePipeline(ctx, request.Msg.GetName(), request.Msg.GetId(), request.Msg.GetConfirm())
	if err != nil && request.Msg.GetConfirm() {
		return respondToMutation[furrowv1.Pipeline](nil, err)
	} else if err != nil {
		return nil, err
	}
	response := describePipeline(pipeline)
	response.IsUnconfirmed = isUnconfirmed
	if !hasRole(ctx, pki.RoleRead) {
		// A publisher needs only the topology. Commands and settings may hold secrets.
		response.Spec = &furrowv1.PipelineSpec{Name: pipeline.Spec.GetName(), Priority: pipeline.Spec.GetPriority()}
		for _, stage := range spec.GetDefinition(pipeline.Spec).GetStages() {
			response.Spec.Stages = append(response.Spec.Stages,
				&furrowv1.StageSpec{Name: stage.GetName(), Inputs: stage.GetInputs(), Parallelism: stage.GetParallelism(), TtlMs: stage.GetTtlMs()})
		}
	}
	return connect.NewResponse(response), nil
}

func (s *server) SetPipelinePaused(
	ctx context.Context, request *connect.Request[furrowv1.SetPipelinePausedRequest],
) (*connect.Response[furrowv1.SetPipelinePausedResponse], error) {
	return respondToMutation(&furrowv1.SetPipelinePausedResponse{}, s.setPipelinePaused(ctx, request.Msg))
}

// setPipelinePaused submits one request, so that a refusal covers the whole call.
func (s *server) setPipelinePaused(ctx context.Context, request *furrowv1.SetPipelinePausedRequest) error {
	isPaused := request.GetIsPaused()
	pipeline, _, err := s.resolvePipeline(ctx, request.GetName(), request.GetId(), !isPaused)
	var restart []controlstate.Operation
	if err == nil && !isPaused {
		restart, err = s.planRestart(ctx, pipeline)
	}
	if err != nil {
		return err
	}
	requestID := hashBoundRequestID(fmt.Sprintf("set paused %s %t", request.GetName(), isPaused), request.GetRequestId(), request.GetId())
	err = s.submitOperationAtEpoch(ctx, requestID, request.GetRequestEpoch(), controlstate.SetPaused{ID: pipeline.ID, IsPaused: isPaused}, restart...)
	if errcode.Of(err) == errcode.Conflict && !errors.Is(err, controlstate.ErrRequestExpired) {
		return nil // A concurrent update has restarted the tasks.
	}
	return err
}

// planRestart repeats the definition as a new revision if a task has failed, which resets the attempts and restarts no running task.
func (s *server) planRestart(ctx context.Context, pipeline *controlstate.Pipeline) ([]controlstate.Operation, error) {
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{pipeline}, &querypb.Request{Pipeline: uint64(pipeline.ID)})
	if err != nil || table.summarizeHealth(pipeline).GetState() != health.Failed {
		return nil, err
	}
	generation, err := readState(ctx, s, func(state *controlstate.State) (uint64, error) { return state.Generation(), nil })
	if err != nil {
		return nil, err
	}
	for _, row := range table.rows[pipeline.ID] {
		// A task reports an undone change only after it has read its log.
		if generation > 0 && row.Cause == taskstatus.CauseLogNotOpen {
			return nil, errcode.New(errcode.Unavailable, "the failed tasks of pipeline %q cannot restart before stage %q has read its log: %s",
				pipeline.Spec.GetName(), row.GetStage(), row.GetReason())
		}
		lacksLog := generation > 0 && taskstatus.State(row.GetState()) == taskstatus.DataUnavailable && row.Cause != taskstatus.CausePermanentLoss
		awaitsUndoneChange := row.Cause == taskstatus.CauseUndoneChange
		if pipeline.IsPaused && (lacksLog || awaitsUndoneChange) { // Ending the pause takes no revision.
			return nil, nil
		}
		if lacksLog {
			return nil, errcode.New(errcode.Conflict, "restarting the failed tasks of pipeline %q is an update, which would stop stage %q for good if a forced "+
				"recovery has undone one that it ran; start the nodes that hold its log, or repeat every undone update, in order (without any, the current file): %s",
				pipeline.Spec.GetName(), row.GetStage(), row.GetReason())
		}
		if awaitsUndoneChange {
			return nil, errcode.New(errcode.Conflict, "restarting the failed tasks of pipeline %q is an update, but stage %q waits for another: %s",
				pipeline.Spec.GetName(), row.GetStage(), row.GetReason())
		}
	}
	if err := s.requireUpgradedState(ctx); pipeline.IsPaused && errcode.Of(err) == errcode.Conflict {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	update := controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: spec.GetDefinition(pipeline.Spec)}
	update.KeptStages, err = s.listKeptStages(ctx, pipeline, update.Spec)
	return []controlstate.Operation{update}, err
}

// hashBoundRequestID is hashRequestID for a request that is a retry only if it also has the same arguments. They must
// come from the request alone: its name may resolve to another pipeline in a retry.
func hashBoundRequestID(scope, requestID string, arguments ...any) uint64 {
	return hashRequestID(fmt.Sprintf("%s %x", scope, arguments), requestID)
}

func (s *server) DeletePipeline(
	ctx context.Context, request *connect.Request[furrowv1.DeletePipelineRequest],
) (*connect.Response[furrowv1.DeletePipelineResponse], error) {
	return respondToMutation(&furrowv1.DeletePipelineResponse{}, s.deletePipeline(ctx, request.Msg))
}

func (s *server) deletePipeline(ctx context.Context, request *furrowv1.DeletePipelineRequest) error {
	id := ident.PipelineID(request.GetId())
	requestID := hashRequestID(fmt.Sprintf("delete %s %d", request.GetName(), id), request.GetRequestId())
	if id == 0 {
		pipeline, _, err := s.findCurrentPipeline(ctx, request.GetName(), 0)
		if err != nil {
			return err
		}
		if isRetry, err := s.hasExecutedRequest(ctx, requestID); err != nil || isRetry { // The name may belong to a recreated pipeline.
			return err
		}
		id = pipeline.ID
	}
	var release func()
	var err error
	if !request.GetForce() {
		if release, err = s.fenceSources(ctx, id); err != nil {
			return err
		}
	}
	err = s.submitOperation(ctx, requestID, controlstate.DeletePipeline{ID: id})
	switch code := errcode.Of(err); {
	case code == errcode.NotFound:
		return nil
	case code != "" && code != errcode.OutcomeUnknown && release != nil:
		s.loop.Post(release)
	}
	return err
}

// fenceSources returns a nil release function if the pipeline is already deleted.
func (s *server) fenceSources(ctx context.Context, id ident.PipelineID) (release func(), _ error) {
	if err := s.syncRecord(ctx, recordKey{pipelineID: id}); err != nil {
		return nil, err
	}
	return awaitResult(ctx, s, func(done func(func(), error)) func() {
		state := s.node.Control.State()
		if pipeline, found := state.Pipeline(id); found {
			var releaseFence func()
			releaseFence = s.node.Query.FenceSources(state, pipeline, func(err error) { done(releaseFence, err) })
		} else {
			done(nil, nil)
		}
		return nil
	})
}

func (s *server) MoveTask(
	ctx context.Context, request *connect.Request[furrowv1.MoveTaskRequest],
) (*connect.Response[furrowv1.MoveTaskResponse], error) {
	return respondToMutation(&furrowv1.MoveTaskResponse{}, s.moveTask(ctx, request.Msg))
}

func (s *server) moveTask(ctx context.Context, request *furrowv1.MoveTaskRequest) error {
	pipeline, err := s.findBoundPipeline(ctx, request.GetPipeline(), request.GetPipelineId())
	if err != nil {
		return err
	}
	task, err := findTask(pipeline, request.GetStage(), request.GetPartition())
	if err != nil {
		return err
	}
	if err := s.syncMissingNode(ctx, request.GetNode()); err != nil {
		return err
	}
	readinessTimeout := time.Duration(math.MaxInt64)
	if deadline, found := ctx.Deadline(); found {
		readinessTimeout = time.Until(deadline) * 3 / 4 // The rest is for the assignment.
	}
	return s.awaitCompletion(ctx, func(done func(error)) func() {
		s.node.Scheduler.Move(task, request.GetNode(), readinessTimeout, done)
		return nil
	})
}
