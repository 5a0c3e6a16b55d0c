package view

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
)

const (
	// The backlog holds minutes of ordinary churn in a small cluster, and about one in a large one, whose rate of entries is in
	// proportion to its nodes. Beyond it a snapshot is the smaller transfer.
	minBacklogBytes     = 512 << 10
	backlogBytesPerNode = 1 << 10
	// entryOverheadBytes approximates the heap that an entry takes besides its encoded size.
	entryOverheadBytes = 160
)

// backlog retains the most recent entries in execution order.
type backlog struct {
	// floor is the position before the first retained entry.
	floor     Position
	entries   []*controlpb.Entry
	byteCount int

	// newCount entries have been appended since takenPosition.
	newCount      int
	takenPosition Position
}

func newBacklog(position Position) backlog { return backlog{floor: position, takenPosition: position} }

func (b *backlog) append(entry *controlpb.Entry, maxBytes int) {
	b.entries = append(b.entries, entry)
	b.byteCount += entry.SizeVT() + entryOverheadBytes
	b.newCount++
	for b.byteCount > maxBytes && len(b.entries) > 1 {
		b.floor = b.floor.addEntry(b.entries[0])
		b.byteCount -= b.entries[0].SizeVT() + entryOverheadBytes
		b.entries[0] = nil
		b.entries = b.entries[1:]
	}
}

func (b *backlog) listAfter(position Position) (entries []*controlpb.Entry, found bool) {
	if !position.Covers(b.floor) {
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(b.entries), position.hasEntry), true
}

func (b *backlog) takeNew(position Position) *controlpb.Entries {
	if b.newCount == 0 {
		return nil
	}
	base, firstIndex := b.takenPosition, len(b.entries)-b.newCount
	if firstIndex < 0 {
		base, firstIndex = b.floor, 0
	}
	b.newCount, b.takenPosition = 0, position
	return &controlpb.Entries{Base: base.Encode(), Entries: slices.Clone(b.entries[firstIndex:])}
}
