package task

import "time"

const (
	// MaxBatchSize is the largest Batched.MaxSize.
	MaxBatchSize = 1024
	// MaxBatchWait is the longest Batched.MaxWait.
	MaxBatchWait = time.Minute
)

// Batched is a task that computes something for several messages at once, such as the inference of a model. Task then
// processes each message in a step of its own, in which Context.BatchResult returns its result. A factory must return
// Batched directly, not inside another task.
type Batched struct {
	// Task may be stateless, keyed or stateful. The results of a stateful one are logged, so its replay never calls Compute.
	Task
	// MaxSize is the most messages of one call of Compute, from 1 to MaxBatchSize.
	MaxSize int
	// MaxWait is how long an idle task holds a message back while the batch is not full.
	MaxWait time.Duration
	// Compute returns one result for each message, in their order. It gets no timers, must not use the state of Task, and
	// may see a message more than once. If it fails for several messages, it is called for each of them alone.
	Compute func(messages []Message) ([]BatchResult, error)
}

// BatchResult is what Batched.Compute returns for one message.
type BatchResult struct {
	// Value is the result of Context.BatchResult.
	Value []byte
	// Err, if not nil, fails only this message, as an error of Task.Process would.
	Err error
}
