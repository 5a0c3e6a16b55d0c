package wal

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// blockLocationCount is the size of the blocks that appends fill. Insertions split a block at twice that size.
const blockLocationCount = 256

// locationList holds the locations of one stream, sorted by index. A backlog takes under 2 bytes for each record instead
// of the 24 of a location, because only the last block and one other are not packed.
type locationList struct {
	blocks []*locationBlock
	// edited, if not nil, is the block before the last one that was changed most recently.
	edited *locationBlock
	// reader is at the result of the last search of a packed block, so that sequential searches decode each location once.
	reader blockReader
}

func searchLocations(locations []location, index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(locations, index, func(l location, index uint64) int { return cmp.Compare(l.index, index) })
}

// searchBlocks returns the position of the first block that has index or a higher one.
func (l *locationList) searchBlocks(index uint64) int {
	position, _ := slices.BinarySearchFunc(l.blocks, index, func(b *locationBlock, index uint64) int { return cmp.Compare(b.lastIndex, index) })
	return position
}

// findFrom returns the first location at index or after it. l may be nil.
func (l *locationList) findFrom(index uint64) (first location, found bool) {
	if l == nil || len(l.blocks) == 0 || index > l.blocks[len(l.blocks)-1].lastIndex {
		return first, false
	}
	block := l.blocks[l.searchBlocks(index)]
	if block.locations != nil {
		position, _ := searchLocations(block.locations, index)
		return block.locations[position], true
	}
	if l.reader.block != block || l.reader.current.index > index {
		l.reader = blockReader{block: block, unread: block.packed}
		l.reader.readLocation()
	}
	for l.reader.current.index < index {
		l.reader.readLocation()
	}
	return l.reader.current, true
}

// listRange returns the locations with first <= index <= last. The caller may change the list meanwhile.
func (l *locationList) listRange(first, last uint64) iter.Seq[location] {
	return func(yield func(location) bool) {
		next, found := l.findFrom(first)
		for found && next.index <= last && yield(next) && next.index < last {
			next, found = l.findFrom(next.index + 1)
		}
	}
}

func (l *locationList) listAll() iter.Seq[location] { return l.listRange(0, math.MaxUint64) }

// editBlock unpacks the block at position.
func (l *locationList) editBlock(position int) *locationBlock {
	block := l.blocks[position]
	if position < len(l.blocks)-1 && block != l.edited {
		if l.edited != nil {
			l.edited.packLocations()
		}
		l.edited = block
	}
	if l.reader.block == block {
		l.reader = blockReader{}
	}
	block.unpackLocations()
	return block
}

// put returns the location that added replaces, if there is one.
func (l *locationList) put(added location) (replaced location, isReplaced bool) {
	if len(l.blocks) == 0 {
		l.insertBlock(0, []location{added})
		return replaced, false
	}
	blockPosition := min(l.searchBlocks(added.index), len(l.blocks)-1)
	block := l.editBlock(blockPosition)
	position, found := searchLocations(block.locations, added.index)
	switch count := len(block.locations); {
	case found:
		replaced, block.locations[position] = block.locations[position], added
	case position == count && count >= blockLocationCount:
		block.packLocations()
		l.insertBlock(blockPosition+1, []location{added})
	case count >= 2*blockLocationCount:
		locations := slices.Insert(block.locations, position, added)
		block.setLocations(locations[:blockLocationCount])
		block.packLocations()
		l.insertBlock(blockPosition+1, locations[blockLocationCount:]).packLocations()
	default:
		block.setLocations(slices.Insert(block.locations, position, added))
	}
	return replaced, found
}

func (l *locationList) insertBlock(position int, locations []location) *locationBlock {
	inserted := &locationBlock{}
	inserted.setLocations(locations)
	l.blocks = slices.Insert(l.blocks, position, inserted)
	return inserted
}

// deleteRange removes the locations with first <= index <= last, and passes each to onDelete.
func (l *locationList) deleteRange(first, last uint64, onDelete func(location)) {
	start := l.searchBlocks(first)
	end := start // The blocks from start to end are deleted completely.
	for position := start; position < len(l.blocks) && l.blocks[position].firstIndex <= last; position++ {
		block := l.blocks[position]
		if first <= block.firstIndex && block.lastIndex <= last {
			for deleted := range block.visitLocations {
				onDelete(deleted)
			}
			if block == l.edited {
				l.edited = nil
			}
			end = position + 1
			continue
		}
		locations := l.editBlock(position).locations
		from, _ := searchLocations(locations, first)
		to := from
		for ; to < len(locations) && locations[to].index <= last; to++ {
			onDelete(locations[to])
		}
		if from == 0 {
			block.setLocations(locations[to:]) // Trimming a log must not move its remainder.
		} else {
			block.setLocations(slices.Delete(locations, from, to))
			start, end = position+1, position+1
		}
	}
	if l.reader = (blockReader{}); start == 0 {
		clear(l.blocks[:end])
		l.blocks = l.blocks[end:]
	} else {
		l.blocks = slices.Delete(l.blocks, start, end)
	}
}
