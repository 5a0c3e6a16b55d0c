package retention

import (
	"furrow.example/furrow/internal/execution/executor"
)

// unsentSnapshot is the part of a snapshot that the log has yet to receive. The zero value is empty.
type unsentSnapshot struct {
	buffer         *executor.SnapshotBuffer
	remainingBytes int
}

// Snapshot is a task's state, divided into the data of a checkpoint's first record and the rest. The zero value is that of a stateless task.
type Snapshot struct {
	hasState   bool
	firstChunk []byte
	rest       unsentSnapshot
}

// SplitSnapshot takes over buffer.
func SplitSnapshot(buffer *executor.SnapshotBuffer, maxFirstBytes int) (split Snapshot, err error) {
	split.hasState, split.rest = true, unsentSnapshot{buffer: buffer, remainingBytes: buffer.Size()}
	split.firstChunk, err = split.rest.takeChunk(maxFirstBytes)
	return split, err
}

// takeChunk leaves s empty after an error.
func (s *unsentSnapshot) takeChunk(maxBytes int) ([]byte, error) {
	chunk, err := s.buffer.ReadRange(s.buffer.Size()-s.remainingBytes, min(s.remainingBytes, maxBytes))
	if s.remainingBytes -= len(chunk); s.remainingBytes == 0 || err != nil {
		s.discard()
	}
	return chunk, err
}

func (s *unsentSnapshot) discard() {
	s.buffer.Close()
	*s = unsentSnapshot{}
}

// CountFirstBytes returns the size of the part that the checkpoint's first record holds.
func (s Snapshot) CountFirstBytes() int { return len(s.firstChunk) }

// IsWhole reports whether the checkpoint's first record holds all of s.
func (s Snapshot) IsWhole() bool { return s.rest.remainingBytes == 0 }

// Discard frees a snapshot with which no checkpoint starts.
func (s *Snapshot) Discard() {
	if !s.IsWhole() {
		s.rest.discard()
	}
}
