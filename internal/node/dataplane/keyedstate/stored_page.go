package keyedstate

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// rowsPerOffset bounds the rows that a lookup in a stored page scans.
const rowsPerOffset = 8

// pageContent is a page as it is stored: its rows, the offset of every rowsPerOffset-th row, and the size of those
// offsets. Each has two bytes, because a page is split above maxStoredPageBytes unless it has only one row.
type pageContent struct{ rows, offsets []byte }

func encodePage(rows []byte) []byte {
	encoded := append(make([]byte, 0, len(rows)+len(rows)/(2*rowsPerOffset)+4), rows...)
	for offset, rowCount := 0, 0; offset < len(rows); rowCount++ {
		if rowCount%rowsPerOffset == 0 {
			encoded = binary.LittleEndian.AppendUint16(encoded, uint16(offset))
		}
		_, idEnd := decodeID(rows[offset:])
		offset = skipVarint(rows, skipVarint(rows, offset+idEnd))
	}
	return binary.LittleEndian.AppendUint16(encoded, uint16(len(encoded)-len(rows)))
}

// decodePage returns no rows for a lost page, which is nil.
func decodePage(encoded []byte) pageContent {
	if len(encoded) == 0 {
		return pageContent{}
	}
	end := len(encoded) - 2
	rowBytes := end - int(binary.LittleEndian.Uint16(encoded[end:]))
	return pageContent{rows: encoded[:rowBytes], offsets: encoded[rowBytes:end]}
}

func (p pageContent) getLocation(id []byte) location {
	getRows := func(position int) []byte { return p.rows[binary.LittleEndian.Uint16(p.offsets[2*position:]):] }
	count := sort.Search(len(p.offsets)/2, func(position int) bool {
		firstID, _ := decodeID(getRows(position))
		return bytes.Compare(firstID, id) > 0
	})
	if count == 0 {
		return location{}
	}
	_, _, value := findInPage(getRows(count-1), id)
	return value
}
