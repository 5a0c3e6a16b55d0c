package api

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// unknownScopeIndex marks a task that did not answer the preparation within partialScopeTimeout.
	unknownScopeIndex   = math.MaxUint64
	partialScopeTimeout = 4 * time.Second
)

// errMissingScope refuses a request that equals a late copy of an earlier deletion, after which the name may be in use again.
var errMissingScope = errcode.New(errcode.InvalidArgument,
	"scope is required; send the request with is_preparation first, and then with the scope of the response, or upgrade the client")

// readDeletionScope answers the preparation of a deletion.
func readDeletionScope(
	ctx context.Context, tasks []ident.TaskID, readIndex func(context.Context, ident.TaskID) (uint64, error),
) (*furrowv1.DeletionScope, error) {
	scope := &furrowv1.DeletionScope{LogIndexes: map[uint64]uint64{}}
	var mutex sync.Mutex
	err := runForEachTask(ctx, tasks, func(ctx context.Context, task ident.TaskID) error {
		index, err := readIndex(ctx, task)
		mutex.Lock()
		defer mutex.Unlock()
		scope.LogIndexes[uint64(task)] = index
		return err
	})
	return scope, err
}

// readAvailableIndex lets a deletion free the results of the other tasks while task is unavailable.
func (s *server) readAvailableIndex(ctx context.Context, task ident.TaskID) (uint64, error) {
	readCtx, cancel := context.WithTimeout(ctx, partialScopeTimeout)
	defer cancel()
	index, err := s.readNextIndex(readCtx, task)
	if wire.IsRetryable(err) || errors.Is(err, context.DeadlineExceeded) {
		return unknownScopeIndex, ctx.Err()
	}
	return index, err
}

func checkScopeComplete(scope *furrowv1.DeletionScope) error {
	for task, index := range scope.GetLogIndexes() {
		if index == unknownScopeIndex {
			return errcode.New(errcode.Unavailable, "task %s did not answer, so the deletion applies only to the others until it is prepared again", ident.TaskID(task))
		}
	}
	return nil
}

// findScopeIndex returns the log index up to which a deletion applies in task. A task that is newer than scope is not in it.
func findScopeIndex(scope *furrowv1.DeletionScope, task ident.TaskID) (index uint64, isInScope bool) {
	index, isInScope = scope.GetLogIndexes()[uint64(task)]
	return index, isInScope && index != unknownScopeIndex
}

func (s *server) readNextIndex(ctx context.Context, task ident.TaskID) (uint64, error) {
	return awaitResult(ctx, s, func(done func(uint64, error)) func() { return s.node.Gateway.ReadNextIndex(task, done) })
}

// runForEachTask calls run concurrently, and returns the first error.
func runForEachTask(ctx context.Context, tasks []ident.TaskID, run func(context.Context, ident.TaskID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTasks)
	for _, task := range tasks {
		group.Go(func() error { return run(ctx, task) })
	}
	return group.Wait()
}
