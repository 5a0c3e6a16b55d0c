package wal

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"furrow.example/furrow/internal/platform"
)

// hasStreamFlag is set in the kind of a summary entry whose stream differs from that of the entry before it.
const hasStreamFlag = 0x40

// batchSummary repeats the record headers of one batch. The marker of the next batch stores it, on another page, so that
// a start can tell which records a damaged page held. Each entry is a sequence of varints:
//
//	kind | space and stream id, with hasStreamFlag | index | value length | value, for kindDelete
type batchSummary struct {
	// start and end are the offsets of the batch in its segment, without the padding.
	start, end int64
	// entries omits the records that would make it exceed platform.MaxValueBytes.
	entries    []byte
	lastStream platform.Stream
}

// addRecord adds the next record of the log. A marker starts a new summary.
func (s *batchSummary) addRecord(added locatedRecord) {
	const maxEntryBytes = 8 * binary.MaxVarintLen64
	if added.kind == kindBatch {
		*s = batchSummary{start: added.offset, entries: s.entries[:0]}
	}
	s.end = added.offset + added.byteCount
	if len(s.entries)+maxEntryBytes > platform.MaxValueBytes {
		return
	}
	if stream := added.stream; stream == s.lastStream {
		s.appendNumbers(uint64(added.kind))
	} else {
		s.appendNumbers(uint64(added.kind|hasStreamFlag), uint64(stream.Space), stream.ID[0], stream.ID[1], stream.ID[2])
		s.lastStream = stream
	}
	s.appendNumbers(added.index, uint64(added.byteCount-recordHeaderBytes))
	if added.kind == kindDelete {
		s.appendNumbers(byteOrder.Uint64(added.value))
	}
}

func (s *batchSummary) appendNumbers(numbers ...uint64) {
	for _, number := range numbers {
		s.entries = binary.AppendUvarint(s.entries, number)
	}
}

func (s *batchSummary) measureMarker() int64 {
	return recordHeaderBytes + segmentHeaderBytes + int64(len(s.entries))
}

// encodeMarker returns the first record of the next batch, which goes to target.
func (s *batchSummary) encodeMarker(target *segment) record {
	bounds := platform.Stream{ID: [3]uint64{uint64(s.start), uint64(s.end)}}
	return record{kind: kindBatch, stream: bounds, index: target.header.Salt, value: slices.Concat(target.encodedHeader, s.entries)}
}

// decodeMarker returns the summary of the batch before marker. It is empty in format 1.
func decodeMarker(marker record) batchSummary {
	entries := marker.value[min(len(marker.value), segmentHeaderBytes):]
	return batchSummary{start: int64(marker.stream.ID[0]), end: int64(marker.stream.ID[1]), entries: bytes.Clone(entries)}
}

// locatedRecord is a record and the bytes that it occupies in its segment.
type locatedRecord struct {
	record
	offset, byteCount int64
}

// listRecords returns the records of the batch. Only deletions have a value.
func (s *batchSummary) listRecords() iter.Seq[locatedRecord] {
	return func(yield func(locatedRecord) bool) {
		entries := bytes.NewReader(s.entries)
		readNumber := func() uint64 {
			number, _ := binary.ReadUvarint(entries) // The checksum of the marker covers entries.
			return number
		}
		for next := (locatedRecord{offset: s.start}); entries.Len() > 0; next.offset += next.byteCount {
			kind := recordKind(readNumber())
			if kind&hasStreamFlag != 0 {
				next.stream = platform.Stream{Space: platform.Space(readNumber()), ID: [3]uint64{readNumber(), readNumber(), readNumber()}}
			}
			next.kind, next.index, next.value = kind&^hasStreamFlag, readNumber(), nil
			next.byteCount = recordHeaderBytes + int64(readNumber())
			if next.kind == kindDelete {
				next.value = byteOrder.AppendUint64(nil, readNumber())
			}
			if !yield(next) {
				return
			}
		}
	}
}
