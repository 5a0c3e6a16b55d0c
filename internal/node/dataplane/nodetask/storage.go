package nodetask

import (
	"encoding/binary"
	"math"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/nodetask/nodetaskpb"
	"furrow.example/furrow/internal/platform"
)

// The streams of a task. Their ids are the task, the id of its log, and one of these.
const (
	entryStream = iota
	// definitionStream has the number of chunks of a Definition at version<<chunkBits. The chunks follow that index, and are written before it.
	definitionStream
	// progressStream has the numbers below.
	progressStream
)

// The indexes in progressStream.
const (
	// spooledRecord is the last log index whose outputs are spooled.
	spooledRecord = iota
	uncertainRecord
	inheritedRecord
	// reportRecord is 1 while a report says that a forced recovery has undone the stage.
	reportRecord
	// firstInheritingRecord plus each of storage.inheritingIndexes has a record, whose value is unused.
	firstInheritingRecord = 1 << 8
)

const (
	chunkBits  = 16
	chunkBytes = 256 << 10
)

// storage is what one task has on the disk. logID is random, and changes when the task starts again from an empty log.
type storage struct {
	store platform.Store
	task  ident.TaskID
	logID uint64
	// The timers that were set up to uncertainIndex of the log may have expired before a loss too. So may those that their
	// steps set, which are at the sorted inheritingIndexes, or up to inheritedIndex. An operator's release resets these two.
	uncertainIndex, inheritedIndex uint64
	inheritingIndexes              []uint64
}

func loadStorages(store platform.Store) map[ident.TaskID]*storage {
	loaded := map[ident.TaskID]*storage{}
	for _, stream := range store.ListStreams(platform.SpaceNodeTask) {
		stored := &storage{store: store, task: ident.TaskID(stream.ID[0]), logID: stream.ID[1]}
		stored.loadUncertainTimers()
		loaded[stored.task] = stored
	}
	return loaded
}

func (s *storage) nameStream(kind uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceNodeTask, ID: [3]uint64{uint64(s.task), s.logID, kind}}
}

// deleteStreams starts with the entries, so that no crash leaves them without the record of their spooled outputs.
func (s *storage) deleteStreams() {
	for _, kind := range []uint64{entryStream, progressStream, definitionStream} {
		s.store.Delete(s.nameStream(kind), 0, math.MaxUint64)
	}
}

// readNumber returns 0 if the record is absent or damaged.
func (s *storage) readNumber(kind, index uint64) uint64 {
	encoded, _ := s.store.Get(s.nameStream(kind), index)
	number, _ := binary.Uvarint(encoded)
	return number
}

func (s *storage) writeNumber(kind, index, number uint64) {
	s.store.Put(s.nameStream(kind), index, binary.AppendUvarint(nil, number))
}

// readDefinition returns nil if no complete one is intact.
func (s *storage) readDefinition() *nodetaskpb.Definition {
	stream := s.nameStream(definitionStream)
	for _, index := range slices.Backward(s.store.ListIndexes(stream)) {
		if index%(1<<chunkBits) != 0 {
			continue
		}
		var encoded []byte
		for offset := range s.readNumber(definitionStream, index) {
			chunk, found := s.store.Get(stream, index+1+offset)
			if !found {
				return nil
			}
			encoded = append(encoded, chunk...)
		}
		if definition := new(nodetaskpb.Definition); definition.UnmarshalVT(encoded) == nil && s.task.StageIndex() < len(definition.Spec.GetStages()) {
			return definition
		}
		break
	}
	return nil
}

func (s *storage) writeDefinition(definition *nodetaskpb.Definition) {
	stream, index := s.nameStream(definitionStream), uint64(0)
	if used := s.store.ListIndexes(stream); len(used) > 0 {
		index = (used[len(used)-1]>>chunkBits + 1) << chunkBits
	}
	chunks := slices.Collect(slices.Chunk(platform.Encode(definition), chunkBytes))
	for offset, chunk := range chunks {
		s.store.Put(stream, index+1+uint64(offset), chunk)
	}
	s.writeNumber(definitionStream, index, uint64(len(chunks)))
	s.store.Delete(stream, 0, index)
	s.store.Sync(func() {}) // An idle node has no other reason to fsync.
}

// findLastEntry returns the last index of the log, or 0.
func (s *storage) findLastEntry() (last uint64) {
	for last = range s.store.IterateIndexes(s.nameStream(entryStream)) {
		continue
	}
	return last
}
