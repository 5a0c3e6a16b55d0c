// Package task is the API for writing the tasks of a pipeline in Go.
//
// A task receives one message at a time. With Keyed or KeyedEntries, the runtime stores its state, and recovery runs
// no task code. Any other state must depend only on the messages and on what the Context logs (Now, Rand and Record),
// because recovery restores the last snapshot and replays the messages that followed it.
// Output payloads need not be deterministic: the logged outputs are authoritative.
package task

import (
	"io"
	"math/rand/v2"
	"time"
)

const (
	// MaxMessageBytes is the largest payload of a message.
	MaxMessageBytes = 256 << 20
	// MaxInlineBytes is the largest recorded value, and the largest payload that one request of a client may hold.
	// It is the limit of all payloads until every node has protocol version 4.
	MaxInlineBytes = 16 << 20
	// MaxKeyBytes is the largest key of a message.
	MaxKeyBytes = 4 << 10
	// MaxHeaderBytes is the largest total size of the names and values of a message's headers, counting 8 more bytes for each.
	MaxHeaderBytes = 8 << 10
	// MaxStepBytes is the largest total size of the keys, payloads, recorded values, written entries and timer names of one step.
	// It is 128 MiB until every node has protocol version 4.
	MaxStepBytes = MaxMessageBytes + MaxInlineBytes
	// MaxStepEffects is the largest total number of outputs, recorded values, entry writes and timer changes of one step.
	MaxStepEffects = 100_000
	// MaxStepDeliveries is the largest number of outputs of one step, counting each once for every stage that receives it.
	MaxStepDeliveries = 1_000_000
	// MaxWindowMessages is the most messages of one Window. Their payloads may have MaxEntryBytes each, as may those of a join.
	MaxWindowMessages = 1_000_000
	// MaxWindowBytes is their largest total size.
	MaxWindowBytes = 128 << 20
	// MaxSnapshotBytes is the largest snapshot of a task.
	MaxSnapshotBytes = 1 << 30
)

// StartTimer is the name of the timer that expires once, as the first step of a task that implements Starter.
const StartTimer = "furrow.start"

// Message is one input of a task.
type Message struct {
	// ID is unique in the cluster and the same in every retry and replay. Use it to make external effects idempotent.
	ID string
	// Key selects the partition of the receiving stage.
	Key string
	// Payload must not be modified.
	Payload []byte
	// Stage is the stage that emitted the message. It is empty for published messages and timers.
	Stage string
	// Timer is the name of the timer that expired. It is empty for all other messages.
	Timer string
	// EventTime is when the message's event occurred, in UTC. It is zero if the message has none.
	EventTime time.Time
	// Headers must not be modified.
	Headers map[string]string
	// Window is set in a stage with the key window. The message then has no payload, and the last nanosecond of the window as its EventTime.
	Window *Window
	// Match is, in a stage with the key join, the message of the right input that belongs to this one, or nil. It has no ID.
	Match *Message
}

// Window holds all messages of one key whose event times are at or after Start, and before End.
type Window struct {
	Start, End time.Time
	// Messages is sorted by event time, and then by arrival. It is not empty, and its elements have no ID.
	Messages []Message
}

// Output is an emitted message.
type Output struct {
	// Stage is the reading stage that receives the message, or "" for all of them.
	Stage   string
	Key     string
	Payload []byte
	// EventTime, unless it is zero, replaces that of the step's input. It must be in the years 1824 to 2115.
	EventTime time.Time
	// Headers, unless it is nil, replaces those of the step's input.
	Headers map[string]string
}

// Context is a task's access to the runtime. It is valid until Process returns. The effects of one call of Process
// commit together, and not at all if it returns an error. Rand and Record must not be called concurrently.
type Context interface {
	// Emit sends a copy of payload to every stage that reads this one. In a final stage it emits a result.
	Emit(key string, payload []byte)
	// EmitTo sends a copy of payload to one of the stages that read this one.
	EmitTo(stage, key string, payload []byte)
	// EmitMessage sends a copy of output. Emit and EmitTo pass on the event time and the headers of the step's input.
	EmitMessage(output Output)
	// SetTimer sets or replaces a durable timer. After delay, Process receives a Message with that Timer.
	// The time during which the task has no owner does not count.
	SetTimer(name string, delay time.Duration)
	// CancelTimer removes a timer, if it is set.
	CancelTimer(name string)
	// Now returns the time at which this step was first run.
	Now() time.Time
	// Rand returns a generator whose seed is logged.
	Rand() *rand.Rand
	// Record returns the result of compute and logs it. In replay it returns the logged result instead.
	Record(compute func() ([]byte, error)) ([]byte, error)
	// Epoch is a fencing token: it is greater in each later instance of the task, and may also grow while an instance
	// runs. In replay it is the logged value.
	Epoch() uint64
	// Node returns Config.Node.
	Node() string
	// IsReplay reports whether the step has been logged before, so that its outputs are discarded.
	IsReplay() bool
	// BatchResult returns what Batched.Compute has returned for the message, or nil for a timer and in a task that is not Batched.
	BatchResult() []byte
	// OnCommit runs callback after the step has committed, between two later steps and in the order of the calls. It runs
	// at most once: not in replay, and not if the instance ends first. It must not use the Context or the task's state.
	// An error restarts the instance.
	OnCommit(callback func() error)
}

// Task is the code of one partition of a stage. Its methods are never called concurrently. If it implements
// io.Closer, Close is called when the instance ends.
type Task interface {
	// Process handles one message. After an error, the state is recovered and the message is retried.
	// That uses an attempt, unless the error is or wraps a RetryError.
	Process(ctx Context, message Message) error
	// Snapshot writes the task's state.
	Snapshot(w io.Writer) error
	// Restore replaces the task's state with one that Snapshot wrote. r streams it from the log. If a read fails, the
	// instance is discarded.
	Restore(r io.Reader) error
}

// Starter is implemented by tasks that act before their first message, such as sources that set a timer.
type Starter interface {
	// Start is the first logged step of the task. It is not run again after a failover, except in replay.
	Start(ctx Context) error
}

// Checksummer is implemented by tasks whose replay is verified, such as those of Stateful. If a replay emits other
// payloads than the first run and also reaches a state with another checksum, the task stops.
type Checksummer interface {
	// ComputeChecksum returns a value that is equal for equal states in every process, or 0 if the state is
	// larger than about maxBytes.
	ComputeChecksum(maxBytes int) uint32
}

// Config tells a new instance which task it is.
type Config struct {
	Pipeline    string
	Stage       string
	Partition   int
	Parallelism int
	// Node is the name of the node that runs a task of a stage with placement: per_node. It is "" for any other task, which can move.
	Node string
	// Settings is the config map of the stage.
	Settings map[string]string
	// Secrets has the values of the secrets of the stage.
	Secrets Secrets
}

// Factory creates an instance in its initial state. Slow preparation, such as loading a model, belongs here: with
// "standby: true" it runs on another node before a failover.
type Factory func(config Config) (Task, error)

// Registry maps the handler names of pipeline files to their factories.
type Registry map[string]Factory
