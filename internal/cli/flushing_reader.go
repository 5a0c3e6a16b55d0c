package cli

import (
	"bytes"
	"context"
	"io"
	"sync"
)

// A flushingReader reads ahead by 2 MiB during a flush. A pipe alone would limit the next batch to its 64 KiB.
const (
	readAheadChunkBytes = 64 << 10
	readAheadChunkCount = 32
)

// flushingReader calls flush before it waits for its input, so that no message stays in memory while the input pauses.
type flushingReader struct {
	startReading func()
	flush        func() error
	chunks       chan []byte
	unread       []byte
	// inputError is valid once chunks is closed.
	inputError error
}

func newFlushingReader(ctx context.Context, input io.Reader, flush func() error) *flushingReader {
	r := &flushingReader{flush: flush, chunks: make(chan []byte, readAheadChunkCount)}
	r.startReading = sync.OnceFunc(func() { go r.readChunks(ctx, input) })
	return r
}

func (r *flushingReader) readChunks(ctx context.Context, input io.Reader) {
	defer close(r.chunks)
	for buffer := make([]byte, readAheadChunkBytes); r.inputError == nil; {
		var count int
		count, r.inputError = input.Read(buffer)
		select {
		case r.chunks <- bytes.Clone(buffer[:count]):
		case <-ctx.Done():
			r.inputError = ctx.Err()
		}
	}
}

func (r *flushingReader) Read(buffer []byte) (int, error) {
	r.startReading()
	for len(r.unread) == 0 {
		if len(r.chunks) == 0 {
			if err := r.flush(); err != nil {
				return 0, err
			}
		}
		chunk, isOpen := <-r.chunks
		if !isOpen {
			return 0, r.inputError
		}
		r.unread = chunk
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
