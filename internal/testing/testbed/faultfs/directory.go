package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// MeasureDirectory returns the total size of the files under directory, which may be missing.
func MeasureDirectory(directory string) (totalBytes int64, err error) {
	err = visitFiles(directory, func(_ string, size int64) error {
		totalBytes += size
		return nil
	})
	return totalBytes, err
}

// Corrupt damages every file with content under the directory of a stopped node. It flips bits in the written part of
// each, and truncates some in the middle of it.
func Corrupt(directory string, random *rand.Rand) error {
	const flipsPerFile, filesPerTruncation = 4, 4
	return visitFiles(directory, func(path string, _ int64) error {
		content, err := os.ReadFile(path)
		writtenBytes := len(bytes.TrimRight(content, "\x00"))
		if err != nil || writtenBytes == 0 {
			return err
		}
		for range flipsPerFile {
			content[random.IntN(writtenBytes)] ^= 1 << random.IntN(8)
		}
		if random.IntN(filesPerTruncation) == 0 {
			content = content[:random.IntN(writtenBytes)]
		}
		return os.WriteFile(path, content, 0o600)
	})
}

func visitFiles(directory string, visit func(path string, size int64) error) error {
	return filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return visit(path, info.Size())
	})
}
