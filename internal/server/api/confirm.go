package api

import (
	"context"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// confirmTimeout is how long a request waits for a quorum before it proceeds with this node's view.
	confirmTimeout = 1500 * time.Millisecond
	// detachedConfirmTimeout applies while the node seems to have no quorum, as it also does just after its start.
	detachedConfirmTimeout = 500 * time.Millisecond
)

// resolvePipeline is findCurrentPipeline if confirm is set, and otherwise findBoundPipeline. In that case isUnconfirmed
// is only the node's hint that it has no contact with a quorum.
func (s *server) resolvePipeline(
	ctx context.Context, name string, id uint64, confirm bool,
) (pipeline *controlstate.Pipeline, isUnconfirmed bool, err error) {
	if confirm {
		return s.findCurrentPipeline(ctx, name, id)
	}
	if pipeline, err = s.findBoundPipeline(ctx, name, id); err == nil {
		isUnconfirmed, err = readState(ctx, s, func(*controlstate.State) (bool, error) { return !s.node.Control.IsConnected(), nil })
	}
	return pipeline, isUnconfirmed, err
}

// findCurrentPipeline is findBoundPipeline for a request that must not act on a deleted pipeline, which a stale view
// still contains. Unless isUnconfirmed, a quorum has seen the pipeline since the call began.
func (s *server) findCurrentPipeline(ctx context.Context, name string, id uint64) (_ *controlstate.Pipeline, isUnconfirmed bool, _ error) {
	for {
		pipeline, err := s.findBoundPipeline(ctx, name, id)
		if err != nil {
			return nil, false, err
		}
		err = s.awaitCompletion(ctx, func(done func(error)) func() {
			s.pipelineReads.addWaiter(s.node.Control, pipeline.ID, done)
			return nil
		})
		// After NOT_FOUND the view includes the deletion.
		if errcode.Of(err) != errcode.NotFound {
			return pipeline, err != nil, ctx.Err()
		}
	}
}

// pipelineReads keeps at most one linearizable read of each pipeline in progress, so that the request rate of clients
// does not determine the load on the voters. An entry holds the callers that wait for the next read. It belongs to the
// event loop.
type pipelineReads map[ident.PipelineID][]func(error)

func (r pipelineReads) addWaiter(service *control.Service, id ident.PipelineID, done func(error)) {
	waiters, isReading := r[id]
	r[id] = append(waiters, done)
	if !isReading {
		r.startRead(service, id)
	}
}

func (r pipelineReads) startRead(service *control.Service, id ident.PipelineID) {
	waiters := r[id]
	if len(waiters) == 0 {
		delete(r, id)
		return
	}
	r[id] = nil
	timeout := confirmTimeout
	if !service.IsConnected() {
		timeout = detachedConfirmTimeout
	}
	service.Propose(0, []controlstate.Operation{controlstate.ReadPipeline{ID: id}}, timeout, func(results []error, err error) {
		if err == nil {
			err = results[0]
		}
		for _, done := range waiters {
			done(err)
		}
		r.startRead(service, id)
	})
}
