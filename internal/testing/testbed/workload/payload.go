package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/checker"
)

// A payload describes itself, so that any reader can record what it received:
//
//	marker (16) | header (41) | random bytes | marker (16)
//
// A marker is a tag and the digest of the key and of the bytes between the markers. The tag of a sampled payload is
// sampleTag, by which it is found in the data that a node fsyncs. There are two markers because a storage record
// boundary may split one.
const (
	markerBytes = 16
	headerBytes = 41
	// MinPayloadBytes is the size to which smaller payloads are padded.
	MinPayloadBytes = 2*markerBytes + headerBytes

	// samplingInterval is the mean number of messages for each one whose durability is checked.
	samplingInterval = 16
)

var sampleTag = []byte("\xf5\x9d\x3c\x81\x6e\xb7\x12\xda")

// header is the meaningful part of a payload.
type header struct {
	sender   checker.EndpointID
	sequence uint64
	epoch    uint64
	// chain is the sender's hash chain over its inputs.
	chain uint64
	// lineage determines the number and the sizes of all messages that derive from this one.
	lineage     uint64
	scheduledAt time.Duration
	kind        messageKind
}

// messageKind distinguishes the load from the messages that yield exactly one output at each stage.
type messageKind byte

const (
	kindLoad messageKind = iota
	kindProbe
	// kindFill makes each keyed stage add initial entries to the message's key.
	kindFill
)

// encodePayload fills payload, whose random bytes derive from seed, and returns its description.
func encodePayload(payload []byte, key string, h header, seed uint64) checker.Message {
	body := payload[markerBytes : len(payload)-markerBytes]
	binary.LittleEndian.PutUint32(body[0:], uint32(h.sender))
	binary.LittleEndian.PutUint32(body[4:], uint32(h.sequence))
	binary.LittleEndian.PutUint64(body[8:], h.epoch)
	binary.LittleEndian.PutUint64(body[16:], h.chain)
	binary.LittleEndian.PutUint64(body[24:], h.lineage)
	binary.LittleEndian.PutUint64(body[32:], uint64(h.scheduledAt))
	body[40] = byte(h.kind)
	fillRandom(body[headerBytes:], seed)
	message := describeMessage(key, h, body)
	marker := encodeMarker(message)
	copy(payload, marker[:])
	copy(payload[len(payload)-markerBytes:], marker[:])
	return message
}

// decodePayload is the inverse of encodePayload. Any change to key or payload makes the message IsDamaged.
func decodePayload(key string, payload []byte) (header, checker.Message) {
	damaged := checker.Message{Size: len(payload), IsDamaged: true}
	if len(payload) < MinPayloadBytes {
		return header{}, damaged
	}
	body := payload[markerBytes : len(payload)-markerBytes]
	h := header{
		sender:      checker.EndpointID(binary.LittleEndian.Uint32(body[0:])),
		sequence:    uint64(binary.LittleEndian.Uint32(body[4:])),
		epoch:       binary.LittleEndian.Uint64(body[8:]),
		chain:       binary.LittleEndian.Uint64(body[16:]),
		lineage:     binary.LittleEndian.Uint64(body[24:]),
		scheduledAt: time.Duration(binary.LittleEndian.Uint64(body[32:])),
		kind:        messageKind(body[40]),
	}
	message := describeMessage(key, h, body)
	if marker := encodeMarker(message); !bytes.HasPrefix(payload, marker[:]) || !bytes.HasSuffix(payload, marker[:]) {
		return header{}, damaged
	}
	return h, message
}

// DescribePayload returns the description of a received message.
func DescribePayload(key string, payload []byte) checker.Message {
	_, message := decodePayload(key, payload)
	return message
}

func describeMessage(key string, h header, body []byte) checker.Message {
	keyHash := xxhash.Sum64String(key)
	digest := mixHashes(keyHash, xxhash.Sum64(body))
	return checker.Message{
		Sender: h.sender, Sequence: h.sequence, Epoch: h.epoch, Digest: digest, KeyHash: keyHash,
		Size: len(body) + 2*markerBytes, ScheduledAt: h.scheduledAt,
		IsSampled: digest%samplingInterval == 0, IsProbe: h.kind == kindProbe,
	}
}

func encodeMarker(message checker.Message) (marker [markerBytes]byte) {
	if message.IsSampled {
		copy(marker[:], sampleTag)
	} else {
		binary.LittleEndian.PutUint64(marker[:], mixHashes(message.Digest, 0))
	}
	binary.LittleEndian.PutUint64(marker[len(sampleTag):], message.Digest)
	return marker
}

// FindSampledPayloads calls visit with the digest of each sampled payload that has a marker in data.
func FindSampledPayloads(data []byte, visit func(digest uint64)) {
	var previous uint64
	for {
		var found bool
		if _, data, found = bytes.Cut(data, sampleTag); !found || len(data) < 8 {
			return
		}
		if digest := binary.LittleEndian.Uint64(data); digest != previous {
			visit(digest)
			previous = digest
		}
	}
}

// fillRandom fills buffer with incompressible bytes from the wyrand generator, at several GB/s.
func fillRandom(buffer []byte, seed uint64) {
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		seed += 0xa0761d6478bd642f
		high, low := bits.Mul64(seed, seed^0xe7037ed1a0b428db)
		binary.LittleEndian.PutUint64(buffer, high^low)
	}
	for index := range buffer {
		buffer[index] = byte(mixHashes(seed, uint64(index)))
	}
}

// mixHashes returns a hash of the ordered pair (first, second).
func mixHashes(first, second uint64) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], first)
	binary.LittleEndian.PutUint64(pair[8:], second)
	return xxhash.Sum64(pair[:])
}
