package wal

import (
	"errors"
	"fmt"

	"furrow.example/furrow/internal/platform/vfs"
)

// dispatchCommit starts to write s.writing. The writer goroutine does that without a Committer, and for a batch that needs
// another file, because creating one blocks. See journal/decisions/asynchronous-commits.md.
func (s *Store) dispatchCommit() {
	first := s.writing.extents[0]
	if s.options.Committer == nil || len(s.writing.extents) > 1 || first.fileOffset == 0 || !s.pool.keepSpares(s.writing.requiredSpareCount) {
		s.toWriter <- s.writing
		return
	}
	file := first.segment.file
	s.options.Committer.StartCommit(vfs.Commit{File: file.File, Path: file.path, Data: s.writing.data, Offset: first.fileOffset}, s.onAsyncCommit)
}

// finishAsyncCommit leaves each failure to the writer goroutine, which writes the batch again or ends Run.
func (s *Store) finishAsyncCommit(status vfs.FileStatus, err error) {
	file := s.writing.extents[0].segment.file
	if err = file.checkStatus(status, err); err == nil {
		s.stats.AsyncCommitCount++
		s.finishCommit()
		return
	}
	if !isOutOfSpace(err) && !errors.Is(err, vfs.ErrCommitInterrupted) {
		s.writing.err = fmt.Errorf("commit to %s: %w", file.path, err)
	}
	s.toWriter <- s.writing
}
