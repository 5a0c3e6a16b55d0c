package wal

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// On a copy-on-write file system, an overwrite needs free space until the old blocks are released. The pool disables that where
// it can. Elsewhere, and for the files of a snapshot or of an earlier release, it gives up spare files to provide the space.

// overwriteRetryDelay lets the file system release the blocks of a removed file.
const overwriteRetryDelay = 200 * time.Millisecond

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryOverwrite calls overwrite until it has found space, or ctx has ended and no spare file is left. overwrite must write
// all of its pages again before it syncs them, because a failed fsync marks them as clean.
func (p *filePool) retryOverwrite(ctx context.Context, overwrite func() error) error {
	for failureCount := 0; ; failureCount++ {
		err := overwrite()
		if !isOutOfSpace(err) {
			return err
		}
		if failureCount%int(fileWarningInterval/overwriteRetryDelay) == 0 {
			p.logger.Warn("write waits for space to overwrite a segment file; free space on the file system", "directory", p.directory, "error", err)
		}
		isRemoved, removalError := p.removeSpare()
		if removalError != nil || !isRemoved && ctx.Err() != nil {
			return errors.Join(err, removalError)
		}
		time.Sleep(overwriteRetryDelay)
	}
}

// removeSpare frees the space of a spare file, and keeps the pool from counting it as available.
func (p *filePool) removeSpare() (isRemoved bool, err error) {
	p.adjustmentMutex.Lock()
	defer p.adjustmentMutex.Unlock()
	p.mutex.Lock()
	removed := p.takeExcessFiles()
	if len(removed) == 0 && len(p.spares) > 0 {
		removed, p.spares = append(removed, p.spares[0]), p.spares[1:]
	}
	p.overwriteBytes = p.segmentBytes
	fileBytes := p.countFileBytes()
	p.mutex.Unlock()
	return len(removed) > 0, errors.Join(p.removeFiles(removed), p.fs.SyncDirectory(p.directory), p.measureFileSystem(fileBytes))
}
