package epaxos

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
)

// Application is the replicated state machine.
//
// It may also learn executed commands and snapshots from elsewhere, and so be ahead of its Group. It therefore keeps
// its own position, an epoch and the set of instances applied in that epoch, and includes it in every snapshot.
// The Group guarantees only that the application has reached the start of an epoch before it executes in that epoch.
//
// It stores its own state, in the Group's Store, and loads it before Group.Start. By the time that it has executed a Reconfigure or
// calls Group.Adopt, it has written a position at or after the start of that configuration. Writes become durable in order, so
// that precedes the Group's switch to the configuration, and a barrier takes no time in proportion to the state.
//
// The methods may call any method of the Group.
type Application interface {
	// Execute applies a command, unless the application has already applied the instance or is in a later epoch.
	// Conflicting commands arrive in the same order on all voters. An aborted instance arrives as the zero Command.
	// A Reconfigure is the last command of its epoch, and moves the application to the start of the one that
	// ident.ComputeNextConfigEpoch returns.
	Execute(epoch uint64, id InstanceID, command Command)
	// EncodeSnapshot calls done, in a later event, with the state and position at the time of the call. The Group calls it when
	// another node needs the start of a configuration. Any later position serves, because Execute skips what a snapshot contains.
	EncodeSnapshot(done func(snapshot []byte))
	// Restore offers a snapshot taken at or after the start of config. The application adopts it if its own epoch is
	// lower than config.Epoch, and may ignore it otherwise. It returns an error if it needs snapshot and cannot decode it.
	// Group.Start passes an empty one, unless the disk has a format before 4.
	Restore(config Config, snapshot []byte) error
	// Abandon returns a command that Propose accepted and that the Group no longer resubmits, because this node has
	// stopped voting or has skipped the end of an epoch. The command may or may not have been executed.
	Abandon(command Command)
	// CanResume reports whether this node may act as a restarted voter of epoch. Until then it answers no probe, and
	// so neither votes nor counts as available. A configuration of fewer than three voters has no other defense
	// against a rolled-back disk.
	CanResume(epoch uint64) bool
	// CanAdopt reports whether the announcement of another node suffices to enter the configuration of epoch.
	CanAdopt(epoch uint64) bool
	// IsDown reports whether an executed command has declared the named node failed, and none has readmitted it.
	IsDown(name string) bool
}

// DiskMarks detects rolled-back disks. diskmark.Service implements it.
type DiskMarks interface {
	NoteWrite()
	VerifyDisk(earlier, current ident.Member) diskmark.Verdict
}
