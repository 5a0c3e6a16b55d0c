package task

import "time"

// RetryError is the error of a handler whose message must wait, as for an external system that is down. The step's
// effects are discarded, and the message runs again without using an attempt. The task is "waiting" meanwhile.
type RetryError struct {
	// Err is shown in the task's status.
	Err error
	// Delay precedes the next run. If it is not positive, the delay starts at 100 ms and doubles up to 5 s.
	Delay time.Duration
}

// Retry returns a RetryError with the default delays, or nil if err is nil.
func Retry(err error) error {
	if err == nil {
		return nil
	}
	return &RetryError{Err: err}
}

func (e *RetryError) Error() string {
	if e.Err == nil {
		return "the handler has requested a retry"
	}
	return e.Err.Error()
}

func (e *RetryError) Unwrap() error { return e.Err }
