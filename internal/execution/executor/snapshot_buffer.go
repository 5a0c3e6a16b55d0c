package executor

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"furrow.example/furrow/task"
)

const (
	// maxMemoryBytes is the size above which a SnapshotBuffer uses a file.
	maxMemoryBytes = 1 << 20
	// blockBytes is the unit in which that file is written, read and checked.
	blockBytes = 256 << 10
)

// SnapshotBuffer holds a snapshot, which a task writes at once and a log takes at the pace of its links. A large one
// is in an unnamed file that is never synced. What does not fit on the disk stays in memory.
type SnapshotBuffer struct {
	// directory is empty if no further block may go to the file.
	directory string
	file      *os.File
	// The snapshot consists of the file's blocks, which have blockChecksums, and of tail.
	blockChecksums []uint32
	tail           []byte
	// sizeError outlasts a task that ignores the errors of Write.
	sizeError error

	cachedBlock      []byte
	cachedBlockIndex int
}

// Size returns the number of bytes that were written.
func (b *SnapshotBuffer) Size() int { return b.countFileBytes() + len(b.tail) }

func (b *SnapshotBuffer) countFileBytes() int { return len(b.blockChecksums) * blockBytes }

// Write refuses to grow beyond task.MaxSnapshotBytes.
func (b *SnapshotBuffer) Write(data []byte) (int, error) {
	if len(data) > task.MaxSnapshotBytes-b.Size() {
		b.sizeError = newSizeError("snapshot", int64(b.Size())+int64(len(data)), task.MaxSnapshotBytes)
		return 0, b.sizeError
	}
	remainder := data
	for b.directory != "" && len(b.tail)+len(remainder) > maxMemoryBytes {
		size := maxMemoryBytes - len(b.tail)
		b.tail, remainder = append(b.tail, remainder[:size]...), remainder[size:]
		if err := b.storeTail(); err != nil {
			b.directory = ""
		}
	}
	b.tail = append(b.tail, remainder...)
	return len(data), nil
}

func (b *SnapshotBuffer) storeTail() (err error) {
	if b.file == nil {
		if b.file, err = createUnnamedFile(b.directory); err != nil {
			return err
		}
	}
	if _, err := b.file.Write(b.tail); err != nil {
		return errors.Join(err, b.file.Truncate(int64(b.countFileBytes()))) // The log may need that space.
	}
	for offset := 0; offset < len(b.tail); offset += blockBytes {
		b.blockChecksums = append(b.blockChecksums, crc32.ChecksumIEEE(b.tail[offset:][:blockBytes]))
	}
	b.tail = b.tail[:0]
	return nil
}

func createUnnamedFile(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "snapshot")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// ReadRange returns size bytes from offset on, which must exist. They stay valid, and must not be modified.
func (b *SnapshotBuffer) ReadRange(offset, size int) ([]byte, error) {
	part, err := b.readPart(offset)
	if err != nil || len(part) >= size {
		return part[:min(size, len(part))], err
	}
	data := make([]byte, size)
	_, err = b.ReadAt(data, int64(offset))
	return data, err
}

// ReadAt implements io.ReaderAt, but not for concurrent calls.
func (b *SnapshotBuffer) ReadAt(data []byte, offset int64) (count int, err error) {
	for count < len(data) {
		if int(offset)+count >= b.Size() {
			return count, io.EOF
		}
		part, err := b.readPart(int(offset) + count)
		if err != nil {
			return count, err
		}
		count += copy(data[count:], part)
	}
	return count, nil
}

// readPart returns the bytes from offset to the end of their block, or of the tail.
func (b *SnapshotBuffer) readPart(offset int) ([]byte, error) {
	if offset >= b.countFileBytes() {
		return b.tail[offset-b.countFileBytes():], nil
	}
	if index := offset / blockBytes; b.cachedBlock == nil || index != b.cachedBlockIndex {
		block := make([]byte, blockBytes)
		if _, err := b.file.ReadAt(block, int64(index)*blockBytes); err != nil {
			return nil, fmt.Errorf("read the snapshot's temporary file: %w", err)
		}
		if crc32.ChecksumIEEE(block) != b.blockChecksums[index] {
			return nil, fmt.Errorf("the snapshot's temporary file is damaged at offset %d", index*blockBytes)
		}
		b.cachedBlock, b.cachedBlockIndex = block, index
	}
	return b.cachedBlock[offset%blockBytes:], nil
}

// Close deletes the file. b may be nil.
func (b *SnapshotBuffer) Close() {
	if b != nil && b.file != nil {
		_ = b.file.Close() // Its content is no longer needed.
	}
}
