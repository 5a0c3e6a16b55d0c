package replica

import (
	"cmp"
	"slices"
)

// blockBytes is the size up to which consecutive entries share a block.
const blockBytes = 64 << 10

// sizeIndex tracks the total size of a replica's entries without a record per entry. A trim within a block assumes
// that its entries have equal sizes; that error is below blockBytes and ends with the block.
type sizeIndex struct {
	byteCount int64
	// blocks is sorted by first. Blocks overlap where entries of two epochs have the same index.
	blocks []block
}

type block struct {
	first, last uint64
	byteCount   int64
}

func (s *sizeIndex) add(index uint64, byteCount int64) {
	s.byteCount += byteCount
	position := s.countBlocksBefore(index)
	if position > 0 {
		if previous := &s.blocks[position-1]; previous.last+1 == index && previous.byteCount+byteCount <= blockBytes {
			previous.last, previous.byteCount = index, previous.byteCount+byteCount
			return
		}
	}
	s.blocks = slices.Insert(s.blocks, position, block{first: index, last: index, byteCount: byteCount})
}

func (s *sizeIndex) trim(firstIndex uint64) {
	start := s.countBlocksBefore(firstIndex)
	for _, trimmed := range slices.Backward(s.blocks[:start]) {
		s.byteCount -= trimmed.byteCount
		if trimmed.last >= firstIndex {
			remainingBytes := trimmed.byteCount * int64(trimmed.last-firstIndex+1) / int64(trimmed.last-trimmed.first+1)
			s.byteCount += remainingBytes
			start--
			s.blocks[start] = block{first: firstIndex, last: trimmed.last, byteCount: remainingBytes}
		}
	}
	s.blocks = s.blocks[start:]
}

func (s *sizeIndex) countBlocksBefore(index uint64) int {
	count, _ := slices.BinarySearchFunc(s.blocks, index, func(b block, index uint64) int { return cmp.Compare(b.first, index) })
	return count
}
