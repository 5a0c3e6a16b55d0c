package keyedstate

import (
	"bytes"
	"slices"
	"sort"

	"furrow.example/furrow/internal/platform"
)

// maxStoredPageBytes is the size above which a page on disk is split. Each page costs about 60 bytes of memory.
const maxStoredPageBytes = 4 << 10

// storedRunBytes is how much of the table in memory is merged into pages on disk at a time.
const storedRunBytes = 1 << 10

// index is a sorted map from ids to locations, which may exceed memory. Changes go to a table in memory. When that is
// full, its pages are merged into pages on disk in rotation, so that one write of a page covers many changes.
type index struct {
	cache    *PageCache
	onDamage func()
	// recent overrides stored. A row without a byteCount hides a stored one.
	recent table
	// rotationID belongs to the page of recent that is stored next.
	rotationID []byte

	stream    platform.Stream
	stored    []storedPage
	pageCount uint64
	// lastRead is the content of the page lastReadNumber. An entry is usually read just before it is written.
	lastRead       pageContent
	lastReadNumber uint64
	// isDamaged means that a stored page was lost. All results are then invalid.
	isDamaged bool
}

type storedPage struct {
	// lowerBound exceeds every id of the previous page, and none of this one. That of the first page is unused.
	lowerBound string
	number     uint64
}

func (x *index) getLocation(id []byte) location {
	value := x.recent.getLocation(id)
	if value == (location{}) && len(x.stored) > 0 {
		value = x.readPage(x.findPage(id)).getLocation(id)
	}
	if value.byteCount == 0 {
		return location{}
	}
	return value
}

// swapLocation sets the location of id, or removes it if value is zero.
func (x *index) swapLocation(id []byte, value location) (previous location) {
	if len(x.stored) == 0 {
		previous = x.recent.swapLocation(id, value)
	} else if previous = x.getLocation(id); value != (location{}) {
		x.recent.swapLocation(id, value)
	} else if previous != (location{}) {
		x.recent.swapLocation(id, location{recordIndex: previous.recordIndex})
	}
	// Two runs let the table shrink again after the disk was full.
	for range 2 {
		if x.recent.byteCount > x.cache.maxRecentBytes && !x.isDamaged && x.cache.hasSpace() {
			x.storeNextRun()
		}
	}
	return previous
}

func (x *index) findPage(id []byte) (position int) {
	return sort.Search(max(0, len(x.stored)-1), func(position int) bool { return x.stored[position+1].lowerBound > string(id) })
}

func (x *index) readPage(position int) pageContent {
	if number := x.stored[position].number; number != x.lastReadNumber {
		page, found := x.cache.store.Get(x.stream, number)
		if !found {
			x.markDamaged()
		}
		x.lastRead, x.lastReadNumber = decodePage(page), number
	}
	return x.lastRead
}

func (x *index) markDamaged() {
	if !x.isDamaged {
		x.isDamaged = true
		x.onDamage()
	}
}

func (x *index) storeNextRun() {
	pageIndex := x.recent.findPage(x.rotationID)
	var rows []byte
	for len(rows) < storedRunBytes && pageIndex < len(x.recent.pages) {
		rows = append(rows, x.recent.removePage(pageIndex)...)
	}
	x.storeRows(rows)
	if x.rotationID = nil; pageIndex < len(x.recent.pages) {
		firstID, _ := decodeID(x.recent.pages[pageIndex])
		x.rotationID = bytes.Clone(firstID) // The page changes in place.
	}
}

// storeRows merges sorted rows into the stored pages.
func (x *index) storeRows(rows []byte) {
	if x.pageCount == 0 {
		x.stream = x.cache.openStream(x)
	}
	for len(rows) > 0 {
		if len(x.stored) == 0 {
			x.stored = x.writePages("", mergeRows(nil, rows))
			return
		}
		firstID, _, _ := decodeRow(rows)
		position, end := x.findPage(firstID), len(rows)
		if position+1 < len(x.stored) {
			end, _, _ = findInPage(rows, []byte(x.stored[position+1].lowerBound))
		}
		x.replacePage(position, mergeRows(x.readPage(position).rows, rows[:end]))
		rows = rows[end:]
	}
}

func (x *index) replacePage(position int, rows []byte) {
	replaced := x.stored[position]
	x.lastReadNumber = 0
	if 0 < len(rows) && len(rows) <= maxStoredPageBytes {
		x.cache.store.Put(x.stream, replaced.number, encodePage(rows))
		return
	}
	x.cache.store.Delete(x.stream, replaced.number, replaced.number+1)
	x.stored = slices.Replace(x.stored, position, position+1, x.writePages(replaced.lowerBound, rows)...)
}

// writePages stores rows in as many new pages as they need.
func (x *index) writePages(lowerBound string, rows []byte) []storedPage {
	switch halves := splitPage(rows, maxStoredPageBytes); len(halves) {
	case 0:
		return nil
	case 1:
		x.pageCount++
		x.cache.store.Put(x.stream, x.pageCount, encodePage(rows))
		return []storedPage{{lowerBound, x.pageCount}}
	default:
		return append(x.writePages(lowerBound, halves[0]), x.writePages(findShortestBound(halves[0], halves[1]), halves[1])...)
	}
}

// findShortestBound returns the shortest prefix of the first id of upper that exceeds every id of lower.
func findShortestBound(lower, upper []byte) string {
	var lastID []byte
	for len(lower) > 0 {
		id, _, rowBytes := decodeRow(lower)
		lastID, lower = id, lower[rowBytes:]
	}
	firstID, _, _ := decodeRow(upper)
	length := 0
	for length < len(lastID) && lastID[length] == firstID[length] {
		length++
	}
	return string(firstID[:length+1])
}

// mergeRows returns page with changes applied. Both are sorted.
func mergeRows(page, changes []byte) []byte {
	merged := make([]byte, 0, len(page)+len(changes))
	for len(changes) > 0 {
		id, value, rowBytes := decodeRow(changes)
		start, end, _ := findInPage(page, id)
		if merged = append(merged, page[:start]...); value.byteCount > 0 {
			merged = append(merged, changes[:rowBytes]...)
		}
		page, changes = page[end:], changes[rowBytes:]
	}
	return append(merged, page...)
}

// clear makes x empty and intact.
func (x *index) clear() {
	x.cache.deleteStream(x.stream)
	*x = index{cache: x.cache, onDamage: x.onDamage}
}
