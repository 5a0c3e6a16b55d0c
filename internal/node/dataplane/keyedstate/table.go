package keyedstate

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// maxPageBytes is the size above which a page is split. A lookup scans one page.
const maxPageBytes = 1 << 10

// location describes the last write of an entry. The zero value means that the entry does not exist.
type location struct {
	// recordIndex is the log index of the record that holds the write, and byteCount the write's encoded size.
	recordIndex, byteCount uint64
}

// table is a sorted map from ids to locations. Its rows are packed into pages, so that one costs about 7 bytes more
// than its id, and no pointer. No page is empty.
type table struct{ pages [][]byte }

// encodeID makes the entries of one key adjacent, and sorts them by name.
func encodeID[Text string | []byte](key, name Text) []byte {
	id := binary.AppendUvarint(make([]byte, 0, 2+len(key)+len(name)), uint64(len(key)))
	return append(append(id, key...), name...)
}

func encodeRow(id []byte, value location) []byte {
	row := append(binary.AppendUvarint(make([]byte, 0, len(id)+16), uint64(len(id))), id...)
	return binary.AppendUvarint(binary.AppendUvarint(row, value.recordIndex), value.byteCount)
}

func decodeRow(data []byte) (id []byte, value location, rowBytes int) {
	idBytes, idStart := binary.Uvarint(data)
	idEnd := idStart + int(idBytes)
	recordIndex, indexBytes := binary.Uvarint(data[idEnd:])
	byteCount, countBytes := binary.Uvarint(data[idEnd+indexBytes:])
	return data[idStart:idEnd], location{recordIndex, byteCount}, idEnd + indexBytes + countBytes
}

// findRow returns the byte range of the row of id, or the empty range at which it would be inserted.
func (t *table) findRow(id []byte) (pageIndex, start, end int, value location) {
	if len(t.pages) == 0 {
		return 0, 0, 0, location{}
	}
	pageIndex = sort.Search(len(t.pages)-1, func(index int) bool {
		firstID, _, _ := decodeRow(t.pages[index+1])
		return bytes.Compare(firstID, id) > 0
	})
	for page := t.pages[pageIndex]; start < len(page); {
		rowID, value, rowBytes := decodeRow(page[start:])
		if order := bytes.Compare(rowID, id); order == 0 {
			return pageIndex, start, start + rowBytes, value
		} else if order > 0 {
			break
		}
		start += rowBytes
	}
	return pageIndex, start, start, location{}
}

func (t *table) getLocation(id []byte) location {
	_, _, _, value := t.findRow(id)
	return value
}

// swapLocation sets the location of id, or removes its row if value is zero.
func (t *table) swapLocation(id []byte, value location) (previous location) {
	pageIndex, start, end, previous := t.findRow(id)
	var row []byte
	if value != (location{}) {
		row = encodeRow(id, value)
	}
	if len(t.pages) == 0 {
		t.pages = splitPage(row)
	} else if page := t.pages[pageIndex]; len(row) == end-start {
		copy(page[start:], row)
	} else if parts := splitPage(slices.Concat(page[:start], row, page[end:])); len(parts) == 1 {
		t.pages[pageIndex] = parts[0]
	} else {
		t.pages = slices.Replace(t.pages, pageIndex, pageIndex+1, parts...)
	}
	return previous
}

// splitPage returns the rows of page as zero, one or two pages.
func splitPage(page []byte) [][]byte {
	if len(page) == 0 {
		return nil
	}
	middle := 0
	for len(page) > maxPageBytes && middle < len(page)/2 {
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

// listSuffixes returns the remainders of the ids that start with prefix, in order.
func (t *table) listSuffixes(prefix []byte) (suffixes []string) {
	pageIndex, offset, _, _ := t.findRow(prefix)
	for _, page := range t.pages[pageIndex:] {
		for offset < len(page) {
			id, _, rowBytes := decodeRow(page[offset:])
			suffix, hasPrefix := bytes.CutPrefix(id, prefix)
			if !hasPrefix {
				return suffixes
			}
			suffixes, offset = append(suffixes, string(suffix)), offset+rowBytes
		}
		offset = 0
	}
	return suffixes
}
