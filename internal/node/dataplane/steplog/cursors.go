package steplog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Cursor is the durable state of one consumer of a client edge.
type Cursor struct {
	Edge     Edge
	Consumer string
	// Position is the last message that the consumer has acknowledged.
	Position
	// MissedCount is the number of messages that other consumers had released when this one first subscribed.
	MissedCount uint64
	// DeletedCount is the number of further messages that it had missed in deleted tasks.
	DeletedCount uint64
	// NoticeIndex, if not 0, is the index of a record that has raised DeletedCount, which the consumer may not know yet.
	NoticeIndex uint64
	Scope       furrowv1.ConsumerScope
	// StartIndex is the index of the record that created the cursor, or 0 if that is unknown.
	StartIndex uint64
}

type cursorKey struct {
	edge     Edge
	consumer string
}

// Cursor returns the cursor of a consumer.
func (s *State) Cursor(edge Edge, consumer string) (cursor Cursor, found bool) {
	cursor, found = s.cursors[cursorKey{edge, consumer}]
	return cursor, found
}

// maxDeletedConsumers bounds the names that a task remembers. From that count on, every name may have been deleted.
const maxDeletedConsumers = 256

func hashCursorKey(edge Edge, consumer string) uint32 {
	return uint32(xxhash.Sum64String(consumer)) ^ uint32(edge)
}

// MayHaveDeletedCursor reports whether an earlier cursor may have had that name.
func (s *State) MayHaveDeletedCursor(edge Edge, consumer string) bool {
	return len(s.deletedConsumers) >= maxDeletedConsumers || slices.Contains(s.deletedConsumers, hashCursorKey(edge, consumer))
}

// ListCursors returns all cursors, sorted by edge and consumer.
func (s *State) ListCursors() []Cursor {
	return slices.SortedFunc(maps.Values(s.cursors), func(a, b Cursor) int {
		return cmp.Or(cmp.Compare(a.Edge, b.Edge), cmp.Compare(a.Consumer, b.Consumer))
	})
}

// Acknowledged returns the position up to which no consumer needs the messages of a client edge. New consumers
// start there. It stands still while the edge has no consumer.
func (s *State) Acknowledged(edge Edge) Position { return s.acknowledged[edge] }

func (s *State) storeCursor(encoded *steplogpb.Cursor, missedCount, startIndex uint64) {
	cursor := Cursor{
		Edge: Edge(encoded.Edge), Consumer: encoded.Consumer, Position: DecodePosition(encoded.Position), MissedCount: missedCount, StartIndex: startIndex,
	}
	previous, _ := s.Cursor(cursor.Edge, cursor.Consumer)
	cursor.Scope, cursor.DeletedCount = max(previous.Scope, encoded.Scope), max(previous.DeletedCount, encoded.DeletedCount)
	if !encoded.HasReceivedNotice {
		cursor.NoticeIndex = max(previous.NoticeIndex, encoded.NoticeIndex)
	}
	s.cursors[cursorKey{cursor.Edge, cursor.Consumer}] = cursor
}

func (s *State) applyCursor(change *steplogpb.Cursor, index uint64) {
	edge := Edge(change.Edge)
	switch previous, found := s.Cursor(edge, change.Consumer); {
	case change.IsDeleted:
		delete(s.cursors, cursorKey{edge, change.Consumer})
		if found && !s.MayHaveDeletedCursor(edge, change.Consumer) {
			s.deletedConsumers = append(s.deletedConsumers, hashCursorKey(edge, change.Consumer))
		}
	case found:
		s.storeCursor(change, previous.MissedCount, previous.StartIndex)
	default:
		s.storeCursor(change, change.Position.GetSequence(), cmp.Or(change.StartIndex, index))
	}

	var lowest Position
	hasConsumer := false
	for _, cursor := range s.cursors {
		isLower := cmp.Or(cmp.Compare(cursor.Sequence, lowest.Sequence), cmp.Compare(cursor.Index, lowest.Index)) < 0
		if cursor.Edge == edge && (isLower || !hasConsumer) {
			lowest, hasConsumer = cursor.Position, true
		}
	}
	if lowest.Sequence > s.acknowledged[edge].Sequence {
		s.acknowledged[edge] = lowest
		s.deadLetters.removeUpTo(s.acknowledged[DeadLetterEdge].Sequence)
	}
}
