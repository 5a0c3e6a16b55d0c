package api

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// staleViewGuard makes a final refusal retryable unless a quorum confirms the pipeline record that the request has used.
// An update that this node has missed may have added the stage, partition or result that the request names.
type staleViewGuard struct{ server *server }

// usedPipeline is the record that a request has last taken from the view, or nil.
type usedPipeline = atomic.Pointer[controlstate.Pipeline]

type usedPipelineKey struct{}

// setUsedPipeline takes nil once the result of the request no longer depends on the view.
func setUsedPipeline(ctx context.Context, pipeline *controlstate.Pipeline) {
	if used, found := ctx.Value(usedPipelineKey{}).(*usedPipeline); found {
		used.Store(pipeline)
	}
}

func (g staleViewGuard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = g.runHandler(ctx, func(ctx context.Context) error {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

func (g staleViewGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return g.runHandler(ctx, func(ctx context.Context) error { return next(ctx, conn) })
	}
}

func (staleViewGuard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g staleViewGuard) runHandler(ctx context.Context, handle func(context.Context) error) error {
	var used usedPipeline
	refusal := handle(context.WithValue(ctx, usedPipelineKey{}, &used))
	pipeline, code := used.Load(), errcode.Of(refusal)
	if pipeline == nil || code != errcode.NotFound && code != errcode.Conflict && code != errcode.InvalidSpec {
		return refusal
	}
	err := g.server.syncRecord(ctx, recordKey{pipelineID: pipeline.ID})
	if err == nil {
		var current *controlstate.Pipeline
		if current, err = g.server.readPipeline(ctx, pipeline.ID); err == nil && current != nil && current.Revision == pipeline.Revision {
			return refusal
		}
		if err == nil && current == nil && code == errcode.NotFound {
			return refusal
		}
	}
	return errcode.New(errcode.Unavailable, "node %q cannot confirm that revision %d of pipeline %q is current, for which the answer would be: %s",
		g.server.node.Env.Self.Name, pipeline.Revision, pipeline.Spec.GetName(), refusal.Error())
}
