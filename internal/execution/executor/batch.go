package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/task"
)

// BatchTraits describes the batch function of a task. Its zero value means that there is none.
//
// A Backend divides the new messages of one Process into groups of MaxSize, from the first, and calls the function before the
// first step of each. It ends a batch at its Budget only with the last step of a group.
type BatchTraits struct {
	MaxSize int
	MaxWait time.Duration
}

// Check returns an error unless b has the limits of a batch function.
func (b BatchTraits) Check() error {
	if b.MaxSize < 1 || b.MaxSize > task.MaxBatchSize || b.MaxWait < 0 || b.MaxWait > task.MaxBatchWait {
		return fmt.Errorf("the batch function has a maximum size of %d and a maximum wait of %v; expected 1 to %d, and 0s to %v",
			b.MaxSize, b.MaxWait, task.MaxBatchSize, task.MaxBatchWait)
	}
	return nil
}

// batchFunction calls task.Batched.Compute. Its zero value belongs to a task without one.
type batchFunction struct {
	BatchTraits
	compute func([]task.Message) ([]task.BatchResult, error)
	// pending holds the results for the next steps of the running Process.
	pending []task.BatchResult
}

// unwrapBatched separates a task from its batch function.
func unwrapBatched(created task.Task) (task.Task, batchFunction, error) {
	if pointer, isPointer := created.(*task.Batched); isPointer {
		created = *pointer
	}
	batched, isBatched := created.(task.Batched)
	if !isBatched {
		return created, batchFunction{}, nil
	}
	function := batchFunction{BatchTraits: BatchTraits{MaxSize: batched.MaxSize, MaxWait: batched.MaxWait}, compute: batched.Compute}
	switch batched.Task.(type) {
	case task.Batched, *task.Batched:
		return nil, function, errors.New("task.Batched contains another task.Batched; a task has at most one batch function")
	}
	if batched.Task == nil || batched.Compute == nil {
		return nil, function, errors.New("task.Batched needs both Task and Compute")
	}
	return batched.Task, function, function.Check()
}

// provideResult sets the batch result of ctx, whose step is the first of steps. If isLogged, that is the step's first record.
func (f *batchFunction) provideResult(ctx *stepContext, steps []Step, isLogged bool) (err error) {
	if f.compute == nil || steps[0].Message.Timer != "" {
		return nil
	}
	var result task.BatchResult
	if !steps[0].IsReplay {
		if result, err = f.takeResult(steps); err != nil {
			return err
		}
	}
	if ctx.batchResult = result.Value; isLogged {
		ctx.batchResult, err = ctx.Record(func() ([]byte, error) { return result.Value, nil })
	}
	return err
}

func (f *batchFunction) takeResult(steps []Step) (result task.BatchResult, err error) {
	if len(f.pending) == 0 {
		var messages []task.Message
		for _, step := range steps[:min(len(steps), f.MaxSize)] {
			if step.Message.Timer != "" {
				break
			}
			step.Message.Payload = slices.Clip(step.Message.Payload)
			messages = append(messages, step.Message)
		}
		if f.pending, err = f.compute(messages); err != nil {
			return result, err
		}
		if len(f.pending) != len(messages) {
			return result, fmt.Errorf("the batch function returned %d results for %d messages", len(f.pending), len(messages))
		}
	}
	result, f.pending = f.pending[0], f.pending[1:]
	return result, result.Err
}
