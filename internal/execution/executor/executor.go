// Package executor runs task code away from the event loop, and reports the results to it.
package executor

import (
	"errors"
	"time"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// ErrEndedWhileIdle is an error of Instance.Process that no step has caused: the instance had ended before the call,
// or has sent a result that belongs to no step. No result of the batch may commit.
var ErrEndedWhileIdle = errors.New("instance ended between messages")

// ErrBatchTooLarge is an error of Instance.Process that no step has caused: the results together exceed
// a limit of size or count. Another instance can run the remaining steps in smaller batches.
var ErrBatchTooLarge = errors.New("the results of one batch exceed the memory limit")

// Launcher starts task instances.
type Launcher interface {
	// Launch starts an instance of the task, in its initial state. ready runs on the event loop when the instance
	// accepts calls or has failed to start, which can take minutes.
	Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(Traits, error)) Instance
}

// IsolatingLauncher is a Launcher that can also run some in-process handlers where their crash cannot end the node.
type IsolatingLauncher struct {
	Launcher
	// Isolated does so for the stages that have one of Handlers.
	Isolated Launcher
	Handlers []string
}

// Traits is what a started instance declares about itself.
type Traits struct {
	// IsStateless means that the task needs neither snapshots nor replay.
	IsStateless bool
	// IsKeyed means that the runtime stores the task's state. The instance itself is then stateless.
	IsKeyed bool
	// HasStart means that the task's first step must be the expiry of task.StartTimer.
	HasStart bool
	// HasRandomInitialState means that instances start from different states, so a checkpoint must precede the first step.
	HasRandomInitialState bool
	// Runtime names what can make the same code behave differently on another node, such as the word size. It may be empty.
	Runtime string
	Batch   BatchTraits
}

// Instance is a started task. Its methods are called on the event loop and run in call order; their callbacks run on
// the event loop. After an error the instance's state is undefined, and only Close may be called.
// The exception is a task.RetryError of a stateless or keyed task.
type Instance interface {
	// Restore replaces the task's state with snapshot.
	Restore(snapshot StoredSnapshot, done func(error))
	// Process runs steps in order. If one fails, panics, ends the task's process or exceeds the stage's timeout,
	// results has the steps before it, and err describes the failure. Unless it is replayed, a batch with several
	// timers must have no message, and the task must be stateful. The Limit of the first step applies to the batch.
	Process(steps []Step, done func(results []Result, err error))
	// RunCommitCallbacks reports that the steps whose results have tokens have committed, and that earlier ones never will.
	RunCommitCallbacks(tokens []uint64, done func(error))
	// Snapshot passes done the task's state, which done must close unless there is an error.
	Snapshot(done func(snapshot *SnapshotBuffer, err error))
	// InspectState reads the whole state, which takes about as long as a snapshot.
	InspectState(done func(Inspection, error))
	// Close ends the instance. No callback runs afterwards.
	Close()
}

// SecretUser is implemented by the Instance of a stage that has secrets.
type SecretUser interface {
	// ExplainWait returns which secret delays the launch, and why, or "".
	ExplainWait() string
	// HasOutdatedSecrets reports whether a new instance would get other values at once.
	HasOutdatedSecrets() bool
	// WatchRotation sets the listener that runs when HasOutdatedSecrets becomes true.
	WatchRotation(listener func())
}

// Step is one call of a task's handler, with its determinants.
type Step struct {
	Message  task.Message
	Time     time.Time
	Seed     uint64
	Epoch    uint64
	IsReplay bool
	// Ballot is the part of Epoch that the instances of one owner share. It is 0 in replay.
	Ballot uint64
	// HasProtocol3Limits means that some node cannot take payloads and steps of the current limits.
	HasProtocol3Limits bool
	// HasSnapshot means that the step commits with a snapshot, and is never replayed.
	HasSnapshot bool
	// NeedsChecksum makes a replay compute the state checksum after the step, although Logged has none.
	NeedsChecksum bool
	// IsRepetition means that the step runs only if the result of the previous one repeats its timer. Such steps follow
	// the only other step of their batch.
	IsRepetition bool
	// Limit must be zero in replay. An Instance derives Budget from it.
	Limit BatchLimit
	// Budget is, for a Backend, what remains of the batch's Limit.
	Budget *Budget
	// Readers names the stages to which the step may emit. They can change while the instance runs.
	Readers []string
	// Records holds, in replay, the Records of the step's logged Result.
	Records []Record
	// Logged holds, in replay, the Evidence of the step's logged Result.
	Logged Evidence
	// Store is the state of a keyed task before the batch. An Instance derives Entries from it.
	Store EntryStore
	// Entries is, for a Backend, the state of a keyed task after all the steps that it has reported.
	Entries EntryReader
	// OnInput is set for the step of a source, which calls it when another step may find input. It runs on the event loop,
	// and an Instance replaces it with a function that any goroutine may call.
	OnInput func()
	// DamageCount changes, for a per-node source, whenever its node may have lost outputs of earlier steps, whose commit callbacks still run.
	DamageCount uint64
	// SpoolLimitBytes is, for a per-node source, the limit of its node's spools.
	SpoolLimitBytes int64

	// addSimulatedTime is nil outside the simulator.
	addSimulatedTime func(time.Duration)
}

// Result is the effect of one step. That of a replayed step has only Evidence and the keys of Outputs.
type Result struct {
	Outputs []Output
	// DeadLetters holds what a connector, or its external system, has refused for good.
	DeadLetters []Output
	Timers      []TimerChange
	Records     []Record
	// Writes is sorted by name, without duplicates.
	Writes   []EntryWrite
	Evidence Evidence
	// IsSkipped means that the step has not run, because an earlier step of its batch has set or canceled its timer,
	// or because the batch has reached its limit. In the second case, its input is still pending. See also Step.IsRepetition.
	IsSkipped bool
	// EndsBatch means that the step has exhausted its Budget, and that the Backend runs no later one.
	EndsBatch bool
	// CommitToken is not 0 if the step has callbacks for Instance.RunCommitCallbacks.
	CommitToken uint64
	// CallDuration is, in the first result of a call, how long the call has run. It excludes the waits for the event loop.
	CallDuration time.Duration
}

// RepeatsTimer reports whether the only timer change of r sets the timer name without a delay.
func (r Result) RepeatsTimer(name string) bool {
	return len(r.Timers) == 1 && r.Timers[0].Name == name && !r.Timers[0].IsCanceled && r.Timers[0].Delay <= 0
}

// Output is an emitted message. The executor has checked its size and its stage.
type Output = task.Output

// TimerChange sets or cancels a timer.
type TimerChange struct {
	Name       string
	Delay      time.Duration
	IsCanceled bool
}

// Record is the result of one call of task.Context.Record.
type Record struct {
	Value []byte
	// Error is the text of the returned error, or "" if there was none.
	Error string
}

// ErrFatalStart means that the factory of an isolated handler has ended its process, and so would end a node.
var ErrFatalStart = errors.New("the handler's factory had a fatal error")
