package faultfs

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"furrow.example/furrow/internal/platform/vfs"
)

// undoLog records how to reverse each change to the real files, before the change is made. It yields an exact earlier
// copy of the disk without stopping the node to copy it. Each process writes its own log. A nil log records nothing.
type undoLog struct {
	file         *os.File
	encoder      *gob.Encoder
	removedCount int
}

// undoEntry reverses one change to Path.
type undoEntry struct {
	Path       string
	WasCreated bool
	// MovedTo is where a removed file is kept.
	MovedTo string
	// A write replaced Data at Offset, in a file of length Size.
	Offset, Size int64
	Data         []byte
}

func listUndoLogs(directory string) ([]string, error) {
	return filepath.Glob(filepath.Join(directory, "*.undo"))
}

func createUndoLog(directory string) (*undoLog, error) {
	earlier, err := listUndoLogs(directory)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("%06d.undo", len(earlier))))
	if err != nil {
		return nil, err
	}
	return &undoLog{file: file, encoder: gob.NewEncoder(file)}, nil
}

func (u *undoLog) close() error {
	if u == nil {
		return nil
	}
	return u.file.Close()
}

func (u *undoLog) recordCreation(path string) error {
	if u == nil {
		return nil
	}
	return u.encoder.Encode(undoEntry{Path: path, WasCreated: true})
}

func (u *undoLog) recordOverwrite(path string, backing vfs.File, next write) error {
	if u == nil {
		return nil
	}
	size, err := backing.Size()
	if err != nil {
		return err
	}
	replaced := make([]byte, min(int64(len(next.data)), max(0, size-next.offset)))
	if _, err := backing.ReadAt(replaced, next.offset); err != nil {
		return err
	}
	return u.encoder.Encode(undoEntry{Path: path, Offset: next.offset, Size: size, Data: replaced})
}

func (u *undoLog) removeFile(path string) error {
	if u == nil {
		return os.Remove(path)
	}
	u.removedCount++
	movedTo := fmt.Sprintf("%s.%d", u.file.Name(), u.removedCount)
	return errors.Join(u.encoder.Encode(undoEntry{Path: path, MovedTo: movedTo}), os.Rename(path, movedTo))
}

// RollBack returns the disk of a stopped node to its content at the time when Conditions.KeepsRollback became true.
func RollBack(rollbackDirectory string) error {
	logPaths, err := listUndoLogs(rollbackDirectory)
	if err != nil {
		return err
	}
	for _, logPath := range slices.Backward(logPaths) {
		entries, err := readUndoLog(logPath)
		for _, entry := range slices.Backward(entries) {
			// The process may have ended between recording a change and making it.
			if entryErr := entry.apply(); !errors.Is(entryErr, os.ErrNotExist) {
				err = errors.Join(err, entryErr)
			}
		}
		if err != nil {
			return fmt.Errorf("roll back with %s: %w", logPath, err)
		}
	}
	return os.RemoveAll(rollbackDirectory)
}

func readUndoLog(path string) ([]undoEntry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries []undoEntry
	for decoder := gob.NewDecoder(file); ; {
		var entry undoEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
}

func (e undoEntry) apply() error {
	if e.WasCreated {
		return os.Remove(e.Path)
	}
	if e.MovedTo != "" {
		return os.Rename(e.MovedTo, e.Path)
	}
	file, err := os.OpenFile(e.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(e.Data, e.Offset)
	return errors.Join(err, file.Truncate(e.Size), file.Close())
}
