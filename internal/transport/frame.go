package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"furrow.example/furrow/internal/platform"
)

// The formats of the QUIC streams. Integers are big-endian, and sizes are in bytes.
//
//	control stream:  disk (8) | incarnation (8) | session only (1) | keepalive (1) ...
//	lane:            lane id (1) | frame ...
//	frame:           service (1) | payload size (4) | payload

const (
	// protocolName is negotiated in the TLS handshake, which fails if the two nodes have none in common. Its version
	// covers the streams and the datagrams.
	protocolName = "furrow/1"

	helloBytes       = 17
	frameHeaderBytes = 5
)

var errMalformed = errors.New("malformed stream")

type hello struct {
	disk, incarnation uint64
	// isSessionOnly means that the dialer needs only the session, and will close or upgrade the connection.
	isSessionOnly bool
}

func (h hello) encode() []byte {
	encoded := make([]byte, helloBytes)
	binary.BigEndian.PutUint64(encoded, h.disk)
	binary.BigEndian.PutUint64(encoded[8:], h.incarnation)
	if h.isSessionOnly {
		encoded[16] = 1
	}
	return encoded
}

func readHello(reader io.Reader) (hello, error) {
	var encoded [helloBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return hello{}, err
	}
	return hello{binary.BigEndian.Uint64(encoded[:]), binary.BigEndian.Uint64(encoded[8:]), encoded[16] != 0}, nil
}

// appendFrame encodes message, which has the given size, into the spare capacity of buffer.
func appendFrame(buffer []byte, service platform.Service, message platform.Message, size int) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(service)), uint32(size))
	end := len(buffer) + size
	if _, err := message.MarshalToSizedBufferVT(buffer[len(buffer):end]); err != nil {
		panic(err) // Generated proto3 encoders have no failure case.
	}
	return buffer[:end]
}

// frameReader decodes one lane.
type frameReader struct {
	stream io.Reader
	header [frameHeaderBytes]byte
}

func (r *frameReader) readLaneID() (laneID, error) {
	if _, err := io.ReadFull(r.stream, r.header[:1]); err != nil {
		return 0, err
	}
	if id := laneID(r.header[0]); id < laneCount {
		return id, nil
	}
	return 0, fmt.Errorf("%w: lane id %d is not below %d", errMalformed, r.header[0], laneCount)
}

func (r *frameReader) readHeader() (service platform.Service, size int, err error) {
	if _, err := io.ReadFull(r.stream, r.header[:]); err != nil {
		return 0, 0, err
	}
	declaredSize := binary.BigEndian.Uint32(r.header[1:])
	if declaredSize > platform.MaxMessageBytes {
		return 0, 0, fmt.Errorf("%w: payload size %d exceeds %d", errMalformed, declaredSize, platform.MaxMessageBytes)
	}
	return platform.Service(r.header[0]), int(declaredSize), nil
}

func (r *frameReader) readPayload(size int) ([]byte, error) {
	payload := make([]byte, size)
	_, err := io.ReadFull(r.stream, payload)
	return payload, err
}
