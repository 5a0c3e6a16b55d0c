// Package statefile reads and writes the exported state of a stage.
//
// A file is the line "furrow state 1", a StateFileHeader, and the StatePages of each partition in order. Each message
// has its size before it and a CRC-32 after it, both as 4 bytes in big-endian order. The CRC covers all messages so far.
package statefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// Version is the format that this release writes and reads.
	Version         = 1
	firstLineFormat = "furrow state %d\n"
	// A node of protocol version 2 can export a whole snapshot as one page.
	maxMessageBytes = task.MaxSnapshotBytes + 1<<20
	// maxSnapshotDataBytes is the size at which ReadPage divides such a page.
	maxSnapshotDataBytes = 1 << 20
)

// Writer writes a state file.
type Writer struct {
	output   io.Writer
	checksum uint32
}

// NewWriter starts a file. It is complete after the last page of each partition.
func NewWriter(output io.Writer, header *furrowv1.StateFileHeader) (*Writer, error) {
	if _, err := fmt.Fprintf(output, firstLineFormat, Version); err != nil {
		return nil, err
	}
	w := &Writer{output: output}
	return w, w.writeMessage(header)
}

// WritePage appends the next page.
func (w *Writer) WritePage(page *furrowv1.StatePage) error { return w.writeMessage(page) }

func (w *Writer) writeMessage(message proto.Message) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, uint32(proto.Size(message))), message)
	if err == nil {
		w.checksum = crc32.Update(w.checksum, crc32.IEEETable, frame[4:])
		_, err = w.output.Write(binary.BigEndian.AppendUint32(frame, w.checksum))
	}
	return err
}

// Reader reads a state file.
type Reader struct {
	Header    *furrowv1.StateFileHeader
	input     *bufio.Reader
	checksum  uint32
	partition uint32
	// remainder is the part of a stored page that ReadPage has yet to return.
	remainder *furrowv1.StatePage
}

// NewReader reads the header of a file.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{Header: &furrowv1.StateFileHeader{}, input: bufio.NewReader(input)}
	var version int
	line, err := r.input.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, err
	}
	if _, err := fmt.Sscanf(string(line), firstLineFormat, &version); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "the input is not a state file of `furrow state export`")
	}
	if version != Version {
		return nil, errcode.New(errcode.InvalidArgument, "the state file has version %d, but this release reads version %d; upgrade Furrow", version, Version)
	}
	if err := r.readMessage(r.Header); err != nil {
		return nil, err
	}
	if parallelism := r.Header.GetParallelism(); parallelism == 0 || parallelism > ident.MaxParallelism {
		return nil, newDamageError(fmt.Sprintf("its parallelism is %d", parallelism))
	}
	return r, nil
}

// ReadPage returns the next page with its partition. It returns io.EOF only at the end of a complete file.
func (r *Reader) ReadPage() (partition uint32, page *furrowv1.StatePage, err error) {
	if r.partition == r.Header.GetParallelism() {
		if _, err := r.input.ReadByte(); err != nil {
			return 0, nil, err
		}
		return 0, nil, newDamageError("data follows its last page")
	}
	if partition, page, r.remainder = r.partition, r.remainder, nil; page == nil {
		page = &furrowv1.StatePage{}
		err = r.readMessage(page)
	}
	if data := page.GetSnapshotData(); len(data) > maxSnapshotDataBytes {
		r.remainder = &furrowv1.StatePage{SnapshotData: data[maxSnapshotDataBytes:], IsLast: page.GetIsLast()}
		page.SnapshotData, page.IsLast = data[:maxSnapshotDataBytes], false
	}
	if page.GetIsLast() {
		r.partition++
	}
	return partition, page, err
}

func (r *Reader) readMessage(message proto.Message) error {
	frame := make([]byte, 4)
	_, err := io.ReadFull(r.input, frame)
	size := binary.BigEndian.Uint32(frame)
	if err == nil && size <= maxMessageBytes {
		var buffer bytes.Buffer // It grows with the input, so a damaged size allocates little.
		_, err = io.CopyN(&buffer, r.input, int64(size)+4)
		frame = buffer.Bytes()
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return newDamageError("it is truncated")
	case err != nil:
		return err
	case size > maxMessageBytes:
		return newDamageError(fmt.Sprintf("a message has %d bytes, limit %d", size, maxMessageBytes))
	}
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, frame[:size])
	if r.checksum != binary.BigEndian.Uint32(frame[size:]) || proto.Unmarshal(frame[:size], message) != nil {
		return newDamageError("a message does not match its checksum")
	}
	return nil
}

func newDamageError(cause string) error {
	return errcode.New(errcode.InvalidArgument, "the state file is damaged: %s", cause)
}
