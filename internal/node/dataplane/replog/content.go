package replog

import (
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
)

// content is the owner's knowledge of which entries form the log, and its own copy of them.
type content struct {
	// layout is the latest manifest of this epoch. During a failover it is the best known manifest of an earlier one,
	// or nil.
	layout *manifest.Manifest
	// firstIndex-1 <= commitIndex <= lastIndex. local stores every entry after commitIndex, and of the others those
	// that it got as a follower or from repair.
	firstIndex, commitIndex, lastIndex uint64
	// obsoleteIndex is the last argument of Log.DeferRepair.
	obsoleteIndex uint64

	local *replica.Replica
	// synced is the part of local that is fsynced. needsSync is set while local has entries that no Sync covers.
	synced    manifest.Extents
	needsSync bool

	// uncommitted caches the entries that this owner has appended and not committed. The last has lastIndex.
	uncommitted      [][]byte
	uncommittedBytes int64
	// committedBytes is the total size of the entries that this owner has appended and committed.
	committedBytes int64
}

func (c *content) appendEntry(epoch uint64, data []byte) {
	c.lastIndex++
	c.local.Put(epoch, c.lastIndex, data)
	c.needsSync = true
	c.uncommitted = append(c.uncommitted, data)
	c.uncommittedBytes += int64(replica.MeasureEntry(data))
}

// markCommitted raises the commit index within the appended entries, and returns the size of those that it passed.
func (c *content) markCommitted(commitIndex uint64) (byteCount int64) {
	committed := c.uncommitted[:commitIndex-c.commitIndex]
	for _, data := range committed {
		byteCount += int64(replica.MeasureEntry(data))
	}
	clear(committed)
	c.uncommitted = c.uncommitted[len(committed):]
	c.uncommittedBytes -= byteCount
	c.committedBytes += byteCount
	c.commitIndex = commitIndex
	return byteCount
}

func (c *content) trimEntries(firstIndex uint64) {
	c.firstIndex = max(c.firstIndex, firstIndex)
	c.local.Trim(c.firstIndex)
}

// raiseBounds takes a first index and a commit index of an earlier owner. Both hold for every later epoch.
func (c *content) raiseBounds(firstIndex, commitIndex uint64) {
	c.trimEntries(firstIndex)
	c.commitIndex = max(c.commitIndex, commitIndex, c.firstIndex-1)
	c.lastIndex = max(c.lastIndex, c.commitIndex)
}

// findEnd returns the index up to which held continues the log after commitIndex without a gap.
func (c *content) findEnd(held manifest.Extents) uint64 {
	return c.layout.FindMissing(held, c.commitIndex+1) - 1
}

// lacksClosedEntries reports whether the repair of f is incomplete.
func (c *content) lacksClosedEntries(f *follower) bool {
	return c.layout.FindMissing(f.held, c.firstIndex) < c.layout.LastSegment().FirstIndex
}

func (c *content) localExtents() manifest.Extents { return c.local.Holdings().Extents }

func (c *content) isStoredLocally(index uint64) bool {
	epoch, _ := c.layout.FindRun(index)
	return c.localExtents().Contains(epoch, index)
}

// loadEntries returns local entries of one run: the one at firstIndex, and further ones within lastIndex and maxBytes.
// It returns none if the first is missing or proves to be damaged.
func (c *content) loadEntries(firstIndex, lastIndex uint64, maxBytes int) *replogpb.Entries {
	epoch, runEnd := c.layout.FindRun(firstIndex)
	entries := &replogpb.Entries{Epoch: epoch, FirstIndex: firstIndex}
	cacheStart := c.lastIndex + 1 - uint64(len(c.uncommitted))
	if firstIndex < cacheStart {
		entries.Data = c.local.Read(manifest.Extent{Epoch: epoch, First: firstIndex, Last: min(lastIndex, runEnd)}, maxBytes)
		return entries
	}
	entries.Data = c.uncommitted[firstIndex-cacheStart : lastIndex+1-cacheStart]
	for count, data := range entries.Data {
		if maxBytes -= replica.MeasureEntry(data); maxBytes < 0 {
			entries.Data = entries.Data[:max(count, 1)]
			break
		}
	}
	return entries
}

func (c *content) readLocal(from uint64, maxBytes int) []Entry {
	if from > c.lastIndex {
		return nil
	}
	return decodeEntries(c.loadEntries(from, c.lastIndex, maxBytes))
}

func decodeEntries(encoded *replogpb.Entries) []Entry {
	entries := make([]Entry, len(encoded.Data))
	for offset, data := range encoded.Data {
		entries[offset] = Entry{Index: encoded.FirstIndex + uint64(offset), Epoch: encoded.Epoch, Data: data}
	}
	return entries
}
