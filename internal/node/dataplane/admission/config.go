// Package admission decides how much a task may process, and whether steps that have run fit on the disks of its log. It
// sees only sizes, and appends nothing.
package admission

import (
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// Log is the part of replog.Log that measures and reserves space, in the send window and on the disks.
type Log interface {
	CommitIndex() uint64
	LastIndex() uint64
	UncommittedBytes() int64
	IsLagging() bool
	HasCapacity() bool
	CountFreeWindowBytes() int64

	MeasureDiskSpace() replog.DiskSpace
	RefreshDiskUsage()
	SetWorkingSet(workingSetBytes, checkpointBytes int64)
	ReserveSpace(byteCount, spareBytes int64) bool
	IsReservationPending() bool
	CountReservedStepBytes() int64
	FitsOnlyInReserve(byteCount int64) bool
}

// Retention is the part of retention.Controller that tells what the log holds, and whether it can shrink.
type Retention interface {
	GetCheckpointBytes() int64
	ComputeWorkingSet(consumerIntervalBytes int64) int64
	HasReservation() bool
	NeedsCheckpointToTrim() bool
	IsLogEmpty() bool
	IsCompacting() bool
	IsLogCompact() bool
}

// KeyedState is the part of keyedstate.Directory that measures the state.
type KeyedState interface {
	CountLiveBytes() int64
	CountMaxRecordBytes() int64
}

// Outbox is the part of proxy.Outbox that concerns the checkpoints of downstream tasks.
type Outbox interface {
	GetConsumerIntervalBytes() int64
	RequestRelease(isBlocked bool)
}

// Config connects a Throttle to its task.
type Config struct {
	Env       *taskenv.Env
	Log       Log
	Retention Retention
	Keyed     KeyedState
	Outbox    Outbox
	// FreesInput reports whether the next step lets an upstream log or a spool delete its input.
	FreesInput func() bool
	// IsOutputFull, if not nil, reports whether a queue outside the log has no space for further outputs. Its end must advance the task.
	IsOutputFull func() bool
}
