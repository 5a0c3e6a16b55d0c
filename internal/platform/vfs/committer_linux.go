package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"unsafe"

	"golang.org/x/sys/unix"
)

// commitOperations names the requests of a commit, by their index.
var commitOperations = [...]string{"write", "fdatasync", "stat"}

// ringCommitter submits a commit as one chain of io_uring requests, which a worker thread of the kernel executes. Linux AIO
// would write to the page cache within io_submit, and so stall the loop together with the disk.
//
// A chain has exactly one completion: that of the request that has failed, or else that of the last request.
type ringCommitter struct {
	loop EventLoop
	ring *ring
	// done is nil unless the kernel has a chain. That refers to commit.Data, path and status, which are all on the heap.
	done   func(FileStatus, error)
	commit Commit
	path   []byte
	status unix.Statx_t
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
	const chainFlags = flagLink | flagSkipSuccess
	requests := [len(commitOperations)]submission{{
		operation: operationWrite, flags: chainFlags | flagAsync, descriptor: descriptor,
		address: getAddress(unsafe.SliceData(commit.Data)), length: uint32(len(commit.Data)), offset: uint64(commit.Offset),
	}, {
		operation: operationFsync, flags: chainFlags, descriptor: descriptor, operationFlags: fsyncDataOnly, userData: 1,
	}, {
		operation: operationStatx, descriptor: unix.AT_FDCWD, userData: 2,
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
	completed, found := c.ring.takeCompletion()
	if !found {
		return
	}
	done, path := c.done, c.commit.Path
	c.done, c.commit = nil, Commit{}
	if err := decodeCommitError(completed); err != nil {
		done(FileStatus{}, &fs.PathError{Op: commitOperations[completed.userData], Path: path, Err: err})
		return
	}
	done(FileStatus{ID: FileID{Device: unix.Mkdev(c.status.Dev_major, c.status.Dev_minor), Inode: c.status.Ino}, Size: int64(c.status.Size)}, nil)
}

func decodeCommitError(completed completion) error {
	switch errno := unix.Errno(-completed.result); {
	case completed.result >= 0 && int(completed.userData) == len(commitOperations)-1:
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
	if c.done != nil {
		err = c.ring.waitForCompletion()
	}
	return errors.Join(err, c.ring.close())
}
