package api

import (
	"context"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// confirmTimeout is how long a request waits for a quorum before it proceeds with this node's view.
	confirmTimeout = 1500 * time.Millisecond
	// detachedConfirmTimeout applies while the node seems to have no quorum, as it also does just after its start.
	detachedConfirmTimeout = 500 * time.Millisecond
	// confirmRoundTrips extends both timeouts on slow links.
	confirmRoundTrips = 4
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

// findCurrentPipeline is findBoundPipeline for a request that must not act on a deleted or replaced definition, which a
// stale view still contains. Unless isUnconfirmed, the result has every change that was acknowledged before the call began.
func (s *server) findCurrentPipeline(ctx context.Context, name string, id uint64) (_ *controlstate.Pipeline, isUnconfirmed bool, _ error) {
	for {
		pipeline, err := s.findBoundPipeline(ctx, name, id)
		if err != nil {
			return nil, false, err
		}
		if s.syncRecord(ctx, recordKey{pipelineID: pipeline.ID}) != nil {
			return pipeline, true, ctx.Err()
		}
		if pipeline, err = s.readPipeline(ctx, pipeline.ID); pipeline != nil || err != nil {
			return pipeline, false, err
		}
	}
}

// syncMissingNode makes the view's lack of the named node definite.
func (s *server) syncMissingNode(ctx context.Context, name string) error {
	isListed, err := readState(ctx, s, func(state *controlstate.State) (bool, error) {
		_, found := state.Node(name)
		return found, nil
	})
	if isListed || err != nil || pki.ValidateNodeName(name) != nil {
		return err
	}
	return s.syncRecord(ctx, recordKey{nodeName: name})
}

// recordKey names a record of the control state by exactly one of its fields.
type recordKey struct {
	pipelineID             ident.PipelineID
	pipelineName, nodeName string
	isSecrets              bool
}

func (k recordKey) newBarrier() controlstate.Operation {
	switch {
	case k.pipelineName != "":
		return controlstate.NewPipelineNameBarrier(k.pipelineName)
	case k.isSecrets:
		return controlstate.NewSecretsBarrier()
	case k.nodeName != "":
		return controlstate.NewNodeBarrier(k.nodeName)
	}
	return controlstate.ReadPipeline{ID: k.pipelineID}
}

// syncRecord returns when the view has every change of a record that was acknowledged before the call. Its errors are retryable.
func (s *server) syncRecord(ctx context.Context, key recordKey) error {
	return s.awaitCompletion(ctx, func(done func(error)) func() {
		s.pipelineReads.addWaiter(s.node, key, done)
		return nil
	})
}

// pipelineReads keeps at most one linearizable read of each record in progress, so that the request rate of clients
// does not determine the load on the voters. An entry holds the callers that wait for the next read. It belongs to the
// event loop.
type pipelineReads map[recordKey][]func(error)

func (r pipelineReads) addWaiter(local *node.Node, key recordKey, done func(error)) {
	waiters, isReading := r[key]
	r[key] = append(waiters, done)
	if !isReading {
		r.startRead(local, key)
	}
}

func (r pipelineReads) startRead(local *node.Node, key recordKey) {
	waiters := r[key]
	if len(waiters) == 0 {
		delete(r, key)
		return
	}
	r[key] = nil
	timeout := confirmTimeout
	if !local.Control.IsConnected() {
		timeout = detachedConfirmTimeout
	}
	timeout = platform.ComputeTimeout(local.Env.Network, "", confirmRoundTrips, timeout)
	local.Control.Propose(0, []controlstate.Operation{key.newBarrier()}, timeout, func(_ []error, err error) {
		if err != nil {
			code := errcode.NoQuorum
			if local.Control.IsConnected() {
				code = errcode.Unavailable
			}
			err = errcode.New(code, "node %q cannot tell whether its view is current: no quorum answered within %v", local.Env.Self.Name, timeout)
		}
		for _, done := range waiters {
			done(err)
		}
		r.startRead(local, key)
	})
}
