package artifact

import (
	"crypto/sha256"
	"math"
	"regexp"
	"strconv"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/messaging/transfer"
	"furrow.example/furrow/internal/platform"
)

const (
	chunkBytes    = transfer.ChunkBytes
	manifestIndex = 0
)

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func isValidHash(hash string) bool { return hashPattern.MatchString(hash) || chunktree.IsID(hash) }

// blob is an archive in the store: one stream of chunks, and a manifest that is written after them. Writes become
// durable in order, so a stream with a manifest is complete. That of a tree has only the manifest.
type blob struct {
	store     platform.Store
	stream    platform.Stream
	hash      string
	sizeBytes int64
}

func newBlob(store platform.Store, hash string, sizeBytes int64) blob {
	stream := platform.Stream{Space: platform.SpaceArtifact}
	digits := hash[len(hash)-2*sha256.Size:]
	for index := range stream.ID {
		stream.ID[index], _ = strconv.ParseUint(digits[16*index:][:16], 16, 64) // hash has passed isValidHash.
	}
	return blob{store: store, stream: stream, hash: hash, sizeBytes: sizeBytes}
}

// loadCopies returns the artifacts in store, and deletes the interrupted downloads of compressed archives.
func loadCopies(store platform.Store) (copies []*localCopy) {
	for _, stream := range store.ListStreams(platform.SpaceArtifact) {
		var manifest artifactpb.Manifest
		if value, _ := store.Get(stream, manifestIndex); manifest.UnmarshalVT(value) == nil && isValidHash(manifest.Hash) {
			copies = append(copies, &localCopy{
				blob: newBlob(store, manifest.Hash, manifest.SizeBytes), unusedCount: manifest.UnusedCount, isPartial: manifest.IsPartial,
			})
		} else {
			store.Delete(stream, 0, math.MaxUint64)
		}
	}
	return copies
}

func hasCapacity(store platform.Store, byteCount int64) bool {
	return byteCount <= flowcontrol.MeasureDisk(store).CountArtifactBytes()
}

func (b blob) countChunks() uint64 { return uint64((b.sizeBytes + chunkBytes - 1) / chunkBytes) }

// getChunkRange returns the byte offsets of a chunk, for 1 <= index <= countChunks.
func (b blob) getChunkRange(index uint64) (start, end int64) {
	start = int64(index-1) * chunkBytes
	return start, min(start+chunkBytes, b.sizeBytes)
}

// readChunk returns nil if the chunk is not stored.
func (b blob) readChunk(index uint64) []byte {
	if index == manifestIndex {
		return nil
	}
	data, _ := b.store.Get(b.stream, index)
	return data
}

func (b blob) deleteRecords() {
	if b.sizeBytes > 0 {
		b.store.Delete(b.stream, 0, math.MaxUint64)
	}
}
