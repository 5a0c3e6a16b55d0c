package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// SubmitPipeline creates a pipeline. After NO_QUORUM the submission never takes effect. After OUTCOME_UNKNOWN it may,
// and a call with the result of GetRetryID is safe; so is one with the same requestID, unless the pipeline was deleted
// since. An empty requestID selects a random one.
func (c *Client) SubmitPipeline(ctx context.Context, spec *furrowv1.PipelineSpec, requestID string) (*furrowv1.Pipeline, error) {
	return c.submitPipeline(ctx, spec, requestID, false)
}

// SubmitPausedPipeline is SubmitPipeline for a pipeline that runs no step before ResumePipeline. See ImportState.
func (c *Client) SubmitPausedPipeline(ctx context.Context, spec *furrowv1.PipelineSpec, requestID string) (*furrowv1.Pipeline, error) {
	return c.submitPipeline(ctx, spec, requestID, true)
}

// retryIDSeparator is between the request_id and the request_epoch in a result of GetRetryID.
const retryIDSeparator = "@request-epoch-"

// unknownSubmissionError is the OUTCOME_UNKNOWN of a submission.
type unknownSubmissionError struct {
	error
	retryID string
}

func (e unknownSubmissionError) Unwrap() error { return e.error }

// GetRetryID returns the requestID that repeats a submission whose err is OUTCOME_UNKNOWN, and "" for any other err.
// A call with it never creates the pipeline a second time, even after its deletion.
func GetRetryID(err error) string {
	unknown, _ := errors.AsType[unknownSubmissionError](err)
	return unknown.retryID
}

func (c *Client) submitPipeline(ctx context.Context, spec *furrowv1.PipelineSpec, requestID string, isPaused bool) (*furrowv1.Pipeline, error) {
	if err := c.checkKeySupport(ctx, spec); err != nil {
		return nil, err
	}
	request := &furrowv1.SubmitPipelineRequest{Spec: spec, RequestId: cmp.Or(requestID, rand.Text()), IsPaused: isPaused}
	prefix, suffix, _ := strings.Cut(requestID, retryIDSeparator)
	var firstEpoch uint64
	if epoch, err := strconv.ParseUint(suffix, 10, 64); err == nil {
		request.RequestId, firstEpoch = prefix, epoch
	}
	pipeline, err := callMutationAtEpoch(ctx, c, c.rpc.SubmitPipeline, request, func(epoch uint64) { request.RequestEpoch = cmp.Or(firstEpoch, epoch) })
	if errcode.Of(err) == errcode.OutcomeUnknown {
		err = unknownSubmissionError{err, fmt.Sprintf("%s%s%d", request.GetRequestId(), retryIDSeparator, request.GetRequestEpoch())}
	}
	return pipeline, err
}

// UpdateOptions overrides the refusals of an update.
type UpdateOptions struct {
	// DiscardedStages names the stages that may be removed although they have state.
	DiscardedStages []string
	// SkipStartCheck replaces code without first starting it on a node.
	SkipStartCheck bool
}

// UpdatePipeline replaces the definition of the pipeline that spec names. A concurrent update causes CONFLICT.
func (c *Client) UpdatePipeline(ctx context.Context, spec *furrowv1.PipelineSpec) (*furrowv1.Pipeline, error) {
	return c.UpdatePipelineWithOptions(ctx, spec, UpdateOptions{})
}

// UpdatePipelineWithOptions is UpdatePipeline with options.
func (c *Client) UpdatePipelineWithOptions(ctx context.Context, spec *furrowv1.PipelineSpec, options UpdateOptions) (*furrowv1.Pipeline, error) {
	if err := c.checkKeySupport(ctx, spec); err != nil {
		return nil, err
	}
	current, err := c.findMutationTarget(ctx, spec.GetName())
	if err != nil {
		return nil, err
	}
	// The revision keeps a delayed attempt from undoing a later update.
	request := &furrowv1.UpdatePipelineRequest{
		Spec: spec, RequestId: rand.Text(), Id: current.GetId(), Revision: current.GetRevision(),
		DiscardedStages: options.DiscardedStages, SkipStartCheck: options.SkipStartCheck,
	}
	return callMutation(ctx, c, c.rpc.UpdatePipeline, request)
}

// GetPipeline returns the definition of the named pipeline. Unless IsUnconfirmed is set, a quorum has confirmed that it exists.
func (c *Client) GetPipeline(ctx context.Context, name string) (*furrowv1.Pipeline, error) {
	return c.confirmPipeline(ctx, name, 0, wire.IsRetryable)
}

// ListPipelines returns all pipelines, ordered by name.
func (c *Client) ListPipelines(ctx context.Context) ([]*furrowv1.Pipeline, error) {
	response, err := callIdempotent(ctx, c, c.rpc.ListPipelines, &furrowv1.ListPipelinesRequest{})
	return response.GetPipelines(), err
}

