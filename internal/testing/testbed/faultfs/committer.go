package faultfs

import (
	"slices"

	"furrow.example/furrow/internal/platform/vfs"
)

// committer waits for Conditions.SyncDelay in a timer of the loop, and then lets the system's committer sync the real file.
type committer struct {
	vfs.Committer
	loop vfs.EventLoop
}

// OpenCommitter implements vfs.CommitterOpener. It fails wherever a real node has no committer.
func (f *FS) OpenCommitter(loop vfs.EventLoop) (vfs.Committer, error) {
	system, err := f.OS.OpenCommitter(loop)
	if err != nil {
		return nil, err
	}
	return committer{system, loop}, nil
}

// StartCommit implements vfs.Committer. It must not overlap a Sync of the same file.
func (c committer) StartCommit(commit vfs.Commit, done func(vfs.FileStatus, error)) {
	target := commit.File.(*file)
	if _, err := target.bufferWrite(commit.Data, commit.Offset, slices.Clip); err != nil {
		c.loop.AfterFunc(0, func() { done(vfs.FileStatus{}, err) })
		return
	}
	target.fs.startSync()
	finish := func(status vfs.FileStatus, err error) {
		if err == nil {
			target.reportSync()
		}
		target.fs.finishSync()
		done(status, err)
	}
	writes, size, delay := target.captureUnsynced()
	c.loop.AfterFunc(delay, func() {
		// A real node's write is part of the asynchronous commit, so it wakes no thread of the runtime either.
		if err := target.flushWrites(target.raw, writes, size); err != nil {
			finish(vfs.FileStatus{}, err)
		} else if target.backing != target.system { // The file is on tmpfs, and Config.WaitsInKernel is not set.
			finish(statOnTmpfs(commit.Path))
		} else {
			c.Committer.StartCommit(vfs.Commit{File: target.system, Path: commit.Path}, finish)
		}
	})
}
