package faultfs

import (
	"slices"

	"furrow.example/furrow/internal/platform/vfs"
)

// committer waits for Conditions.SyncDelay in a timer of the loop, and then passes the commit to the system's committer.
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
		target.finishAsyncFlush(err == nil)
		target.fs.finishSync()
		done(status, err)
	}
	writes, size, delay := target.captureUnsynced()
	c.loop.AfterFunc(delay, func() {
		if err := target.startAsyncFlush(writes, size); err != nil {
			finish(vfs.FileStatus{}, err)
		} else if target.backing == target.system {
			commit.File = target.system
			c.Committer.StartCommit(commit, finish)
		} else if _, err := target.backing.WriteAt(commit.Data, commit.Offset); err != nil { // A tmpfsFile never waits.
			finish(vfs.FileStatus{}, err)
		} else {
			finish(statOnTmpfs(commit.Path))
		}
	})
}

// startAsyncFlush is flushWrites, but leaves it to the caller to perform the last of writes.
func (f *file) startAsyncFlush(writes []write, size int64) error {
	if len(writes) == 0 { // The commit only extends the file with zeros.
		return f.flushWrites(nil, size)
	}
	last := writes[len(writes)-1]
	if err := f.flushWrites(writes[:len(writes)-1], size); err != nil {
		return err
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.isFlushing = true
	return f.fs.undo.recordOverwrite(f.path, f.backing, last)
}

func (f *file) finishAsyncFlush(isDurable bool) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if isDurable {
		f.unreported = append(f.unreported, f.takeFlushingWrite()...)
		f.fs.reportFlushedWrites(f.fileState)
	}
	f.isFlushing = false
}

// takeFlushingWrite removes the write that the system's committer has, if any, from unsynced.
func (s *fileState) takeFlushingWrite() (taken []write) {
	if s.isFlushing {
		taken, s.unsynced, s.isFlushing = s.unsynced[:1:1], s.unsynced[1:], false
	}
	return taken
}

// completeFlushes lets the writes whose delay has passed survive the end of the process, which may cancel an asynchronous one.
func (f *FS) completeFlushes(state *fileState) error {
	f.reportFlushedWrites(state)
	return f.persistWrites(state.path, state.takeFlushingWrite())
}
