// Package window has the logic of windows and of the as-of join, for every task language.
//
// Each waiting message is an entry of keyed state whose name starts with its event time. So failovers, rescales and exports need
// nothing else, and the names of one key determine what its handler is called with. A Rule plans those calls, and a Schedule
// tells which keys may have one.
package window

import (
	"encoding/binary"
	"math"
)

// Never follows every event time.
const Never = math.MaxInt64

// The first byte of a name. A key has at most one cursor, which precedes its messages.
const (
	cursorTag = iota
	messageTag
)

const (
	cursorNameBytes  = 17
	messageNameBytes = 20
	sideOffset       = 9
)

// The side of a message orders the right input of a join before a left one of the same time.
const (
	rightSide = iota
	leftSide
)

// Arrival orders the messages of one key that have the same event time, and keeps their names distinct.
type Arrival struct {
	// StageIndex rises with each rescale, after which InputCount starts again.
	StageIndex int
	InputCount uint64
	// IDHash separates a new message from an imported one.
	IDHash uint32
}

// EncodeName returns the name of the entry of a message.
func EncodeName(eventTime int64, isLeft bool, arrival Arrival) []byte {
	side := byte(rightSide)
	if isLeft {
		side = leftSide
	}
	name := append(appendTime(append(make([]byte, 0, messageNameBytes), messageTag), eventTime), side)
	name = binary.BigEndian.AppendUint64(name, uint64(arrival.StageIndex)<<56|arrival.InputCount<<8&(1<<56-1)|uint64(arrival.IDHash>>24))
	return binary.BigEndian.AppendUint16(name, uint16(arrival.IDHash))
}

func appendTime(name []byte, eventTime int64) []byte {
	return binary.BigEndian.AppendUint64(name, uint64(eventTime)^1<<63)
}

// DecodeTime returns the event time in the name of a message, or the end in that of a cursor.
func DecodeTime[Name string | []byte](name Name) int64 {
	return int64(binary.BigEndian.Uint64([]byte(name[1:sideOffset])) ^ 1<<63)
}

// IsMessage reports whether name is a result of EncodeName.
func IsMessage[Name string | []byte](name Name) bool {
	return len(name) == messageNameBytes && name[0] == messageTag
}

func isCursor[Name string | []byte](name Name) bool {
	return len(name) == cursorNameBytes && name[0] == cursorTag
}

// cursor is needed while a key has messages of a window that was emitted: one that overlaps later ones, or that is too large to
// delete in one step.
type cursor struct {
	// The windows up to end were emitted, and no later one has a message before keepTime.
	end, keepTime int64
}

func (c cursor) encode() string {
	return string(appendTime(appendTime([]byte{cursorTag}, c.end), c.keepTime))
}

func decodeCursor(name string) cursor {
	return cursor{end: DecodeTime(name), keepTime: DecodeTime(name[sideOffset-1:])}
}
