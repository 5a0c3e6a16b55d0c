package executor

import "io"

// StoredSnapshot is a snapshot in a log.
type StoredSnapshot struct {
	Size       int
	FirstChunk []byte
	// ReadChunks runs on the event loop, and passes done any number of the following chunks. It calls done before it
	// returns, unless it has to wait for another node.
	ReadChunks func(done func(chunks [][]byte, err error))
}

// snapshotReader adapts a StoredSnapshot to the blocking calls of a backend.
type snapshotReader struct {
	loop       loopClient
	readChunks func(done func([][]byte, error))
	// chunks is the available part of the next remainingBytes.
	chunks         [][]byte
	remainingBytes int
	// err outlasts a task that ignores the errors of Read.
	err error
}

func (r *snapshotReader) Read(data []byte) (int, error) {
	for r.err == nil && r.remainingBytes > 0 && len(r.chunks) == 0 {
		r.chunks, r.err = awaitResult(r.loop, r.readChunks)
	}
	switch {
	case r.err != nil:
		return 0, r.err
	case r.remainingBytes == 0:
		return 0, io.EOF
	}
	count := copy(data, r.chunks[0])
	if r.chunks[0] = r.chunks[0][count:]; len(r.chunks[0]) == 0 {
		r.chunks = r.chunks[1:]
	}
	r.remainingBytes -= count
	return count, nil
}
