// Package retention bounds what the log of a task retains, and what its recovery replays. It writes checkpoints, copies
// live keyed state forward, and tells this log and the upstream logs when they may be trimmed.
package retention

import (
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// maxEmptyLogBytes is how much a log may hold beyond its checkpoint and still count as empty.
const maxEmptyLogBytes = 4 << 10

// Log is the part of replog.Log that a Controller uses.
type Log interface {
	FirstIndex() uint64
	CommitIndex() uint64
	LastIndex() uint64
	RetainedBytes() int64
	UncommittedBytes() int64

	HasCheckpointCapacity() bool
	CountFreeWindowBytes() int64
	HasSaturatedLink() bool
	AddLoad(byteCount int64)
	SetInputBacklog(byteCount int64)

	MeasureDiskSpace() replog.DiskSpace
	IsDiskPressured() bool
	ReserveSpace(byteCount, spareBytes int64) bool
	CountReservedBytes() int64
	FitsOnlyInReserve(byteCount int64) bool

	HasReplica(node string, index uint64) bool
	DeferRepair(obsoleteIndex uint64)
}

// Inbox is the part of proxy.Inbox through which upstream logs learn what they may trim.
type Inbox interface {
	CountBacklog() uint64
	GetReleaseDemand() proxy.ReleaseDemand
	Release(positions steplog.InputPositions, isUrgent bool)
	SetCheckpointInterval(byteCount int64)
}

// Outbox is the part of proxy.Outbox that trims the task's own log.
type Outbox interface {
	FindRetainIndex() uint64
	IsTrimmedToCheckpoint() bool
	NeedsCheckpointToTrim() bool
	SetCheckpointIndex(index uint64)
}

// Config connects a Controller to its task.
type Config struct {
	Env      *taskenv.Env
	Appender *steplog.Appender
	Keyed    *keyedstate.Store
	Log      Log
	Inbox    Inbox
	Outbox   Outbox
	// IsBlocked reports whether the task waits for disk space.
	IsBlocked      func() bool
	ReportDataLoss func(error)
	// ReportCheckpointError must end the instance whose snapshot could not be logged.
	ReportCheckpointError func(error)
}

// Controller writes the checkpoints of one task, and compacts its keyed state.
type Controller struct {
	Config
	checkpointer
	compactor
}

// NewController continues a log whose last checkpoint has checkpointBytes.
func NewController(config Config, checkpointBytes int64) *Controller {
	earliestTime := config.Env.Clock.Now() + failoverRoundTrips*config.Env.Network.RoundTripTime("")
	return &Controller{Config: config, checkpointer: checkpointer{checkpointBytes: checkpointBytes, earliestTime: earliestTime}}
}

// ReleaseAfterCommit lets this log and the upstream logs be trimmed once the last checkpoint, at checkpointIndex, has committed.
func (c *Controller) ReleaseAfterCommit(checkpointIndex uint64, inputs steplog.InputPositions) {
	c.followCheckpoint(checkpointIndex)
	c.Appender.AfterCommit(func() {
		c.Inbox.SetCheckpointInterval(GetIntervalBytes(c.checkpointBytes))
		c.Inbox.Release(inputs, true)
	})
}

// AddBatch follows the append of stepCount steps that have inputs of inputBytes, and records of loggedBytes.
func (c *Controller) AddBatch(stepCount, inputBytes, loggedBytes int) {
	c.Log.SetInputBacklog(int64(c.Inbox.CountBacklog()) * int64(loggedBytes/stepCount))
	c.stepBytes, c.lastBatchIndex = c.stepBytes+int64(loggedBytes), c.Log.LastIndex()
	c.Log.AddLoad(int64(loggedBytes) + c.computeAmortizedBytes(max(inputBytes, loggedBytes)))
}

// IsLogEmpty reports whether the log holds hardly more than its checkpoint.
func (c *Controller) IsLogEmpty() bool {
	return c.Outbox.IsTrimmedToCheckpoint() && c.CanStartCheckpoint() && c.Appender.BytesSinceCheckpoint() < maxEmptyLogBytes && c.IsLogCompact()
}

// NeedsCheckpointToTrim reports whether the last checkpoint, and no consumer, limits the trim of the log.
func (c *Controller) NeedsCheckpointToTrim() bool { return c.Outbox.NeedsCheckpointToTrim() }

// ComputeWorkingSet returns what the log must retain so that neither this task nor its consumers, whose checkpoint interval is
// consumerIntervalBytes, checkpoint early. The outputs of that interval share the log with checkpoints and with the outputs in flight.
func (c *Controller) ComputeWorkingSet(consumerIntervalBytes int64) int64 {
	stateBytes := c.checkpointBytes + c.Keyed.CountLiveBytes()
	return max(stateBytes*3/2+GetIntervalBytes(stateBytes), 2*max(minIntervalBytes, consumerIntervalBytes))
}

// GetCheckpointBytes returns the size of the last checkpoint.
func (c *Controller) GetCheckpointBytes() int64 { return c.checkpointBytes }

// SetCheckpointBytes follows the start of a checkpoint that an import writes.
func (c *Controller) SetCheckpointBytes(byteCount int64) { c.checkpointBytes = byteCount }

// GetCommittedCheckpointIndex returns the index of the last checkpoint that has committed.
func (c *Controller) GetCommittedCheckpointIndex() uint64 { return c.checkpointIndex }

// RequestCheckpointAfter asks for a checkpoint that starts after index. The index 0 withdraws the request.
func (c *Controller) RequestCheckpointAfter(index uint64) { c.requestedIndex = index }

// IsCheckpointRequested reports whether the requested checkpoint has yet to start.
func (c *Controller) IsCheckpointRequested() bool {
	return c.requestedIndex != 0 && c.index <= c.requestedIndex
}

// IsScanning reports whether compaction waits for records, whose live values it will append again.
func (c *Controller) IsScanning() bool { return c.isReading }

// Close discards the unsent chunks.
func (c *Controller) Close() { c.unsent.discard() }
