package keyedstate

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// maxPageBytes is the size above which a page in memory is split. A lookup scans one page.
const maxPageBytes = 256

// varintContinuation is set in every byte of a varint but the last.
const varintContinuation = 0x80

// location describes the last write of an entry. The zero value means that the entry does not exist.
type location struct {
	// recordIndex is the log index of the record that holds the write, and byteCount the write's encoded size.
	recordIndex, byteCount uint64
}

// table is a sorted map in memory from ids to locations. Its rows are packed into pages, so that one costs about 7 bytes more
// than its id, and no pointer. No page is empty.
type table struct {
	pages     [][]byte
	byteCount int
}

// encodeID makes the entries of one key adjacent, and sorts them by name.
func encodeID[Text string | []byte](key, name Text) []byte {
	id := binary.AppendUvarint(make([]byte, 0, 2+len(key)+len(name)), uint64(len(key)))
	return append(append(id, key...), name...)
}

func appendRow(buffer, id []byte, value location) []byte {
	row := append(binary.AppendUvarint(buffer, uint64(len(id))), id...)
	return binary.AppendUvarint(binary.AppendUvarint(row, value.recordIndex), value.byteCount)
}

func decodeID(row []byte) (id []byte, idEnd int) {
	idBytes, idStart := uint64(row[0]), 1
	if idBytes >= varintContinuation {
		idBytes, idStart = binary.Uvarint(row)
	}
	idEnd = idStart + int(idBytes)
	return row[idStart:idEnd], idEnd
}

func skipVarint(data []byte, offset int) (end int) {
	for data[offset] >= varintContinuation {
		offset++
	}
	return offset + 1
}

func decodeRow(data []byte) (id []byte, value location, rowBytes int) {
	id, idEnd := decodeID(data)
	recordIndex, indexBytes := binary.Uvarint(data[idEnd:])
	byteCount, countBytes := binary.Uvarint(data[idEnd+indexBytes:])
	return id, location{recordIndex, byteCount}, idEnd + indexBytes + countBytes
}

// findInPage returns the byte range of the row of id, or the empty range at which it would be inserted.
func findInPage(page, id []byte) (start, end int, value location) {
	for start < len(page) {
		rowID, idEnd := decodeID(page[start:])
		if order := bytes.Compare(rowID, id); order == 0 {
			_, value, rowBytes := decodeRow(page[start:])
			return start, start + rowBytes, value
		} else if order > 0 {
			break
		}
		start = skipVarint(page, skipVarint(page, start+idEnd))
	}
	return start, start, location{}
}

// findPage returns the index of the page to which id belongs, or 0 if there is no page.
func (t *table) findPage(id []byte) (pageIndex int) {
	return sort.Search(max(0, len(t.pages)-1), func(index int) bool {
		firstID, _ := decodeID(t.pages[index+1])
		return bytes.Compare(firstID, id) > 0
	})
}

func (t *table) getLocation(id []byte) (value location) {
	if len(t.pages) > 0 {
		_, _, value = findInPage(t.pages[t.findPage(id)], id)
	}
	return value
}

// swapLocation sets the location of id, or removes its row if value is zero.
func (t *table) swapLocation(id []byte, value location) (previous location) {
	var row []byte
	if value != (location{}) {
		row = appendRow(make([]byte, 0, 64), id, value) // The constant capacity keeps a short row on the stack.
	}
	if len(t.pages) == 0 {
		t.pages, t.byteCount = splitPage(bytes.Clone(row), maxPageBytes), len(row)
		return location{}
	}
	pageIndex := t.findPage(id)
	page := t.pages[pageIndex]
	start, end, previous := findInPage(page, id)
	t.byteCount += len(row) - (end - start)
	if page = slices.Replace(page, start, end, row...); 0 < len(page) && len(page) <= maxPageBytes {
		t.pages[pageIndex] = page
	} else {
		t.pages = slices.Replace(t.pages, pageIndex, pageIndex+1, splitPage(page, maxPageBytes)...)
	}
	return previous
}

func (t *table) removePage(pageIndex int) (page []byte) {
	page = t.pages[pageIndex]
	t.pages, t.byteCount = slices.Delete(t.pages, pageIndex, pageIndex+1), t.byteCount-len(page)
	return page
}

// splitPage returns the rows of page as zero or one pages, or as two if they exceed maxBytes.
func splitPage(page []byte, maxBytes int) [][]byte {
	if len(page) == 0 {
		return nil
	}
	middle := 0
	for len(page) > maxBytes && middle < len(page)/2 {
		_, _, rowBytes := decodeRow(page[middle:])
		if middle+rowBytes == len(page) {
			break
		}
		middle += rowBytes
	}
	if middle == 0 {
		return [][]byte{page}
	}
	return [][]byte{bytes.Clone(page[:middle]), bytes.Clone(page[middle:])}
}
