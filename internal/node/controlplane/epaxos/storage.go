package epaxos

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/node/messaging/transfer"
	"furrow.example/furrow/internal/platform"
)

// streamKind is the first word of a stream's ID; the epoch and the coordinator follow. The values are part of the
// disk format.
type streamKind uint64

const (
	// streamHeader holds one Header, at epoch 0 and index 0.
	streamHeader streamKind = iota + 1
	// streamSnapshot holds the chunks of the snapshot from which an epoch starts, on disks of a format before 4.
	streamSnapshot
	// streamCommands and streamRecords hold a Command and a Record at each index of one coordinator.
	streamCommands
	streamRecords
	// streamCommandParts holds what exceeds the first commandPartBytes of each Command.
	streamCommandParts
)

// chunkBytes is the unit in which snapshots are stored and transferred.
const chunkBytes = transfer.ChunkBytes

func newStream(kind streamKind, epoch uint64, coordinator int) platform.Stream {
	return platform.Stream{Space: platform.SpaceConsensus, ID: [3]uint64{uint64(kind), epoch, uint64(coordinator)}}
}

// readMessage decodes a record, or returns the empty message if there is none. The store verifies checksums, so a
// malformed record is a programming error.
func readMessage[M any, P interface {
	*M
	UnmarshalVT(encoded []byte) error
}](store platform.Store, stream platform.Stream, index uint64) P {
	message := P(new(M))
	encoded, _ := store.Get(stream, index)
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("epaxos: decode record %d of stream %v: %v", index, stream.ID, err))
	}
	return message
}

// configStore holds the one configuration that a node keeps on disk.
//
// Writes become durable in order, so replacing the header is an atomic switch between epochs: the application's state
// precedes it, and both the deletion of the old epoch and the first vote of the new one follow it.
type configStore struct {
	store  platform.Store
	header *epaxospb.Header
}

func openConfigStore(store platform.Store) *configStore {
	return &configStore{store: store, header: readMessage[epaxospb.Header](store, newStream(streamHeader, 0, 0), 0)}
}

func (s *configStore) getConfig() Config {
	return Config{Epoch: s.header.GetEpoch(), Voters: ident.DecodeMembers(s.header.GetVoters())}
}

func (s *configStore) hasSnapshot() bool { return s.header.GetSnapshot() != nil }

// mayHaveStored reports false only if this disk has never held the state of epoch.
func (s *configStore) mayHaveStored(epoch uint64) bool {
	return cmp.Or(s.header.GetDeletedEpoch(), s.header.GetEpoch()) >= epoch
}

// saveConfig makes config the stored configuration, and deletes the state of all others. Its snapshot has no chunk.
func (s *configStore) saveConfig(config Config) {
	s.replaceHeader(config, &epaxospb.SnapshotDigest{Checksum: xxhash.Sum64(nil)})
}

// saveTombstone deletes all state but config itself. Without it, a former voter could be drawn back into an old
// configuration after a restart, and would vote there as if it had never voted.
func (s *configStore) saveTombstone(config Config) { s.replaceHeader(config, nil) }

func (s *configStore) replaceHeader(config Config, digest *epaxospb.SnapshotDigest) {
	header := &epaxospb.Header{Epoch: config.Epoch, Voters: ident.EncodeMembers(config.Voters), Snapshot: digest}
	if digest == nil {
		header.DeletedEpoch = s.header.GetEpoch()
	}
	s.header = header
	s.store.Put(newStream(streamHeader, 0, 0), 0, platform.Encode(s.header))
	for _, stream := range s.store.ListStreams(platform.SpaceConsensus) {
		kind, epoch := streamKind(stream.ID[0]), stream.ID[1]
		if kind != streamHeader && (digest == nil || epoch != config.Epoch) {
			s.store.Delete(stream, 0, math.MaxUint64)
		}
	}
}

func (s *configStore) readChunk(index uint32) (data []byte, found bool) {
	if index >= s.header.GetSnapshot().GetChunkCount() {
		return nil, false
	}
	return s.store.Get(newStream(streamSnapshot, s.header.GetEpoch(), 0), uint64(index))
}

func (s *configStore) readSnapshot() ([]byte, error) {
	return assembleSnapshot(s.header.GetSnapshot(), s.readChunk)
}

// assembleSnapshot concatenates the chunks of digest and verifies its checksum.
func assembleSnapshot(digest *epaxospb.SnapshotDigest, readChunk func(index uint32) ([]byte, bool)) ([]byte, error) {
	var snapshot []byte
	for index := range digest.GetChunkCount() {
		chunk, found := readChunk(index)
		if !found {
			return nil, fmt.Errorf("snapshot chunk %d of %d is missing", index, digest.GetChunkCount())
		}
		snapshot = append(snapshot, chunk...)
	}
	if checksum := xxhash.Sum64(snapshot); checksum != digest.GetChecksum() {
		return nil, fmt.Errorf("snapshot checksum is %016x, expected %016x", checksum, digest.GetChecksum())
	}
	return snapshot, nil
}
