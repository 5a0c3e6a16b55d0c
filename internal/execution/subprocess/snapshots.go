package subprocess

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// A task answers frameSnapshot with any number of frameStatePart, and then one of the other two.
const (
	frameStatePart = 'd'
	frameState     = 'c'
	// frameReloadedState asks the node for a frameRestore with the same snapshot.
	frameReloadedState = 'k'

	// statePartBytes is the size in which a Go task sends its snapshot.
	statePartBytes = 64 << 10
)

// Snapshot never holds a frame in memory, because a task of version 1 sends its whole state in one.
func (b *backend) Snapshot(w io.Writer) (needsRestore bool, err error) {
	defer b.process.memory.startSampling()()
	if err := writeFrame(b.process.socket, frameSnapshot, nil); err != nil {
		return false, b.process.explainDisconnection()
	}
	for {
		next, _ := b.process.reader.Peek(1) // The next read reports the error.
		if !bytes.ContainsAny(next, string([]byte{frameStatePart, frameState, frameReloadedState})) {
			_, err := b.readReply(frameState, maxReplyBytes)
			return false, err
		}
		frameType, size, err := readHeader(b.process.reader)
		if err != nil {
			return false, b.explainReadError(err)
		}
		if readError, writeError := copyBody(w, b.process.reader, size); readError != nil {
			return false, b.process.explainDisconnection()
		} else if writeError != nil || frameType != frameStatePart {
			return frameType == frameReloadedState, writeError
		}
	}
}

func (b *backend) Restore(snapshot io.Reader, size int) error {
	defer b.process.memory.startSampling()()
	reader := bufio.NewReaderSize(io.MultiReader(bytes.NewReader(encodeHeader(frameRestore, size)), snapshot), readBufferBytes)
	if readError, writeError := copyBody(b.process.socket, reader, frameHeaderBytes+size); readError != nil {
		return readError
	} else if writeError != nil {
		return b.process.explainDisconnection()
	}
	_, err := b.readReply(frameRestored, maxReplyBytes)
	return err
}

// copyBody is io.CopyN, but tells which side has failed.
func copyBody(w io.Writer, reader *bufio.Reader, size int) (readError, writeError error) {
	for size > 0 {
		part, err := reader.Peek(min(size, reader.Size()))
		if err != nil {
			return err, nil
		}
		if _, err := w.Write(part); err != nil {
			return nil, err
		}
		size -= len(part)
		_, _ = reader.Discard(len(part)) // Peek has buffered it.
	}
	return nil, nil
}

// statePartWriter is the task's side of backend.Snapshot.
type statePartWriter struct{ socket io.Writer }

func (w statePartWriter) Write(data []byte) (count int, err error) {
	for count < len(data) {
		part := data[count:min(len(data), count+statePartBytes)]
		if err := writeFrame(w.socket, frameStatePart, part); err != nil {
			return count, err
		}
		count += len(part)
	}
	return count, nil
}

func (s *server) sendSnapshot() error {
	writer := bufio.NewWriterSize(statePartWriter{s.socket}, statePartBytes)
	_, err := s.backend.Snapshot(writer)
	return s.replyUnlessFailed(frameState, nil, errors.Join(err, writer.Flush()))
}

// restoreSnapshot reads the whole request even if the task fails, because the node reads a reply only after it.
func (s *server) restoreSnapshot(size int) error {
	body := io.LimitReader(s.reader, int64(size))
	restoreError := s.backend.Restore(body, size)
	_, err := io.Copy(io.Discard, body)
	return s.replyUnlessFailed(frameRestored, nil, errors.Join(restoreError, err))
}
