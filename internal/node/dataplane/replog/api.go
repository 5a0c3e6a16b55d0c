package replog

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
)

// MaxEntryBytes bounds the data of one entry.
const MaxEntryBytes = 256 << 10

// Entry is one record of a log. Index and Epoch together identify its content for all time.
type Entry struct {
	// Index counts from 1.
	Index uint64
	// Epoch is the epoch of the owner that appended the entry.
	Epoch uint64
	// Data must not be modified.
	Data []byte
}

// Observer receives the events of a Log. Its methods may call the Log, and never run from within a call to the Log or
// to Service.Open, nor after Log.Close.
type Observer interface {
	// OnAdopted runs once, when the content of the log is fixed: Read works up to lastIndex and Append is allowed.
	// Adopted entries are not known to be committed before the first OnCommit.
	OnAdopted(lastIndex uint64)
	// OnCommit first runs when the failover completes, even if commitIndex is 0, and then whenever commitIndex grows.
	OnCommit(commitIndex uint64)
	// OnWritable runs when HasCapacity has become true.
	OnWritable()
	// OnFenced runs when a newer epoch exists. The Log is closed.
	OnFenced()
}

// PressureObserver is an optional extension of Observer, for owners that do not poll Log.IsDiskPressured.
type PressureObserver interface {
	// OnDiskPressure runs when IsDiskPressured has become true, or is still true after a trim.
	OnDiskPressure()
}

// TransferObserver is an optional extension of Observer, for owners of large messages.
type TransferObserver interface {
	// IsWithinLargeMessage defers optional changes of followers, whose copy would compete with that message.
	IsWithinLargeMessage() bool
}

// Status describes a Log to its user.
type Status struct {
	// Phase is one of "creating", "fencing", "adopting", "copying", "publishing", "open" and "closed".
	Phase string
	// Reason explains Code.
	Reason string
	// Code is empty, or says why the log makes no progress: DataUnavailable, InsufficientReplicas, NoQuorum or
	// Backpressure. The log resumes by itself when the cause ends.
	Code errcode.Code
	// Replicas names the current replica set, owner first.
	Replicas []string
	// IsUnderReplicated is true while some untrimmed entry is not intact on three current replicas, or a lost witness is being replaced.
	IsUnderReplicated bool
	// IsWaitingForDisk means that appended entries cannot commit until the disk of a follower has space for them.
	IsWaitingForDisk bool
	// IsDeleted means that Code is DataUnavailable, and that the return of no node can change that.
	IsDeleted bool
}

// Control is the part of the control plane that logs use.
type Control interface {
	State() *controlstate.State
	Watch(listener func(controlstate.Change))
	Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
	ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
	ConfirmDeletions(ids []ident.PipelineID, done func(deleted []ident.PipelineID))
	IsMember() bool
	IsConnected() bool
}

// Detector is the part of the failure detector that logs use.
type Detector interface {
	Health(name string) detector.Health
	Watch(listener func(name string, health detector.Health))
	IsVerdictImminent(name string) bool
	FollowerTimeout() time.Duration
}

// DiskMarks detects that a restarted node's disk was rolled back.
type DiskMarks interface {
	NoteWrite()
	VerifyDisk(earlier, current ident.Member) diskmark.Verdict
	VerifyDiskWithout(earlier, current ident.Member, isAbsent func(observer ident.Member) bool) diskmark.Verdict
	IsAuditComplete(current ident.Member, isAbsent func(observer ident.Member) bool) bool
}

// Placement chooses followers and witnesses.
type Placement interface {
	RankFollowers(task ident.TaskID, current []ident.Member, isExcluded func(ident.Member) bool) []ident.Member
	IsConfinedToOneZone(followers ...ident.Member) bool
	ChooseWitnesses(task ident.TaskID) []ident.Member
	MustReplaceWitnesses(task ident.TaskID, members []ident.Member) bool
	CanOwn(task *controlstate.Task) bool
}
