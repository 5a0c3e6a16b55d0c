package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// submitTimeout leaves a client time to report the loss of the quorum within five seconds.
const submitTimeout = 3 * time.Second

// awaitResult runs start on the event loop, and waits until it calls done. If ctx ends first, it runs the cancel
// function that start returned, which may be nil, on the loop.
func awaitResult[T any](ctx context.Context, s *server, start func(done func(T, error)) (cancel func())) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	var cancel func()
	s.loop.Post(func() { cancel = start(func(value T, err error) { results <- result{value, err} }) })
	select {
	case result := <-results:
		return result.value, result.err
	case <-ctx.Done():
		s.loop.Post(func() {
			if cancel != nil {
				cancel()
			}
		})
		var zero T
		return zero, ctx.Err()
	}
}

// awaitCompletion is awaitResult for an operation without a value.
func (s *server) awaitCompletion(ctx context.Context, start func(done func(error)) (cancel func())) error {
	_, err := awaitResult(ctx, s, func(done func(struct{}, error)) func() {
		return start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// readState runs read on the event loop. It refuses if the node has not caught up with the cluster.
func readState[T any](ctx context.Context, s *server, read func(*controlstate.State) (T, error)) (T, error) {
	return awaitResult(ctx, s, func(done func(T, error)) func() {
		if s.node.Control.IsMember() {
			done(read(s.node.Control.State()))
		} else {
			var zero T
			done(zero, notMemberError{s.node.Env.Self.Name})
		}
		return nil
	})
}

// hashRequestID converts a client's request id, which may be empty, to that of the control plane. scope names the
// action, so that an id that a client reuses for another action is not mistaken for a retry.
func hashRequestID(scope, requestID string) uint64 {
	hash := sha256.Sum256([]byte(scope + "\x00" + cmp.Or(requestID, rand.Text())))
	return max(1, binary.BigEndian.Uint64(hash[:]))
}

func (s *server) hasExecutedRequest(ctx context.Context, requestID uint64) (bool, error) {
	return readState(ctx, s, func(state *controlstate.State) (bool, error) { return state.HasExecuted(requestID), nil })
}

// submitOperation executes a user's operation through consensus, at most once per requestID.
func (s *server) submitOperation(ctx context.Context, requestID uint64, operation controlstate.Operation, further ...controlstate.Operation) error {
	return s.submitOperationAtEpoch(ctx, requestID, 0, operation, further...)
}

// submitOperationAtEpoch is submitOperation for an operation whose second execution could undo a later one. epoch is the
// client's request_epoch.
func (s *server) submitOperationAtEpoch(
	ctx context.Context, requestID, epoch uint64, operation controlstate.Operation, further ...controlstate.Operation,
) error {
	setUsedPipeline(ctx, nil)
	err := s.awaitCompletion(ctx, func(done func(error)) func() {
		s.node.Control.SubmitAtEpoch(requestID, epoch, append([]controlstate.Operation{operation}, further...), submitTimeout, func(results []error, err error) {
			done(cmp.Or(err, cmp.Or(results...)))
		})
		return nil
	})
	s.logger.Info("user request finished", "operation", operation.String(), "token_id", getClaims(ctx).ID, "error", err)
	return err
}
