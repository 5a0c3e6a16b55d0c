package keyedstate

import (
	"bytes"
	"encoding/binary"
	"iter"

	"furrow.example/furrow/internal/execution/executor"
)

// ListNames returns the sorted names of the entries under key.
func (d *Directory) ListNames(key string) (names []string) {
	for name := range d.ScanNames(key, "") {
		names = append(names, string(name))
	}
	return names
}

// rangePageCount is small, because a loop over a range often ends early.
const rangePageCount = 128

// ListRange implements executor.EntryStore.
func (d *Directory) ListRange(key string, names executor.NameRange) (page []string, nextStart string) {
	for name := range d.ScanNames(key, names.Start) {
		if !names.Contains(string(name)) {
			break
		} else if len(page) == rangePageCount {
			return page, string(name)
		}
		page = append(page, string(name))
	}
	return page, ""
}

// ScanNames yields the names under key that are not below startName, in order. The loop must not change d, or keep a name.
func (d *Directory) ScanNames(key, startName string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for entryKey, name := range d.ScanEntries(key, startName) {
			if string(entryKey) != key || !yield(name) {
				return
			}
		}
	}
}

// ScanEntries is like ScanNames, and continues with the later keys. They are ordered by their encoded length first, so "" is the first.
func (d *Directory) ScanEntries(startKey, startName string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, name []byte) bool) {
		x, startID := &d.index, encodeID(startKey, startName)
		stored := newRowCursor(startID, x.findPage(startID), len(x.stored), func(position int) []byte { return x.readPage(position).rows })
		recent := newRowCursor(startID, x.recent.findPage(startID), len(x.recent.pages), func(position int) []byte { return x.recent.pages[position] })
		for stored.id != nil || recent.id != nil {
			next := &recent
			if order := bytes.Compare(stored.id, recent.id); recent.id == nil || stored.id != nil && order < 0 {
				next = &stored
			} else if order == 0 {
				stored.advance()
			}
			keyBytes, keyStart := binary.Uvarint(next.id)
			keyEnd := keyStart + int(keyBytes)
			if next.value.byteCount > 0 && !yield(next.id[keyStart:keyEnd], next.id[keyEnd:]) {
				return
			}
			next.advance()
		}
	}
}

// rowCursor is at one row of consecutive pages. id is nil after the last.
type rowCursor struct {
	id    []byte
	value location

	rest                    []byte
	nextPosition, pageCount int
	readPage                func(position int) []byte
}

func newRowCursor(startID []byte, position, pageCount int, readPage func(position int) []byte) rowCursor {
	c := rowCursor{nextPosition: position + 1, pageCount: pageCount, readPage: readPage}
	if position < pageCount {
		page := readPage(position)
		offset, _, _ := findInPage(page, startID)
		c.rest = page[offset:]
	}
	c.advance()
	return c
}

func (c *rowCursor) advance() {
	for ; len(c.rest) == 0; c.nextPosition++ {
		if c.nextPosition >= c.pageCount {
			c.id = nil
			return
		}
		c.rest = c.readPage(c.nextPosition)
	}
	var rowBytes int
	c.id, c.value, rowBytes = decodeRow(c.rest)
	c.rest = c.rest[rowBytes:]
}
