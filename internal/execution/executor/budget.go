package executor

import "time"

// MaxBatchSteps and MaxBatchBytes bound the inputs of one call of Instance.Process. The last input may exceed the bytes.
const (
	MaxBatchSteps = 1024
	MaxBatchBytes = 1 << 20
)

// BatchLimit ends a batch with the step that reaches one of its values. The zero value has no limit.
type BatchLimit struct {
	// Duration is the time since the start of the batch.
	Duration time.Duration
	// ByteCount is the total size of the results.
	ByteCount int64
}

// Budget is what remains of the BatchLimit of a running batch. A nil Budget is never exhausted.
type Budget struct {
	now       func() time.Time
	deadline  time.Time
	byteCount int64
}

// StartBudget returns the Budget of a batch that starts now, or nil if limit is zero.
func StartBudget(limit BatchLimit, now func() time.Time) *Budget {
	if limit == (BatchLimit{}) {
		return nil
	}
	return &Budget{now: now, deadline: now().Add(limit.Duration), byteCount: limit.ByteCount}
}

// AddResult charges the result of a step, and reports whether the batch must end with it.
func (b *Budget) AddResult(step *Step, result Result) (isExhausted bool) {
	if b == nil {
		return false
	}
	b.byteCount -= measureResult(*step, result)
	return b.byteCount <= 0 || !b.now().Before(b.deadline)
}

// GetRemainder returns the limit for a backend that runs the further steps in another process.
func (b *Budget) GetRemainder() BatchLimit {
	if b == nil {
		return BatchLimit{}
	}
	return BatchLimit{Duration: max(1, b.deadline.Sub(b.now())), ByteCount: max(1, b.byteCount)}
}
