package wal

import (
	"errors"
	"slices"
)

// directoryIDMask selects the bits that a disk id keeps when corruption replaces it.
const directoryIDMask uint64 = 0xffffffff << 32

// directoryIDFormatVersion introduced directoryIDMask.
const directoryIDFormatVersion = 3

func (h segmentHeader) hasSameDirectory(other segmentHeader) bool {
	return (h.Disk^other.Disk)&directoryIDMask == 0
}

// recoverHeaders finds the segments whose first page is damaged, by the copy of the header in a later marker. Without
// that, the loss of the last segment's header would go unnoticed.
//
// A stored value could imitate a marker, so a copy counts only if an intact header has the same directoryIDMask bits in its
// random disk id. Without any intact header, the first copy counts: the first batch of a directory has no user's values.
func (c *directoryContent) recoverHeaders() (err error) {
	c.unusedFiles = slices.DeleteFunc(c.unusedFiles, func(file *segmentFile) bool {
		scan := scanner{file: file, limit: min(file.size, maxSegmentBytes)}
		for offset := int64(pageBytes); offset < scan.limit; offset += pageBytes {
			header, headerError := decodeSegmentHeader(scan.readBytes(offset+recordHeaderBytes, segmentHeaderBytes))
			if headerError == nil && c.isMissing(header) {
				c.segments = append(c.segments, &segment{header: header, file: file, isDamaged: true})
				return true
			}
		}
		err = errors.Join(err, scan.err)
		return false
	})
	return err
}

func (c *directoryContent) isMissing(header segmentHeader) bool {
	isSameDirectory := func(known *segment) bool { return header.hasSameDirectory(known.header) }
	return (len(c.segments) == 0 || slices.ContainsFunc(c.segments, isSameDirectory)) &&
		!slices.ContainsFunc(c.segments, func(known *segment) bool { return known.header.Sequence == header.Sequence })
}
