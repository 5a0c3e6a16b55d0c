package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"furrow.example/furrow/internal/platform/vfs"
)

// Writes to an open file succeed after another program has deleted, moved or replaced it, but the next start would not
// find them. So each commit checks the path of its file before it is acknowledged, and the pool checks all paths periodically.

// openSegmentFile opens or creates the file at path.
func openSegmentFile(fileSystem vfs.FS, path string) (*segmentFile, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	status, err := fileSystem.Stat(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segmentFile{File: file, path: path, id: status.ID, size: status.Size}, nil
}

// checkPath fails unless a start would open this file, at its full size. For a missing file, the error is fs.ErrNotExist.
func (f *segmentFile) checkPath(fileSystem vfs.FS) error {
	return f.checkStatus(fileSystem.Stat(f.path))
}

// checkStatus is checkPath for a result of vfs.FS.Stat.
func (f *segmentFile) checkStatus(status vfs.FileStatus, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("another program has deleted or moved a WAL file: %w", err)
	case err != nil:
		return err
	case status.ID != f.id:
		return fmt.Errorf("another program has replaced the WAL file %s", f.path)
	case status.Size < f.size:
		return fmt.Errorf("another program has truncated the WAL file %s from %d to %d bytes", f.path, f.size, status.Size)
	}
	return nil
}

func (p *filePool) listOpenFiles() []*segmentFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.openFiles))
}

func (p *filePool) setFileOpen(file *segmentFile, isOpen bool) (wasOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wasOpen = p.openFiles[file]; isOpen {
		p.openFiles[file] = true
	} else {
		delete(p.openFiles, file)
	}
	return wasOpen
}

// checkPaths returns the first error of checkPath for a file that the pool has not removed meanwhile.
func (p *filePool) checkPaths() error {
	for _, file := range p.listOpenFiles() {
		if err := file.checkPath(p.fs); err != nil && slices.Contains(p.listOpenFiles(), file) {
			return err
		}
	}
	return nil
}

// HasMissingFiles reports whether the path of any open file no longer exists.
func (s *Store) HasMissingFiles() bool {
	return slices.ContainsFunc(s.pool.listOpenFiles(), func(file *segmentFile) bool {
		return errors.Is(file.checkPath(s.pool.fs), fs.ErrNotExist)
	})
}

// RestoreMissingFiles writes the missing segments to their paths again, from the open descriptors. It must be called
// between the end of Run and Close, and Options.Directory must exist. It writes nothing if any file has been replaced or truncated.
// The store then holds the copies open, so the call can be repeated after another deletion.
func (s *Store) RestoreMissingFiles() (restoredCount int, err error) {
	pool := s.pool
	var missing []*segment
	for _, file := range pool.listOpenFiles() {
		if err := file.checkPath(pool.fs); errors.Is(err, fs.ErrNotExist) {
			scan := scanner{file: file, limit: file.size}
			header, _ := decodeSegmentHeader(scan.readBytes(0, segmentHeaderBytes)) // The header only orders the copies.
			missing = append(missing, &segment{header: header, file: file})
		} else if err != nil {
			return 0, err
		}
	}
	// Closing a deleted file frees its space for the copies.
	missing = slices.DeleteFunc(missing, func(found *segment) bool {
		isUnused := slices.Contains(pool.spares, found.file) || slices.Contains(pool.obsolete, found.file)
		if isUnused {
			_ = pool.closeFile(found.file) // Its content is not needed.
		}
		return isUnused
	})
	// With the newest segment first, a start after an interruption finds a gap, and not an earlier state of the disk.
	slices.SortFunc(missing, func(a, b *segment) int { return cmp.Compare(b.header.Sequence, a.header.Sequence) })
	for index, found := range missing {
		if err := errors.Join(found.file.moveToPath(pool.fs), pool.fs.SyncDirectory(pool.directory)); err != nil {
			return index, fmt.Errorf("restore %s: %w", found.file.path, err)
		}
	}
	return len(missing), nil
}

// moveToPath replaces the deleted file by a copy at its path.
func (f *segmentFile) moveToPath(fileSystem vfs.FS) error {
	target, err := openSegmentFile(fileSystem, f.path)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(target, 0), io.NewSectionReader(f, 0, f.size), make([]byte, prewriteBytes))
	if err = errors.Join(err, target.Sync()); err == nil {
		f.File, f.id, target.File = target.File, target.id, f.File
	}
	return errors.Join(err, target.Close())
}

func (p *filePool) closeFile(file *segmentFile) error {
	if !p.setFileOpen(file, false) {
		return nil
	}
	return file.Close()
}
