package subprocess

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

const (
	// The Start request has startVersion. The task's reply selects a version up to protocolVersion.
	startVersion    = 1
	protocolVersion = 4
	// Results carry the number of their step from numberedVersion on.
	numberedVersion = 3
	// From limitVersion on, a Process request has the limit of its batch, and a result can end the batch, have
	// commit callbacks, or be a retry.
	limitVersion = 4
	// maxUnlimitedSteps bounds a request of version 3, so that the node can apply the limit between two requests.
	maxUnlimitedSteps = 16
	versionVariable   = "FURROW_TASK_PROTOCOL"
	// socketVariable names the environment variable that holds the descriptor of the task's socket.
	socketVariable = "FURROW_TASK_FD"
	// nodeVariable holds task.Config.Node.
	nodeVariable = "FURROW_TASK_NODE"

	frameHeaderBytes = 5
	maxFrameBytes    = task.MaxSnapshotBytes
	// maxResultBytes exceeds the encoding of any valid step. An effect adds lengths and at most a stage name.
	maxResultBytes = task.MaxStepBytes + 128*task.MaxStepEffects
	// maxReplyBytes bounds the frames of a task that hold neither effects nor state.
	maxReplyBytes = 64 << 10
)

// Frame types. The node sends the upper-case ones, and the task answers each with the lower-case one or frameError.
const (
	frameStart         = 'S'
	frameStarted       = 's'
	frameProcess       = 'P'
	frameResult        = 'p'
	frameSnapshot      = 'C'
	frameRestore       = 'R'
	frameRestored      = 'r'
	frameChecksum      = 'H'
	frameChecksumValue = 'h'
	frameInspect       = 'O'
	frameInspection    = 'o'
	frameError         = 'e'
)

var (
	errProtocol      = errors.New("subprocess protocol violation")
	errSurplusResult = fmt.Errorf("%w: the task did not send exactly one result per step", errProtocol)
)

func encodeHeader(frameType byte, size int) []byte {
	return binary.LittleEndian.AppendUint32([]byte{frameType}, uint32(size))
}

func writeFrame(writer io.Writer, frameType byte, body []byte) error {
	const maxCopiedBytes = 64 << 10 // A second write costs less than a larger copy.
	header := encodeHeader(frameType, len(body))
	if len(body) <= maxCopiedBytes {
		_, err := writer.Write(append(header, body...))
		return err
	}
	_, err := (&net.Buffers{header, body}).WriteTo(writer)
	return err
}

func readHeader(reader io.Reader) (frameType byte, size int, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, 0, err
	}
	length := binary.LittleEndian.Uint32(header[1:])
	if length > maxFrameBytes {
		return 0, 0, fmt.Errorf("%w: frame %q of %d bytes exceeds the limit of %d", errProtocol, header[0], length, maxFrameBytes)
	}
	return header[0], int(length), nil
}

func readBody(reader io.Reader, size int) ([]byte, error) {
	body := make([]byte, size)
	_, err := io.ReadFull(reader, body)
	return body, err
}

func readFrame(reader io.Reader) (frameType byte, body []byte, err error) {
	frameType, size, err := readHeader(reader)
	if err == nil {
		body, err = readBody(reader, size)
	}
	return frameType, body, err
}

// encoder is the body of a frame under construction.
type encoder []byte

func (e *encoder) writeUint32(value int)    { *e = binary.LittleEndian.AppendUint32(*e, uint32(value)) }
func (e *encoder) writeUint64(value uint64) { *e = binary.LittleEndian.AppendUint64(*e, value) }
func (e *encoder) writeString(value string) { e.writeBytes([]byte(value)) }

func (e *encoder) writeBytes(value []byte) {
	e.writeUint32(len(value))
	*e = append(*e, value...)
}

func (e *encoder) writeBool(value bool) {
	if value {
		*e = append(*e, 1)
	} else {
		*e = append(*e, 0)
	}
}

// decoder reads the body of a frame. Past the end it returns zero values, and checkEnd fails.
type decoder struct {
	data        []byte
	isTruncated bool
	// maxElementCount, unless 0, bounds elementCount: the sum of the lengths of all lists.
	elementCount, maxElementCount uint64
}

func (d *decoder) readRaw(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.data, d.isTruncated = nil, true
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInteger(size uint64) uint64 {
	var value [8]byte
	copy(value[:], d.readRaw(size))
	return binary.LittleEndian.Uint64(value[:])
}

func (d *decoder) readBool() bool     { return d.readInteger(1) != 0 }
func (d *decoder) readUint32() uint64 { return d.readInteger(4) }
func (d *decoder) readUint64() uint64 { return d.readInteger(8) }
func (d *decoder) readBytes() []byte  { return d.readRaw(d.readUint32()) }
func (d *decoder) readString() string { return string(d.readBytes()) }

func readList[Element any](d *decoder, readElement func() Element) (elements []Element) {
	count := d.readUint32()
	if d.elementCount += count; d.hasTooManyElements() {
		d.data, d.isTruncated = nil, true
	}
	for ; count > 0 && !d.isTruncated; count-- {
		elements = append(elements, readElement())
	}
	return elements
}

func (d *decoder) hasTooManyElements() bool {
	return d.maxElementCount != 0 && d.elementCount > d.maxElementCount
}

func (d *decoder) checkEnd() error {
	if d.hasTooManyElements() {
		return executor.NewEffectCountError(d.elementCount)
	}
	if d.isTruncated || len(d.data) > 0 {
		return fmt.Errorf("%w: the fields of a frame do not match its length", errProtocol)
	}
	return nil
}
