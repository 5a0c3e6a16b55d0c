// Package producerhash computes the running hash over the messages that one producer has sent to one partition.
//
// A task stores only the last sequence number and hash of each producer. The hash tells a repetition of the same
// messages from a reuse of their sequence numbers. It detects mistakes, not forgery, and is part of the log format.
package producerhash

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Extend returns the running hash after one more message. The hash before a producer's first message is 0.
//
// It is the XXH64, with seed 0, of previousHash and len(key) as little-endian 64-bit integers, key and payload.
func Extend(previousHash uint64, key string, payload []byte) uint64 {
	var digest xxhash.Digest
	startDigest(&digest, previousHash, key)
	_, _ = digest.Write(payload)
	return digest.Sum64()
}

// NewDigest returns a hash whose sum is the result of Extend, once the payload has been written to it.
func NewDigest(previousHash uint64, key string) *xxhash.Digest {
	digest := new(xxhash.Digest)
	startDigest(digest, previousHash, key)
	return digest
}

func startDigest(digest *xxhash.Digest, previousHash uint64, key string) {
	var header [16]byte
	binary.LittleEndian.PutUint64(header[:], previousHash)
	binary.LittleEndian.PutUint64(header[8:], uint64(len(key)))

	digest.Reset()
	_, _ = digest.Write(header[:]) // A Digest never returns an error.
	_, _ = digest.WriteString(key)
}

// IdentifyStaged stands for the result of Extend where only the size and the checksum of a payload are known. It is never 0.
func IdentifyStaged(previousHash uint64, key string, payloadBytes, checksum uint32) uint64 {
	return max(1, Extend(previousHash, key, binary.LittleEndian.AppendUint64(nil, uint64(payloadBytes)<<32|uint64(checksum))))
}
