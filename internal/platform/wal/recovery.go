package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

// directoryContent is the open files of a WAL directory.
type directoryContent struct {
	// segments is sorted by sequence.
	segments []*segment
	// unusedFiles have no valid header.
	unusedFiles []*segmentFile
}

func openDirectory(fs vfs.FS, directory string) (*directoryContent, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	content := &directoryContent{}
	for _, name := range names {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		}
		path := filepath.Join(directory, name)
		if err := content.addFile(fs, path); err != nil {
			return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), content.close())
		}
	}
	slices.SortFunc(content.segments, func(a, b *segment) int { return cmp.Compare(a.header.Sequence, b.header.Sequence) })
	return content, nil
}

func (c *directoryContent) addFile(fs vfs.FS, path string) error {
	opened, err := fs.Open(path)
	if err != nil {
		return err
	}
	file := &segmentFile{File: opened, path: path}
	header, err := file.readHeader()
	if err != nil {
		c.unusedFiles = append(c.unusedFiles, file)
		if errors.Is(err, errNoHeader) {
			return nil
		}
		return err
	}
	c.segments = append(c.segments, &segment{header: header, file: file})
	return nil
}

func (f *segmentFile) readHeader() (header segmentHeader, err error) {
	if f.size, err = f.Size(); err != nil {
		return header, err
	}
	data, err := f.readPrefix(nil, segmentHeaderBytes)
	if err != nil {
		return header, err
	}
	return decodeSegmentHeader(data)
}

// readPrefix returns up to length bytes from the start of the file, reusing buffer.
func (f *segmentFile) readPrefix(buffer []byte, length int64) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	count, err := f.ReadAt(buffer, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}

func (c *directoryContent) close() (err error) {
	for _, open := range c.segments {
		if open.file != nil {
			err = errors.Join(err, open.file.Close())
		}
	}
	for _, file := range c.unusedFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}

// replay is the result of reading all segments in order.
type replay struct {
	index *recordIndex
	disk  uint64
	// firstLiveSequence is the oldest segment that has not been released.
	firstLiveSequence uint64
	// lastCorruptSequence is the newest segment of this disk id that is missing or has lost durable bytes.
	lastCorruptSequence uint64
}

func (r *replay) isCorrupt() bool { return r.lastCorruptSequence >= r.firstLiveSequence }

func replaySegments(segments []*segment) (*replay, error) {
	result := &replay{index: newRecordIndex(), firstLiveSequence: 1}
	var data []byte
	previous := &segment{}
	for _, current := range segments {
		header := current.header
		if header.Sequence != previous.header.Sequence+1 || header.PreviousBytes != previous.usedBytes {
			result.lastCorruptSequence = max(header.Sequence-1, previous.header.Sequence)
		}
		if header.Disk != result.disk && previous.file != nil {
			// An earlier start found the corruption before this segment, and took a new disk id.
			result.discardUnsalvageable()
			result.lastCorruptSequence = 0
		}
		result.disk = header.Disk

		var err error
		if data, err = current.file.readPrefix(data, min(current.file.size, maxSegmentBytes)); err != nil {
			return nil, fmt.Errorf("read %s: %w", current.file.path, err)
		}
		end, isCorrupt := scanRecords(data, header.Salt, func(found record, offset int) { result.applyRecord(found, current, offset) })
		if isCorrupt || current.file.size < header.FileBytes {
			result.lastCorruptSequence = header.Sequence
		}
		current.usedBytes = int64(end)
		previous = current
	}
	result.index.deleteWhere(func(_ platform.Stream, l location) bool { return l.segment.header.Sequence < result.firstLiveSequence })
	return result, nil
}

func (r *replay) applyRecord(found record, source *segment, offset int) {
	switch found.kind {
	case kindPut:
		r.index.put(found.stream, location{index: found.index, segment: source, offset: uint32(offset), size: uint32(found.size())})
	case kindDelete:
		r.index.deleteRange(found.stream, found.index, byteOrder.Uint64(found.value))
	case kindRelease:
		r.firstLiveSequence = max(r.firstLiveSequence, found.index)
	case kindBatch:
	}
}

// discardUnsalvageable removes the records whose meaning depends on other records that may have been lost.
func (r *replay) discardUnsalvageable() {
	r.index.deleteWhere(func(stream platform.Stream, _ location) bool { return stream.Space != platform.SpaceEntries })
}

// Scan visits every intact record that the files in directory still hold, deleted ones included. It changes nothing,
// and value is valid only during the call.
func Scan(fs vfs.FS, directory string, visit func(stream platform.Stream, index uint64, value []byte)) error {
	content, err := openDirectory(fs, directory)
	if err != nil {
		return err
	}
	var data []byte
	for _, current := range content.segments {
		if data, err = current.file.readPrefix(data, min(current.file.size, maxSegmentBytes)); err != nil {
			break
		}
		scanRecords(data, current.header.Salt, func(found record, _ int) {
			if found.kind == kindPut {
				visit(found.stream, found.index, found.value)
			}
		})
	}
	return errors.Join(err, content.close())
}
