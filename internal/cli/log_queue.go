package cli

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogRecordCount = 4096
	logFlushTimeout         = time.Second
)

// logQueue keeps a stalled reader of the log from blocking a node. It drops records while it is full.
type logQueue struct {
	// records has nil as a request to stop.
	records      chan []byte
	droppedCount atomic.Int64
}

func newLogQueue() *logQueue { return &logQueue{records: make(chan []byte, maxQueuedLogRecordCount)} }

func (q *logQueue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// startWriting copies the records to output until stop, which waits up to logFlushTimeout for the queued ones.
func (q *logQueue) startWriting(output io.Writer, reportDropped func(recordCount int64)) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for record := <-q.records; record != nil; record = <-q.records {
			_, _ = output.Write(record) // The node continues without its log.
			if len(q.records) == 0 && q.droppedCount.Load() > 0 {
				reportDropped(q.droppedCount.Swap(0))
			}
		}
	}()
	return func() {
		go func() { q.records <- nil }()
		select {
		case <-stopped:
		case <-time.After(logFlushTimeout):
		}
	}
}
