package artifactcache

import (
	"io/fs"
	"os"
	"path/filepath"
)

// FileList holds the paths of a directory and of everything that it once contained.
type FileList []string

// ListFiles returns the present content of directory.
func ListFiles(directory string) (paths FileList, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	return paths, err
}

// CheckExistence fails if any of the paths has been deleted, moved or made inaccessible.
func (l FileList) CheckExistence() error {
	for _, path := range l {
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