// ListPipelinesWithHealth is ListPipelines with the health of each. It queries every task owner.
func (c *Client) ListPipelinesWithHealth(ctx context.Context) ([]*furrowv1.Pipeline, error) {
	response, err := callIdempotent(ctx, c, c.rpc.ListPipelines, &furrowv1.ListPipelinesRequest{WithHealth: true})
	return response.GetPipelines(), err
}

// ListConsumers returns the consumers of the named pipeline's results and dead letters, with their backlogs.
func (c *Client) ListConsumers(ctx context.Context, pipeline string) (*furrowv1.ListConsumersResponse, error) {
	return callIdempotent(ctx, c, c.rpc.ListConsumers, &furrowv1.ListConsumersRequest{Pipeline: pipeline})
}

// GetPipelineStatus returns the state of each task of the named pipeline.
func (c *Client) GetPipelineStatus(ctx context.Context, name string) (*furrowv1.PipelineStatus, error) {
	return callIdempotent(ctx, c, c.rpc.GetPipelineStatus, &furrowv1.GetPipelineStatusRequest{Name: name})
}

// PausePipeline stops the processing of the named pipeline, and keeps its messages and state.
func (c *Client) PausePipeline(ctx context.Context, name string) error {
	return c.setPipelinePaused(ctx, name, true)
}

// ResumePipeline reverses PausePipeline, and restarts the failed tasks with their state.
func (c *Client) ResumePipeline(ctx context.Context, name string) error {
	return c.setPipelinePaused(ctx, name, false)
}

func (c *Client) setPipelinePaused(ctx context.Context, name string, isPaused bool) error {
	current, err := c.findMutationTarget(ctx, name)
	if err != nil {
		return err
	}
	request := &furrowv1.SetPipelinePausedRequest{Name: name, Id: current.GetId(), IsPaused: isPaused, RequestId: rand.Text()}
	_, err = callMutationAtEpoch(ctx, c, c.rpc.SetPipelinePaused, request, func(epoch uint64) { request.RequestEpoch = epoch })
	return err
}

// DeletePipeline deletes the named pipeline with all of its messages and state. It fails with DATA_UNAVAILABLE while the
// replicas of a source are unreachable, because they may still acknowledge messages.
func (c *Client) DeletePipeline(ctx context.Context, name string) error {
	return c.deletePipeline(ctx, name, false)
}

// ForceDeletePipeline is DeletePipeline for a pipeline whose replicas are gone for good.
func (c *Client) ForceDeletePipeline(ctx context.Context, name string) error {
	return c.deletePipeline(ctx, name, true)
}

func (c *Client) deletePipeline(ctx context.Context, name string, isForced bool) error {
	current, err := c.findMutationTarget(ctx, name)
	if err != nil {
		return err
	}
	return c.DeletePipelineByID(ctx, current.GetId(), isForced)
}

// DeletePipelineByID is DeletePipeline, or ForceDeletePipeline, for a pipeline that the caller has inspected. It spares a
// later one of the same name, and succeeds also if that pipeline is already deleted.
func (c *Client) DeletePipelineByID(ctx context.Context, id uint64, isForced bool) error {
	_, err := callMutation(ctx, c, c.rpc.DeletePipeline, &furrowv1.DeletePipelineRequest{Id: id, RequestId: rand.Text(), Force: isForced})
	return err
}

// GetTaskLogs returns the recent stdout and stderr of a subprocess task.
func (c *Client) GetTaskLogs(ctx context.Context, request *furrowv1.GetTaskLogsRequest) (*furrowv1.TaskLogs, error) {
	return callIdempotent(ctx, c, c.rpc.GetTaskLogs, request)
}

// MoveTask migrates one partition of a stage to the named node.
func (c *Client) MoveTask(ctx context.Context, pipeline, stage string, partition uint32, node string) error {
	current, err := c.findMutationTarget(ctx, pipeline)
	if err != nil {
		return err
	}
	request := &furrowv1.MoveTaskRequest{Pipeline: pipeline, PipelineId: current.GetId(), Stage: stage, Partition: partition, Node: node}
	_, err = callMutation(ctx, c, c.rpc.MoveTask, request)
	return err
}

// findMutationTarget returns the pipeline whose id keeps a delayed attempt from changing a later one of the same name.
// As for the mutation itself, NO_QUORUM is final.
func (c *Client) findMutationTarget(ctx context.Context, name string) (*furrowv1.Pipeline, error) {
	return c.confirmPipeline(ctx, name, 0, func(err error) bool { return wire.IsRetryable(err) && errcode.Of(err) != errcode.NoQuorum })
}
