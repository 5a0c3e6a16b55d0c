package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The indexes of the requests of a commit.
const (
	writeIndex = iota
	syncIndex
	statIndex
)

var commitOperations = [...]string{writeIndex: "write", syncIndex: "fdatasync", statIndex: "stat"}

// ringCommitter submits a commit as one chain of io_uring requests, which a worker thread of the kernel executes. Linux AIO
// would write to the page cache within io_submit, and so stall the loop together with the disk.
//
// A failed write is the only completion of its chain. Otherwise both the fdatasync and the stat complete: kernels such as 6.1.170
// treat a failed fsync as a success of its request, so they would skip that completion and continue the chain.
type ringCommitter struct {
	loop EventLoop
	ring *ring
	// done is nil unless the kernel has a chain. That refers to commit.Data, path and status, which are all on the heap.
	done   func(FileStatus, error)
	commit Commit
	path   []byte
	status unix.Statx_t
	// err is the first error of the chain.
	err error
}

// OpenCommitter implements CommitterOpener. It fails before Linux 5.17, and where io_uring is disabled or filtered.
func (OS) OpenCommitter(loop EventLoop) (Committer, error) {
	opened, err := openRing(len(commitOperations) + 1)
	if err != nil {
		return nil, err
	}
	c := &ringCommitter{loop: loop, ring: opened}
	if err := loop.WatchDescriptor(opened.descriptor, c.finishCommit); err != nil {
		return nil, errors.Join(err, opened.close())
	}
	return c, nil
}

// StartCommit implements Committer.
func (c *ringCommitter) StartCommit(commit Commit, done func(FileStatus, error)) {
	c.commit, c.path = commit, append(append(c.path[:0], commit.Path...), 0)
	descriptor := int32(commit.File.(osFile).Fd())
	requests := [len(commitOperations)]submission{{
		operation: operationWrite, flags: flagLink | flagSkipSuccess | flagAsync, descriptor: descriptor,
		address: getAddress(unsafe.SliceData(commit.Data)), length: uint32(len(commit.Data)), offset: uint64(commit.Offset),
	}, {
		operation: operationFsync, flags: flagLink, descriptor: descriptor, operationFlags: fsyncDataOnly, userData: syncIndex,
	}, {
		operation: operationStatx, descriptor: unix.AT_FDCWD, userData: statIndex,
		address: getAddress(&c.path[0]), length: unix.STATX_INO | unix.STATX_SIZE, offset: getAddress(&c.status),
	}}
	switch submittedCount := c.ring.submit(requests[:]); submittedCount {
	case len(requests):
		c.done = done
	case 0: // The kernel is short of memory.
		c.loop.AfterFunc(0, func() { done(FileStatus{}, ErrCommitInterrupted) })
	default:
		// The kernel runs the truncated chain, and does not report its success. So the disk's state is unknown.
		err := fmt.Errorf("io_uring has accepted only %d of %d requests", submittedCount, len(requests))
		c.loop.AfterFunc(0, func() { done(FileStatus{}, err) })
	}
}

func getAddress[T any](pointer *T) uint64 { return uint64(uintptr(unsafe.Pointer(pointer))) }

func (c *ringCommitter) finishCommit() {
	for {
		completed, found := c.ring.takeCompletion()
		if !found {
			return
		}
		if c.recordCompletion(completed) {
			break
		}
	}
	done, err := c.done, c.err
	c.done, c.commit, c.err = nil, Commit{}, nil
	if err != nil {
		done(FileStatus{}, err)
		return
	}
	done(FileStatus{ID: FileID{Device: unix.Mkdev(c.status.Dev_major, c.status.Dev_minor), Inode: c.status.Ino}, Size: int64(c.status.Size)}, nil)
}

// recordCompletion reports whether the chain has ended.
func (c *ringCommitter) recordCompletion(completed completion) (hasEnded bool) {
	if err := decodeCommitError(completed); err != nil && c.err == nil {
		c.err = &fs.PathError{Op: commitOperations[completed.userData], Path: c.commit.Path, Err: err}
	}
	return completed.userData != syncIndex
}

func decodeCommitError(completed completion) error {
	switch errno := unix.Errno(-completed.result); {
	case completed.result >= 0 && completed.userData != writeIndex:
		return nil
	// A write can be short. The kernel cancels a chain if it cannot start a worker, or if the submitting thread exits.
	case completed.result >= 0, errno == unix.ECANCELED, errno == unix.EINTR, errno == unix.EAGAIN:
		return ErrCommitInterrupted
	default:
		return errno
	}
}

// Close implements Committer.
func (c *ringCommitter) Close() (err error) {
	for hasEnded := c.done == nil; !hasEnded && err == nil; {
		var completed completion
		completed, err = c.ring.waitForCompletion()
		hasEnded = c.recordCompletion(completed)
	}
	return errors.Join(err, c.ring.close())
}
