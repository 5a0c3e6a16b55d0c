package vfs

import (
	"errors"
	"time"

	"furrow.example/furrow/internal/platform"
)

// ErrCommitInterrupted means that a Committer has not completed a commit, for a reason other than a fault of the disk.
// The caller may write and sync all of its data again.
var ErrCommitInterrupted = errors.New("asynchronous commit was interrupted")

// Commit is File.WriteAt, File.Sync and FS.Stat, in that order.
type Commit struct {
	// File was opened under Path.
	File   File
	Path   string
	Data   []byte
	Offset int64
}

// Committer performs one Commit at a time for an event loop, without a goroutine.
type Committer interface {
	// StartCommit must be called on the loop, and does not wait for the disk. done runs on the loop in a later event, with the
	// first error or the status of commit.Path. Until then, commit.Data must not change and commit.File must stay open.
	StartCommit(commit Commit, done func(FileStatus, error))
	// Close must be called after the loop has ended. It waits for the commit in progress, whose done does not run.
	Close() error
}

// EventLoop is the part of eventloop.Loop that a Committer needs.
type EventLoop interface {
	AfterFunc(delay time.Duration, callback func()) platform.Timer
	WatchDescriptor(descriptor int, onReadable func()) error
}

// CommitterOpener is an FS that may offer a Committer for its files.
type CommitterOpener interface {
	// OpenCommitter must be called on loop, or before that runs. It fails if the system has no asynchronous fsync.
	OpenCommitter(loop EventLoop) (Committer, error)
}
