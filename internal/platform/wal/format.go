package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

// A segment file is a header followed by records. Integers are little-endian.
//
//	header:  CRC-32C (4) | fields of segmentHeader
//	record:  CRC-32C (4) | value length (4) | kind (1) | space (1) | stream id (24) | index (8) | value
//
// Each checksum covers the rest of its header or record. A record's checksum is seeded with the random salt of its
// segment, which invalidates whatever a recycled file held before.
//
// The records of one fsync form a batch, which starts with a marker and is padded with zeros to a whole page. No write
// therefore touches a page that holds synced records.
const (
	// formatVersion has the layout of version 2. Its values have fields that earlier releases would drop.
	formatVersion = 4
	// unalignedFormatVersion is still read. It has no padding, no batchSummary and no kindDamaged.
	unalignedFormatVersion = 1

	pageBytes          = vfs.PageBytes
	indexOffset        = 34
	checksumBytes      = 4
	segmentHeaderBytes = 64
	recordHeaderBytes  = 42
	maxRecordBytes     = recordHeaderBytes + platform.MaxValueBytes
)

var (
	magic     = [8]byte{'f', 'u', 'r', 'r', 'o', 'w', 'a', 'l'}
	crcTable  = crc32.MakeTable(crc32.Castagnoli)
	byteOrder = binary.LittleEndian

	errNoHeader = errors.New("file has no valid segment header")
)

// segmentHeader keeps its size, checksum, Magic and Version in every format version.
type segmentHeader struct {
	Magic   [8]byte
	Version uint32
	// Sequence orders the segments. It counts from 1 without gaps.
	Sequence uint64
	Salt     uint64
	// Disk is the ident.Member.Disk under which the segment was written.
	Disk uint64
	// Owner identifies the node and cluster that may use the directory.
	Owner uint64
	// FileBytes is the size to which the file was prewritten.
	FileBytes int64
	// PreviousBytes is the used length of the previous segment, which was durable before this header was written.
	PreviousBytes int64
}

func (h segmentHeader) appendTo(buffer []byte) []byte {
	h.Magic = magic
	fields, _ := binary.Append(nil, byteOrder, h) // A struct of fixed size cannot fail.
	return append(byteOrder.AppendUint32(buffer, crc32.Checksum(fields, crcTable)), fields...)
}

func decodeSegmentHeader(data []byte) (header segmentHeader, err error) {
	if len(data) < segmentHeaderBytes {
		return header, errNoHeader
	}
	fields := data[checksumBytes:segmentHeaderBytes]
	_, err = binary.Decode(fields, byteOrder, &header)
	switch {
	case err != nil || header.Magic != magic || byteOrder.Uint32(data) != crc32.Checksum(fields, crcTable):
		return header, errNoHeader
	case header.Version < unalignedFormatVersion || header.Version > formatVersion:
		return header, fmt.Errorf("disk format version %d is unknown to this release, which reads up to version %d; upgrade Furrow",
			header.Version, formatVersion)
	}
	return header, nil
}

type recordKind uint8

const (
	// kindPut stores value at index.
	kindPut recordKind = iota + 1
	// kindDelete removes the records from index up to the 8-byte index in value.
	kindDelete
	// kindRelease declares that no segment with a sequence below index holds a live record.
	kindRelease
	// kindBatch starts the writes of one fsync, and so proves that all earlier bytes were durable. index is the salt,
	// and the rest holds a copy of the segment header and the batchSummary of the previous batch.
	kindBatch
	// kindDamaged replaces the record at index, whose value was lost.
	kindDamaged
)

type record struct {
	kind   recordKind
	stream platform.Stream
	index  uint64
	value  []byte
}

func (r record) size() int { return recordHeaderBytes + len(r.value) }

func (r record) appendTo(buffer []byte, salt uint64) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(r.value)))
	buffer = append(buffer, byte(r.kind), byte(r.stream.Space))
	for _, part := range r.stream.ID {
		buffer = byteOrder.AppendUint64(buffer, part)
	}
	buffer = append(byteOrder.AppendUint64(buffer, r.index), r.value...)
	byteOrder.PutUint32(buffer[start:], crc32.Update(uint32(salt), crcTable, buffer[start+checksumBytes:]))
	return buffer
}

// decodeRecord reads the record at the start of data. Its value refers to data.
func decodeRecord(data []byte, salt uint64) (decoded record, isValid bool) {
	if len(data) < recordHeaderBytes {
		return decoded, false
	}
	valueBytes := byteOrder.Uint32(data[4:])
	if uint64(valueBytes) > uint64(len(data)-recordHeaderBytes) {
		return decoded, false
	}
	end := recordHeaderBytes + int(valueBytes)
	decoded = record{kind: recordKind(data[8]), index: byteOrder.Uint64(data[indexOffset:]), value: data[recordHeaderBytes:end:end]}
	decoded.stream.Space = platform.Space(data[9])
	for part := range decoded.stream.ID {
		decoded.stream.ID[part] = byteOrder.Uint64(data[10+8*part:])
	}
	isWellFormed := decoded.kind >= kindPut && decoded.kind <= kindDamaged && (decoded.kind != kindDelete || valueBytes == 8)
	return decoded, isWellFormed && byteOrder.Uint32(data) == crc32.Update(uint32(salt), crcTable, data[checksumBytes:end])
}

func alignToPage(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }
