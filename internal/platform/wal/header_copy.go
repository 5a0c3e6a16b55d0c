package wal

import (
	"errors"
	"slices"
)

// recoverHeaders finds the segments whose first page is damaged, by the copy of the header in a later marker. Without
// that, the loss of the last segment's header would go unnoticed.
//
// A stored value could imitate a marker, so a copy counts only if an intact header has the same random disk id.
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
	return slices.ContainsFunc(c.segments, func(known *segment) bool { return known.header.Disk == header.Disk }) &&
		!slices.ContainsFunc(c.segments, func(known *segment) bool { return known.header.Sequence == header.Sequence })
}
