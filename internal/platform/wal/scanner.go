package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// windowBytes is how much of a segment a scanner reads at once, unless a record is larger.
const windowBytes = 128 << 10

// scanner reads the records of one segment in order.
type scanner struct {
	file   *segmentFile
	header segmentHeader
	// limit is the offset from which nothing is read.
	limit int64
	// visit gets each record, whose value is valid during the call. A put that is not intact has kindDamaged.
	visit func(locatedRecord)

	// end is the offset after the last visited record.
	end int64
	// hasDamage means that durable bytes are not intact, and hasGap that it is unknown which records they held.
	hasDamage, hasGap bool
	// err is the first read error that does not indicate a damaged medium.
	err error

	window       []byte
	windowOffset int64
}

// scanRecords visits the records up to the last intact one. After an invalid record it continues at the next batch. That
// such a batch exists shows that the bytes before it were durable, so they are padding or damage, and not a torn write.
func (s *scanner) scanRecords() {
	for s.end = segmentHeaderBytes; ; {
		next, found := s.readRecord(s.end)
		if !found {
			if next, found = s.findMarker(); !found {
				return
			}
			s.finishBatch(decodeMarker(next.record))
			next.value = nil // finishBatch may have moved the window.
		}
		s.visitRecord(next)
	}
}

func (s *scanner) visitRecord(found locatedRecord) {
	s.visit(found)
	s.end = found.offset + found.byteCount
}

// finishBatch visits the records of a durable batch that follow s.end.
func (s *scanner) finishBatch(summary batchSummary) {
	if summary.end == s.end {
		return
	}
	s.hasDamage = true
	for listed := range summary.listRecords() {
		if listed.offset < s.end {
			continue
		}
		followsPadding := listed.kind == kindBatch && decodeMarker(listed.record).end == s.end
		s.hasGap = s.hasGap || listed.offset != s.end && !followsPadding
		if _, isIntact := s.readRecord(listed.offset); !isIntact && listed.kind == kindPut {
			listed.kind = kindDamaged
		}
		s.visitRecord(listed)
	}
	s.hasGap = s.hasGap || summary.end != s.end
}

func (s *scanner) findMarker() (marker locatedRecord, found bool) {
	offset, step := alignToPage(s.end), int64(pageBytes)
	if s.header.Version == unalignedFormatVersion {
		offset, step = s.end, 1
	}
	for ; offset+recordHeaderBytes <= s.limit; offset += step {
		if marker, found = s.readMarker(offset); found {
			break
		}
	}
	return marker, found
}

func (s *scanner) readMarker(offset int64) (marker locatedRecord, found bool) {
	if data := s.readBytes(offset, recordHeaderBytes); data == nil || byteOrder.Uint64(data[indexOffset:]) != s.header.Salt {
		return marker, false
	}
	marker, found = s.readRecord(offset)
	return marker, found && marker.kind == kindBatch
}

func (s *scanner) readRecord(offset int64) (found locatedRecord, isValid bool) {
	data := s.readBytes(offset, recordHeaderBytes)
	if data == nil {
		return found, false
	}
	found = locatedRecord{offset: offset, byteCount: recordHeaderBytes + int64(byteOrder.Uint32(data[checksumBytes:]))}
	if found.byteCount <= maxRecordBytes {
		found.record, isValid = decodeRecord(s.readBytes(offset, found.byteCount), s.header.Salt)
	}
	return found, isValid
}

// readBytes returns bytes that are valid until the next call, or nil if they exceed the limit.
func (s *scanner) readBytes(offset, length int64) []byte {
	if offset > s.limit-length {
		return nil
	}
	if offset < s.windowOffset || offset+length > s.windowOffset+int64(len(s.window)) {
		s.windowOffset = offset - offset%pageBytes
		size := int(min(alignToPage(offset+max(length, windowBytes)), s.limit) - s.windowOffset)
		s.window = slices.Grow(s.window[:0], size)[:size]
		s.fillWindow()
	}
	return s.window[offset-s.windowOffset:][:length]
}

// fillWindow replaces each unreadable page with random bytes, which fail every checksum.
func (s *scanner) fillWindow() {
	if _, err := s.file.ReadAt(s.window, s.windowOffset); err == nil {
		return
	}
	offset := s.windowOffset
	for page := range slices.Chunk(s.window, pageBytes) {
		if count, err := s.file.ReadAt(page, offset); err != nil {
			_, _ = rand.Read(page[count:]) // Documented never to fail.
			if s.err == nil && !errors.Is(err, syscall.EIO) && !errors.Is(err, io.EOF) {
				s.err = fmt.Errorf("read %s at offset %d: %w", s.file.path, offset, err)
			}
		}
		offset += pageBytes
	}
}
