// Package stepper runs the new steps of a task, and logs them.
//
// A Machine does what every kind of stage needs: it orders the inputs, sizes batches, waits for disk space, appends, counts
// failed attempts and starts checkpoints. An Operator turns the inputs of one batch into steps. Another kind of stage is
// another Operator, and a rule for the inputs of any stage is an Operator that wraps one.
package stepper

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/rescale"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// Log is the part of replog.Log that a Stepper reads. It writes only through the Appender.
type Log interface {
	Epoch() uint64
	Ballot() uint64
	CommitIndex() uint64
	MeasureDiskSpace() replog.DiskSpace
}

// Inbox is the part of proxy.Inbox that provides the messages of upstream tasks.
type Inbox interface {
	HasUpstream() bool
	TakeAny() (proxy.Input, bool)
	Release(positions steplog.InputPositions, isUrgent bool)
}

// Publishes is the part of ingress.ProducerTable that provides the messages of clients.
type Publishes interface {
	TakeMessage() *steplogpb.Published
	MarkLogged()
	Rewind()
	// HasPendingMessage reports whether a message of producer may be waiting.
	HasPendingMessage(producer string) bool
}

// Host runs the instances of a task's code. All methods but HandleCheckpoint close the Machine.
type Host interface {
	// HandleCheckpoint follows the first record of a checkpoint.
	HandleCheckpoint()
	// RestartInstance replaces the instance with one that recovers from the log.
	RestartInstance()
	HandleInstanceError(operation string, err error)
	// HandleMessageFailure follows the record of a failed attempt.
	HandleMessageFailure(*steplogpb.Failure)
	ReportDataLoss(error)
}

// Config connects a Stepper to its task.
type Config struct {
	Env       *taskenv.Env
	Appender  *steplog.Appender
	Log       Log
	Inbox     Inbox
	Publishes Publishes
	Keyed     *keyedstate.Store
	Router    *rescale.Router
	Retention *retention.Controller
	Throttle  *admission.Throttle
	// OnDeadLetter follows the append of a dead letter.
	OnDeadLetter func()
	// AfterAcknowledged runs callback once all that derives from the records so far is on three nodes. Only a per-node task has it.
	AfterAcknowledged func(callback func())
	// GetDamageCount and SpoolLimitBytes provide those of executor.Step. Only a per-node task has them.
	GetDamageCount  func() uint64
	SpoolLimitBytes int64
	// ReadFleetTime returns the calendar time on which most nodes agree, or this node's own until it has asked them. A per-node task has none.
	ReadFleetTime func() (fleetTime time.Time, isConfirmed bool)
	// TimerScope is a part of the ids of new timers. It separates those of per-node tasks, which share a task id, and whose logs can be rolled back.
	TimerScope string
}

// Stepper starts a Machine for each instance of one epoch, and holds what outlasts an instance.
type Stepper struct {
	Config
	Watermarks *Watermarks
	Timings    *steptiming.Recorder
	arrivals   steptiming.ArrivalQueue
	token      fencingToken
	// interrupted is the last batch that ended without the checksum that its effects need.
	interrupted interruptedBatch
	// checksumlessRevision is the last revision whose code has failed to compute such a checksum, or 0.
	checksumlessRevision uint64
	retries              retrySeries
	// isolatedMessages holds the ids of the pending messages whose group has failed. See groups.go.
	isolatedMessages map[string]bool
	largeSteps       LargeSteps
}

// New returns a Stepper.
func New(config Config) *Stepper {
	s := &Stepper{Config: config, Timings: steptiming.NewRecorder(config.Env.Clock.Now()), token: newFencingToken(config.Env, config.Appender, config.Log)}
	s.Watermarks = newWatermarks(&s.Config)
	return s
}

// StartMachine takes an instance that has reached the end of the log, by the replay of backlog.
func (s *Stepper) StartMachine(host Host, instance *taskcode.Instance, backlog replay.Backlog) *Machine {
	s.token.startInstance()
	s.interrupted.followRevision(instance.Revision)
	if s.retries.revision != s.Env.Pipeline.Revision {
		s.retries = retrySeries{}
	}
	return &Machine{
		Stepper: s, host: host, instance: instance, operator: s.newOperator(host, instance),
		inputs: newInputSelector(s, instance), backlog: backlog, sizer: newBatchSizer(),
	}
}

// newOperator is the only code that selects by the kind of a stage.
func (s *Stepper) newOperator(host Host, instance *taskcode.Instance) Operator {
	if s.Env.IsForwarding() && instance.IsEmpty() {
		return &forwardingOperator{Stepper: s, reportDataLoss: host.ReportDataLoss}
	} else if instance.IsEmpty() {
		return &collectorOperator{Stepper: s}
	}
	code := codeOperator{Stepper: s, instance: instance}
	switch {
	case instance.Stage.GetSource() != nil:
		return &sourceOperator{keyedOperator: keyedOperator{code}}
	case instance.Stage.GetSink() != nil:
		return &sinkOperator{statelessOperator{code}}
	case instance.Stage.GetEventTime() != nil:
		return newWindowOperator(code)
	case instance.Traits.IsKeyed:
		return &keyedOperator{code}
	case instance.Traits.IsStateless:
		return &statelessOperator{code}
	}
	return &statefulOperator{codeOperator: code, codeChecksum: taskcode.ComputeChecksum(instance.Stage)}
}
