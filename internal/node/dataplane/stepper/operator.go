package stepper

import (
	"errors"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// Operator is one kind of stage. A Machine calls it on the event loop, and only while no earlier call is pending.
type Operator interface {
	// GetKind returns which state the operator has. Steps of CODE_KIND_STATEFUL need replay; all others release their inputs.
	GetKind() steplogpb.CodeKind
	// Prepare tells which inputs the next Run may have. After NotReady, the operator must cause another advance of the task.
	Prepare() Readiness
	// Run completes the steps of batch, and calls done once, possibly before it returns. A call of the task's code should end at limit.
	Run(batch []*Step, limit executor.BatchLimit, done func(Outcome))
	// AcceptState completes a step whose input is state that a rescaled task has sent.
	AcceptState(step *Step, state *steplogpb.MovedState)
	// TakeSnapshot passes done the state after the last logged step, with at most maxFirstBytes in its first record.
	TakeSnapshot(maxFirstBytes int, done func(retention.Snapshot, error))
	// Close ends the pending call without its callback.
	Close()
}

// Readiness is the result of Operator.Prepare.
type Readiness uint8

// The values of Readiness.
const (
	NotReady Readiness = iota
	ReadyForBatch
	ReadyForOneInput
	// ReadyWithoutInput means that Run gets no input, and creates steps itself.
	ReadyWithoutInput
)

// Step is an input that was chosen for a step, and is not logged yet.
type Step struct {
	Message task.Message
	// Logged has only the identity of the input, until the operator adds the effects.
	Logged *steplogpb.Step
	// Writes holds the changes of keyed state that the operator adds.
	Writes []*steplogpb.KeyedWrite

	// metadata is that of the input, without its origin. If hasAge, origin is that on this node's monotonic clock.
	metadata []byte
	origin   time.Duration
	hasAge   bool
	// arrivalTime is when the task learned of the message. A timer has none.
	arrivalTime    time.Duration
	hasArrivalTime bool
	// control is not nil if the input is meant for the runtime.
	control *steplogpb.Control
	// timer is the entry of the timer queue, if the step follows another timer in its batch, and can thus be skipped.
	timer *queuedTimer
	// isRepetition means that the step's timer exists only if the previous step of its batch sets it again.
	isRepetition bool
	// repeatsTimer means that the step has run, and has only set its own timer again, without a delay.
	repeatsTimer bool
	// isMerged means that a later step of the batch logs this input. See Step.merged_input_count.
	isMerged bool
	// attemptCount is the number of failed attempts so far.
	attemptCount uint32
	// commitToken is that of the step's result.
	commitToken uint64
	// groupDeadline ends the wait of a group that starts with this step. It is 0 until that wait starts.
	groupDeadline time.Duration
	// hasDeadLetter means that the operator has added one to the outputs.
	hasDeadLetter bool
}

// Outcome is the result of Operator.Run. Its zero value changes nothing.
type Outcome struct {
	// Completed holds the steps to log, in their order. Skipped holds the inputs that are still pending.
	Completed, Skipped []*Step
	// Snapshot, if not nil, follows the completed steps. If it is whole, all commit together.
	Snapshot *retention.Snapshot
	// Append, if not nil, logs the completed steps instead of the Machine, once they fit on the disks.
	Append func()
	// AwaitsAcknowledgement delays the commit callbacks of the steps until Config.AfterAcknowledged.
	AwaitsAcknowledgement bool
	// HandlerTime is the duration of the call of the task's code. It includes ChecksumTime.
	HandlerTime, ChecksumTime time.Duration

	// Err ends the instance after the completed steps. It uses an attempt of Failed, unless that is nil.
	// A task.RetryError instead delays the next Run, which starts with Failed.
	Err    error
	Failed *Step
}

// errRestart is the Outcome.Err of an instance that has not failed, but cannot continue.
var errRestart = errors.New("the instance is ahead of the log")

// withoutSnapshot completes an Operator whose state is in the log, if it has any.
type withoutSnapshot struct{}

func (withoutSnapshot) TakeSnapshot(_ int, done func(retention.Snapshot, error)) {
	done(retention.Snapshot{}, nil)
}
