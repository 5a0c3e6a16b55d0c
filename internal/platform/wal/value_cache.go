package wal

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/platform"
)

// cachedValueOverheadBytes allows for the entry, and for the rest of the message that a small value may keep in memory.
const cachedValueOverheadBytes = 512

// valueCache keeps the latest log entries, because standbys and followers read most of them soon after their write. A hit
// saves a system call, an allocation and a checksum. The key is the location, so no write needs to invalidate anything.
type valueCache struct {
	// values is in the order of the log.
	values    []cachedValue
	byteCount int
}

type cachedValue struct {
	sequence uint64
	offset   uint32
	value    []byte
}

// addRecord keeps the value of put, without a copy, and evicts the oldest values beyond maxBytes.
func (c *valueCache) addRecord(put record, stored location, maxBytes int) {
	if put.stream.Space != platform.SpaceEntries || len(put.value)+cachedValueOverheadBytes > maxBytes {
		return
	}
	c.values = append(c.values, cachedValue{stored.segment.header.Sequence, stored.offset, slices.Clip(put.value)})
	for c.byteCount += len(put.value) + cachedValueOverheadBytes; c.byteCount > maxBytes; c.values = c.values[1:] {
		c.byteCount -= len(c.values[0].value) + cachedValueOverheadBytes
		c.values[0].value = nil
	}
}

func (c *valueCache) findValue(source location) (value []byte, found bool) {
	index, found := slices.BinarySearchFunc(c.values, source, func(cached cachedValue, target location) int {
		return cmp.Or(cmp.Compare(cached.sequence, target.segment.header.Sequence), cmp.Compare(cached.offset, target.offset))
	})
	if !found { // A damaged record has the offset 0, which no value has.
		return nil, false
	}
	return c.values[index].value, true
}
