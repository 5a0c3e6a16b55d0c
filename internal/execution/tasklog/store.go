// Package tasklog keeps the most recent stdout and stderr of a node's subprocess tasks in memory.
package tasklog

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxTaskCount = 128
	maxTaskBytes = 128 << 10
	maxLineBytes = 4 << 10
	// lineOverheadBytes makes empty lines count against maxTaskBytes.
	lineOverheadBytes = 96
)

// Store is safe for concurrent use, and its zero value is empty. It drops the oldest lines rather than block a task.
type Store struct {
	mutex sync.Mutex
	// buffers is ordered by the time of the last write.
	buffers []*buffer
}

type buffer struct {
	task             ident.TaskID
	id, droppedCount uint64
	lines            []*furrowv1.TaskLogLine
	byteCount        int
}

// OpenOutput returns a writer for one stream of one process. Close stores its unterminated last line.
func (s *Store) OpenOutput(task ident.TaskID, stream string) io.WriteCloser {
	return &lineWriter{store: s, task: task, stream: stream}
}

// ReadLogs returns the retained lines that follow cursor, which may be nil.
func (s *Store) ReadLogs(task ident.TaskID, cursor *furrowv1.TaskLogCursor) *furrowv1.TaskLogs {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findBuffer(task)
	if index < 0 {
		return &furrowv1.TaskLogs{}
	}
	b := s.buffers[index]
	totalCount, readCount := b.droppedCount+uint64(len(b.lines)), uint64(0)
	if cursor.GetBufferId() == b.id {
		readCount = min(cursor.GetLineCount(), totalCount)
	}
	start := max(readCount, b.droppedCount)
	return &furrowv1.TaskLogs{
		Lines:        slices.Clone(b.lines[start-b.droppedCount:]),
		Cursor:       &furrowv1.TaskLogCursor{BufferId: b.id, LineCount: totalCount},
		DroppedCount: start - readCount,
	}
}

func (s *Store) findBuffer(task ident.TaskID) int {
	return slices.IndexFunc(s.buffers, func(b *buffer) bool { return b.task == task })
}

func (s *Store) appendLine(task ident.TaskID, line *furrowv1.TaskLogLine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var b *buffer
	if index := s.findBuffer(task); index >= 0 {
		b = s.buffers[index]
		s.buffers = slices.Delete(s.buffers, index, index+1)
	} else {
		b = &buffer{task: task, id: rand.Uint64()}
	}
	if s.buffers = append(s.buffers, b); len(s.buffers) > maxTaskCount {
		s.buffers = slices.Delete(s.buffers, 0, 1)
	}

	b.lines = append(b.lines, line)
	for b.byteCount += len(line.Text) + lineOverheadBytes; b.byteCount > maxTaskBytes; b.droppedCount++ {
		b.byteCount -= len(b.lines[0].Text) + lineOverheadBytes
		b.lines[0], b.lines = nil, b.lines[1:]
	}
}

type lineWriter struct {
	store  *Store
	task   ident.TaskID
	stream string
	line   []byte
}

func (w *lineWriter) Write(data []byte) (int, error) {
	for _, character := range data {
		if character == '\n' || len(w.line) == maxLineBytes {
			w.flushLine()
		}
		if character != '\n' {
			w.line = append(w.line, character)
		}
	}
	return len(data), nil
}

func (w *lineWriter) Close() error {
	if len(w.line) > 0 {
		w.flushLine()
	}
	return nil
}

func (w *lineWriter) flushLine() {
	text := strings.ToValidUTF8(string(bytes.TrimSuffix(w.line, []byte("\r"))), "\uFFFD")
	w.store.appendLine(w.task, &furrowv1.TaskLogLine{UnixTimeMs: time.Now().UnixMilli(), Stream: w.stream, Text: text})
	w.line = w.line[:0]
}
