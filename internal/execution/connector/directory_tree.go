package connector

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/model/spec"
)

// maxAncestorCount exceeds the depth of any directory.
const maxAncestorCount = 1024

var errPrivate = errors.New("it belongs to the node or to the operating system, and no source may read it")

type fileID struct{ device, inode uint64 }

//nolint:unconvert // The types of the fields depend on the platform.
func getFileID(status *unix.Stat_t) fileID { return fileID{uint64(status.Dev), uint64(status.Ino)} }

// listFileIDs follows links, and omits missing files.
func listFileIDs(paths ...string) (ids []fileID) {
	for _, name := range paths {
		if status := new(unix.Stat_t); unix.Stat(name, status) == nil {
			ids = append(ids, getFileID(status))
		}
	}
	return ids
}

// directoryTree is the watched directory, opened for one poll. It follows no link below that, and checks each descriptor
// after opening it, so no concurrent change leads it to a file of the node.
type directoryTree struct {
	Config
	root *os.File
	// privateTrees may be no ancestor of a file, and privateParents not its directory.
	privateTrees, privateParents []fileID
	// privateFiles is nil until a file with several hard links needs it.
	privateFiles map[fileID]bool
}

func openDirectoryTree(config Config, rootPath string) (*directoryTree, error) {
	t := &directoryTree{Config: config, privateTrees: listFileIDs(config.PrivateDirectories...)}
	if resolved, _ := filepath.EvalSymlinks(config.PrivateFile); config.PrivateFile != "" {
		t.privateParents = listFileIDs(filepath.Dir(config.PrivateFile), filepath.Dir(cmp.Or(resolved, config.PrivateFile)))
	}
	var err error
	if t.root, err = t.openDirectory(unix.AT_FDCWD, rootPath, 0); err != nil {
		return nil, err
	}
	var previous, status unix.Stat_t
	for name := "../"; len(name) < maxAncestorCount; name, previous = name+"../", status {
		if err = unix.Fstatat(int(t.root.Fd()), name, &status, 0); err == nil && slices.Contains(t.privateTrees, getFileID(&status)) {
			err = errPrivate
		}
		if err != nil || getFileID(&status) == getFileID(&previous) {
			break
		}
	}
	if err != nil {
		t.close()
		return nil, fmt.Errorf("open directory %q: %w", rootPath, err)
	}
	return t, nil
}

func (t *directoryTree) close() { _ = t.root.Close() } // Nothing was written.

func openAt(parent int, name string, flags int, status *unix.Stat_t) (*os.File, error) {
	// O_NONBLOCK prevents the wait for a pipe that has replaced a file.
	descriptor, err := unix.Openat(parent, name, flags|unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Fstat(descriptor, status); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func (t *directoryTree) openDirectory(parent int, name string, flags int) (*os.File, error) {
	var status unix.Stat_t
	directory, err := openAt(parent, name, flags|unix.O_DIRECTORY, &status)
	if id := getFileID(&status); err == nil && (slices.Contains(t.privateTrees, id) || slices.Contains(t.privateParents, id) || isKernelFile(directory)) {
		err = errors.Join(errPrivate, directory.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("open directory %q: %w", name, err)
	}
	return directory, nil
}

// openParent returns the directory of the file name, which is relative to the root.
func (t *directoryTree) openParent(name string) (*os.File, error) {
	directory, err := t.openDirectory(int(t.root.Fd()), ".", 0)
	for level := range strings.SplitSeq(path.Dir(name), "/") {
		if parent := directory; err == nil && level != "." {
			directory, err = t.openDirectory(int(parent.Fd()), level, unix.O_NOFOLLOW)
			_ = parent.Close()
		}
	}
	return directory, err
}

// visitFiles passes visit the regular files below directory whose names match patterns, one for each level.
// It continues after an error, and returns the first.
func (t *directoryTree) visitFiles(directory *os.File, prefix string, patterns []string, visit func(name string, status *unix.Stat_t)) error {
	names, firstError := directory.Readdirnames(-1)
	for _, name := range names {
		if !spec.MatchesFilePattern(patterns[0], name) {
			continue
		}
		var status unix.Stat_t
		err := unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW)
		if kind := status.Mode & unix.S_IFMT; err == nil && kind == unix.S_IFREG && len(patterns) == 1 {
			visit(prefix+name, &status)
		} else if err == nil && kind == unix.S_IFDIR && len(patterns) > 1 && name != "lost+found" {
			var child *os.File
			if child, err = t.openDirectory(int(directory.Fd()), name, unix.O_NOFOLLOW); err == nil {
				err = errors.Join(t.visitFiles(child, prefix+name+"/", patterns[1:], visit), child.Close())
			}
		}
		if firstError == nil && err != nil && !errors.Is(err, fs.ErrNotExist) {
			firstError = fmt.Errorf("list %q: %w", prefix+name, err)
		}
	}
	return firstError
}

// openFile opens a file of parent, which is the result of openParent.
func (t *directoryTree) openFile(parent *os.File, name string, status *unix.Stat_t) (*os.File, error) {
	file, err := openAt(int(parent.Fd()), path.Base(name), unix.O_NOFOLLOW, status)
	if err != nil {
		return nil, err
	}
	if id := getFileID(status); isKernelFile(file) || slices.Contains(listFileIDs(t.PrivateFile), id) || status.Nlink > 1 && t.isPrivateFile(id) {
		return nil, errors.Join(errPrivate, file.Close())
	}
	return file, nil
}

func (t *directoryTree) isPrivateFile(id fileID) bool {
	if t.privateFiles != nil {
		return t.privateFiles[id]
	}
	t.privateFiles = map[fileID]bool{}
	addFiles := func(directory string, isRecursive bool) {
		_ = filepath.WalkDir(directory+"/", func(name string, entry fs.DirEntry, err error) error { // The node deletes files meanwhile.
			if err == nil && entry.IsDir() && !isRecursive && name != directory+"/" {
				return fs.SkipDir
			}
			if status := new(unix.Stat_t); unix.Lstat(name, status) == nil && status.Nlink > 1 {
				t.privateFiles[getFileID(status)] = true
			}
			return nil
		})
	}
	for _, directory := range t.PrivateDirectories {
		addFiles(directory, true)
	}
	if t.PrivateFile != "" {
		addFiles(filepath.Dir(t.PrivateFile), false)
	}
	return t.privateFiles[id]
}
