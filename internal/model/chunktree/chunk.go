// Package chunktree divides a byte stream into content-addressed chunks, so that two similar streams share most of them.
//
// A tree has three levels: its root lists pages, and each page lists consecutive chunks of the stream. Roots and pages are
// chunks too. The content decides where chunks and pages end, so a local change of the stream replaces about one chunk, one
// page and the root. A hash covers the uncompressed bytes, and so does not depend on the compressor.
package chunktree

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxChunkBytes bounds an uncompressed chunk. It is part of the disk and wire formats.
const MaxChunkBytes = 128 << 10

// The first byte of an encoded chunk.
const (
	encodingRaw byte = iota
	encodingZstandard
)

const idPrefix = "tree:"

// Hash is the SHA-256 of a chunk.
type Hash [sha256.Size]byte

// ParseHash converts the bytes of a message.
func ParseHash(encoded []byte) (hash Hash, isValid bool) {
	copy(hash[:], encoded)
	return hash, len(encoded) == len(hash)
}

// FormatID returns the name of the tree that has this root.
func (h Hash) FormatID() string { return idPrefix + hex.EncodeToString(h[:]) }

// ParseID is the inverse of FormatID.
func ParseID(id string) (root Hash, isValid bool) {
	decoded, _ := hex.DecodeString(strings.TrimPrefix(id, idPrefix)) // The comparison refuses any other text.
	root, _ = ParseHash(decoded)
	return root, root.FormatID() == id
}

// IsID reports whether id names a tree.
func IsID(id string) bool {
	_, isValid := ParseID(id)
	return isValid
}

// The constructors fail only for invalid options. Neither codec starts a goroutine unless it reads a stream.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithWindowSize(MaxChunkBytes), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxChunkBytes), zstd.WithDecoderConcurrency(2))
		return decompressor
	})
)

// EncodeChunk returns the form in which content is sent and stored: compressed, if that saves at least 1/32.
func EncodeChunk(content []byte) []byte {
	encoded := getCompressor().EncodeAll(content, append(make([]byte, 0, len(content)+64), encodingZstandard))
	if len(encoded) <= len(content)-len(content)/32 {
		return encoded
	}
	return append(append(encoded[:0], encodingRaw), content...)
}

// DecodeChunk is the inverse of EncodeChunk. content may share memory with encoded.
func DecodeChunk(encoded []byte) (content []byte, hash Hash, err error) {
	switch {
	case len(encoded) == 0 || len(encoded) > 1+MaxChunkBytes:
		err = fmt.Errorf("encoded chunk has %d bytes; expected 1 to %d", len(encoded), 1+MaxChunkBytes)
	case encoded[0] == encodingRaw:
		content = encoded[1:]
	case encoded[0] == encodingZstandard:
		content, err = getDecompressor().DecodeAll(encoded[1:], nil)
	default:
		err = fmt.Errorf("chunk has the unknown encoding %d", encoded[0])
	}
	if err != nil {
		return nil, hash, err
	}
	return content, sha256.Sum256(content), nil
}

// ErrHashMismatch means that a chunk has other content than its name requires.
var ErrHashMismatch = errors.New("chunk does not match its hash")

// VerifyChunk is DecodeChunk for a chunk whose hash is known.
func VerifyChunk(encoded []byte, expected Hash) ([]byte, error) {
	content, hash, err := DecodeChunk(encoded)
	if err != nil || hash != expected {
		return nil, ErrHashMismatch
	}
	return content, nil
}
