package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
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
	// inheritedFiles holds, by path, those that were already open. close leaves them to their owner.
	inheritedFiles map[string]*segmentFile
}

func openDirectory(fs vfs.FS, directory string, inherited ...*segmentFile) (*directoryContent, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	content := &directoryContent{inheritedFiles: map[string]*segmentFile{}}
	for _, file := range inherited {
		if err := file.checkPath(fs); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		content.inheritedFiles[file.path], names = file, append(names, filepath.Base(file.path))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		}
		path := filepath.Join(directory, name)
		if err := content.addFile(fs, path); err != nil {
			return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), content.close())
		}
	}
	if err := content.recoverHeaders(); err != nil {
		return nil, errors.Join(err, content.close())
	}
	slices.SortFunc(content.segments, func(a, b *segment) int { return cmp.Compare(a.header.Sequence, b.header.Sequence) })
	return content, nil
}

func (c *directoryContent) addFile(fs vfs.FS, path string) (err error) {
	file := c.inheritedFiles[path]
	if file == nil {
		if file, err = openSegmentFile(fs, path); err != nil {
			return err
		}
	}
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
	// After a crash of the process alone, cached pages may be readable without being durable. Sync writes them, unless an
	// earlier fsync has failed: the kernel then counts them as written.
	if err := errors.Join(f.Sync(), f.DropCache()); err != nil {
		return header, err
	}
	scan := scanner{file: f, limit: min(f.size, segmentHeaderBytes)}
	header, err = decodeSegmentHeader(scan.readBytes(0, segmentHeaderBytes))
	return header, cmp.Or(scan.err, err)
}

// checkSameDirectory refuses files that were copied from another directory. Before directoryIDFormatVersion, corruption
// replaced the whole disk id, so the segments that precede the first one of that version may have any. But it never
// repeated a sequence. Without a repetition, the older log ends before the live segments of the newer one, and has no effect.
func (c *directoryContent) checkSameDirectory() error {
	index := slices.IndexFunc(c.segments, func(found *segment) bool { return found.header.Version >= directoryIDFormatVersion })
	for position, current := range c.segments {
		previous := c.segments[max(position-1, 0)]
		isForeign := current.header.Owner != previous.header.Owner ||
			current.header.Sequence == previous.header.Sequence && !current.header.hasSameDirectory(previous.header)
		if index >= 0 && position > index {
			isForeign = isForeign || !current.header.hasSameDirectory(previous.header)
		}
		if isForeign {
			return fmt.Errorf("%s and %s are from two data directories; restore a backup only into an empty one", previous.file.path, current.file.path)
		}
	}
	return nil
}

func (c *directoryContent) close() (err error) {
	files := slices.Clone(c.unusedFiles)
	for _, open := range c.segments {
		files = append(files, open.file)
	}
	for _, file := range files {
		if file != nil && c.inheritedFiles[file.path] == nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// replay is the result of reading all segments in order.
type replay struct {
	index *recordIndex
	disk  uint64
	// firstLiveSequence is the oldest segment that has not been released.
	firstLiveSequence uint64
	// lastCorruptSequence is the newest segment of this disk id that is missing or has lost unknown records.
	lastCorruptSequence uint64
	// summary describes the last batch.
	summary batchSummary
}

// isCorrupt reports whether a live record that cannot be repaired may have been lost.
func (r *replay) isCorrupt() bool {
	for stream := range r.index.listDamaged() {
		if !stream.Space.IsRepairable() {
			return true
		}
	}
	return r.lastCorruptSequence >= r.firstLiveSequence
}

func replaySegments(segments []*segment) (*replay, error) {
	result := &replay{index: newRecordIndex(), firstLiveSequence: 1}
	previous := &segment{}
	for position, current := range segments {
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

		result.summary = batchSummary{start: segmentHeaderBytes, end: segmentHeaderBytes}
		scan := scanSegment(segments[position:], func(found locatedRecord) { result.applyRecord(found, current) })
		if scan.err != nil {
			return nil, scan.err
		}
		if scan.hasGap || current.file.size < header.FileBytes {
			result.lastCorruptSequence = header.Sequence
		}
		current.usedBytes, current.isDamaged = scan.end, current.isDamaged || scan.hasDamage
		previous = current
	}
	result.index.deleteWhere(func(_ platform.Stream, l location) bool { return l.segment.header.Sequence < result.firstLiveSequence })
	return result, nil
}

// scanSegment visits the records of segments[0]. The segment after it tells where it ends, and what its last batch held.
func scanSegment(segments []*segment, visit func(locatedRecord)) *scanner {
	current := segments[0]
	scan := &scanner{file: current.file, header: current.header, limit: min(current.file.size, maxSegmentBytes), visit: visit}
	if len(segments) == 1 || segments[1].header.Sequence != current.header.Sequence+1 {
		scan.scanRecords()
		return scan
	}
	next := scanner{file: segments[1].file, header: segments[1].header, limit: segments[1].file.size}
	scan.limit = min(scan.limit, next.header.PreviousBytes)
	scan.scanRecords()
	if scan.end < next.header.PreviousBytes {
		if marker, found := next.readMarker(segmentHeaderBytes); found {
			scan.finishBatch(decodeMarker(marker.record))
		}
		scan.err = cmp.Or(scan.err, next.err)
	}
	return scan
}

func (r *replay) applyRecord(found locatedRecord, source *segment) {
	r.summary.addRecord(found)
	switch stored := source.addRecord(found); found.kind {
	case kindPut, kindDamaged:
		r.index.put(found.stream, stored)
	case kindDelete:
		r.index.deleteRange(found.stream, found.index, byteOrder.Uint64(found.value))
	case kindRelease:
		r.firstLiveSequence = max(r.firstLiveSequence, found.index)
	case kindBatch:
	}
}

// discardUnsalvageable removes the records whose meaning depends on other records that may have been lost.
func (r *replay) discardUnsalvageable() {
	r.index.deleteWhere(func(stream platform.Stream, _ location) bool {
		return !slices.Contains(platform.SalvagedSpaces, stream.Space)
	})
}

// Scan visits every intact record that the files in directory still hold, deleted ones included. It changes nothing,
// and value is valid only during the call.
func Scan(fs vfs.FS, directory string, visit func(stream platform.Stream, index uint64, value []byte)) error {
	content, err := openDirectory(fs, directory)
	if err != nil {
		return err
	}
	for position := range content.segments {
		err = errors.Join(err, scanSegment(content.segments[position:], func(found locatedRecord) {
			if found.kind == kindPut {
				visit(found.stream, found.index, found.value)
			}
		}).err)
	}
	return errors.Join(err, content.close())
}
