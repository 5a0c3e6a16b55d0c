package artifactcache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// FileList describes a directory and everything that it once contained, parents first. There may be 250,000 entries, so each is
// encoded: the length of the prefix that its path shares with the previous one, its fingerprint, and the rest of the path.
type FileList []byte

// computeFingerprint changes if a file is written or replaced. Tasks may add files to a directory.
func computeFingerprint(info fs.FileInfo) uint32 {
	var sizeBytes, modificationTime int64
	if !info.IsDir() {
		sizeBytes, modificationTime = info.Size(), info.ModTime().UnixNano()
	}
	return crc32.ChecksumIEEE(binary.AppendVarint(binary.AppendVarint([]byte(info.Mode().Type().String()), sizeBytes), modificationTime))
}

// ListFiles returns the present content of directory.
func ListFiles(directory string) (files FileList, err error) {
	previous := ""
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		sharedLength := 0
		for sharedLength < min(len(path), len(previous)) && path[sharedLength] == previous[sharedLength] {
			sharedLength++
		}
		files = binary.BigEndian.AppendUint32(binary.AppendUvarint(files, uint64(sharedLength)), computeFingerprint(info))
		files, previous = append(append(files, path[sharedLength:]...), 0), path
		return nil
	})
	return files, err
}

func (l FileList) iterateFiles(yield func(path string, fingerprint uint32) bool) {
	for unread, path := []byte(l), ""; len(unread) > 0; {
		sharedLength, byteCount := binary.Uvarint(unread)
		fingerprint := binary.BigEndian.Uint32(unread[byteCount:])
		var remainder []byte
		remainder, unread, _ = bytes.Cut(unread[byteCount+crc32.Size:], []byte{0})
		if path = path[:sharedLength] + string(remainder); !yield(path, fingerprint) {
			return
		}
	}
}

// CheckUnchanged fails if any of the files has been deleted, moved, replaced, written or made inaccessible.
func (l FileList) CheckUnchanged() error {
	for path, fingerprint := range l.iterateFiles {
		if info, err := os.Lstat(path); err != nil {
			return err
		} else if computeFingerprint(info) != fingerprint {
			return fmt.Errorf("%s was changed", path)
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
