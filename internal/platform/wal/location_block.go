package wal

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// locationBlock holds consecutive locations of one stream, and at least one. It is packed unless it is being changed.
//
// A packed location is a varint of the difference between its size and the previous size, shifted left by one bit. If that
// bit is clear, the record has the next index and follows the previous one in its segment, so it usually takes one byte.
// Otherwise three more varints follow: the difference of the indexes, the offset, and a position in segments.
type locationBlock struct {
	firstIndex, lastIndex uint64
	// locations is nil while the block is packed.
	locations []location
	packed    []byte
	segments  []*segment
}

// blockReader decodes a packed block.
type blockReader struct {
	block   *locationBlock
	unread  []byte
	current location
}

// getSuccessor returns the location that needs only its size to follow l.
func (l location) getSuccessor(size uint32) location {
	return location{index: l.index + 1, segment: l.segment, offset: l.offset + l.size, size: size}
}

func (b *locationBlock) setLocations(locations []location) {
	*b = locationBlock{firstIndex: locations[0].index, lastIndex: locations[len(locations)-1].index, locations: locations}
}

func (b *locationBlock) packLocations() {
	if b.locations == nil {
		return
	}
	packed := make([]byte, 0, 2*blockLocationCount)
	var previous location
	for _, next := range b.locations {
		sizeChange := (int64(next.size) - int64(previous.size)) << 1
		if next == previous.getSuccessor(next.size) {
			packed = binary.AppendVarint(packed, sizeChange)
		} else {
			if next.segment != previous.segment {
				b.segments = append(b.segments, next.segment)
			}
			packed = binary.AppendVarint(packed, sizeChange|1)
			for _, number := range []uint64{next.index - previous.index, uint64(next.offset), uint64(len(b.segments) - 1)} {
				packed = binary.AppendUvarint(packed, number)
			}
		}
		previous = next
	}
	b.locations, b.packed = nil, bytes.Clone(packed)
}

func (b *locationBlock) unpackLocations() {
	if b.locations == nil {
		b.setLocations(slices.AppendSeq(make([]location, 0, blockLocationCount), b.visitLocations))
	}
}

// visitLocations is an iter.Seq.
func (b *locationBlock) visitLocations(yield func(location) bool) {
	for _, stored := range b.locations {
		if !yield(stored) {
			return
		}
	}
	for reader := (blockReader{block: b, unread: b.packed}); len(reader.unread) > 0; {
		if reader.readLocation(); !yield(reader.current) {
			return
		}
	}
}

func (r *blockReader) readLocation() {
	sizeChange, length := binary.Varint(r.unread)
	r.unread = r.unread[length:]
	next := r.current.getSuccessor(uint32(int64(r.current.size) + sizeChange>>1))
	if sizeChange&1 != 0 {
		next.index, next.offset, next.segment = r.current.index+r.readNumber(), uint32(r.readNumber()), r.block.segments[r.readNumber()]
	}
	r.current = next
}

func (r *blockReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.unread)
	r.unread = r.unread[length:]
	return number
}
