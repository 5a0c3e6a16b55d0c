package artifactcache

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
)

// FileList holds the paths of a directory and of everything that it once contained, parents first. Each path is stored as
// the length of the prefix that it shares with the previous one, and its remainder, because there may be 250,000.
type FileList []byte

// ListFiles returns the present content of directory.
func ListFiles(directory string) (paths FileList, err error) {
	previous := ""
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		sharedLength := 0
		for sharedLength < min(len(path), len(previous)) && path[sharedLength] == previous[sharedLength] {
			sharedLength++
		}
		paths, previous = append(append(binary.AppendUvarint(paths, uint64(sharedLength)), path[sharedLength:]...), 0), path
		return err
	})
	return paths, err
}

func (l FileList) iteratePaths(yield func(string) bool) {
	for unread, path := []byte(l), ""; len(unread) > 0; {
		sharedLength, byteCount := binary.Uvarint(unread)
		var remainder []byte
		remainder, unread, _ = bytes.Cut(unread[byteCount:], []byte{0})
		if path = path[:sharedLength] + string(remainder); !yield(path) {
			return
		}
	}
}

// CheckExistence fails if any of the paths has been deleted, moved or made inaccessible.
func (l FileList) CheckExistence() error {
	for path := range l.iteratePaths {
		if _, err := os.Lstat(path); err != nil {
			return err
		}
	}
	return nil
}

// RemoveTaskFiles is os.RemoveAll for a directory in which a task may have left directories without permissions.
func RemoveTaskFiles(directory string) error {
	if os.RemoveAll(directory) == nil {
		return nil
	}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // The second removal reports what remains.
		}
		return nil
	})
	return os.RemoveAll(directory)
}
