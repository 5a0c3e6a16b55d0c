package view

import (
	"iter"
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// syncDelay bounds how much a power loss takes from the stored view. Consensus has its own durable log, so a lost
	// suffix only has to be fetched again.
	syncDelay = time.Second
	// minLogBytes is how far the entries of a checkpoint may grow even if its snapshot is small.
	minLogBytes = 256 << 10
)

// The streams of a checkpoint.
const (
	snapshotStream = iota
	entryStream
)

// storage keeps the view in platform.SpaceControl as a numbered checkpoint: a snapshot and the entries after it.
// The previous checkpoint is deleted after the next one is written, and writes become durable in order, so a
// crash always leaves a complete one.
type storage struct {
	store       platform.Store
	syncAlarm   *platform.Alarm
	incarnation uint64
	checkpoint  uint64
	entryCount  uint64
	// remainingBytes is proportional to the snapshot's size, which makes the amortized cost of an entry constant.
	remainingBytes int
	// isEncoding is set while the snapshot of the next checkpoint is being encoded. laterEntries follow that snapshot.
	isEncoding   bool
	laterEntries []*controlpb.Entry
}

func newStorage(env platform.Env) *storage {
	s := &storage{store: env.Store, incarnation: env.Self.Incarnation, syncAlarm: platform.NewAlarm(env.Clock, func() { env.Store.Sync(func() {}) })}
	for _, stream := range env.Store.ListStreams(platform.SpaceControl) {
		s.checkpoint = max(s.checkpoint, stream.ID[0])
	}
	return s
}

func nameStream(checkpoint, kind uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceControl, ID: [3]uint64{checkpoint, kind}}
}

func (s *storage) needsCheckpoint() bool { return s.remainingBytes < 0 && !s.isEncoding }

// startCheckpoint returns the receiver of a snapshot of the present position. Until it runs, entries extend the current checkpoint.
func (s *storage) startCheckpoint() (finish func(snapshot []byte)) {
	s.isEncoding = true
	checkpoint := s.checkpoint
	return func(snapshot []byte) {
		if s.checkpoint == checkpoint { // Otherwise a later snapshot has been written meanwhile.
			s.writeSnapshot(snapshot, s.laterEntries...)
		}
	}
}

func (s *storage) writeSnapshot(snapshot []byte, laterEntries ...*controlpb.Entry) {
	obsolete := s.store.ListStreams(platform.SpaceControl)
	s.checkpoint++
	s.isEncoding, s.laterEntries = false, nil
	// All nodes store the same entries. The part that depends on the incarnation keeps them from encoding a snapshot at the same moment.
	logBytes := max(minLogBytes, 4*len(snapshot))
	s.entryCount, s.remainingBytes = 0, logBytes+int(s.incarnation%uint64(logBytes))
	for index, chunk := range slices.Collect(slices.Chunk(snapshot, platform.MaxValueBytes)) {
		s.store.Put(nameStream(s.checkpoint, snapshotStream), uint64(index), chunk)
	}
	for _, entry := range laterEntries {
		s.appendEntry(entry)
	}
	for _, stream := range obsolete {
		s.store.Delete(stream, 0, math.MaxUint64)
	}
	s.syncAlarm.FireWithin(0)
}

// appendEntry stores entry, or reports false if it is so large that the caller must write a snapshot instead.
func (s *storage) appendEntry(entry *controlpb.Entry) bool {
	if entry.SizeVT() > platform.MaxValueBytes {
		return false
	}
	s.remainingBytes -= entry.SizeVT() + entryOverheadBytes
	if s.isEncoding {
		s.laterEntries = append(s.laterEntries, entry)
	}
	s.store.Put(nameStream(s.checkpoint, entryStream), s.entryCount, platform.Encode(entry))
	s.entryCount++
	s.syncAlarm.FireWithin(syncDelay)
	return true
}

// readCheckpoints yields each stored snapshot, possibly incomplete, and the entries after it, oldest first.
func (s *storage) readCheckpoints() iter.Seq2[[]byte, []*controlpb.Entry] {
	return func(yield func([]byte, []*controlpb.Entry) bool) {
		for _, stream := range s.store.ListStreams(platform.SpaceControl) {
			if stream.ID[1] == snapshotStream && !yield(slices.Concat(s.readRecords(stream)...), s.readEntries(stream.ID[0])) {
				return
			}
		}
	}
}

// readEntries returns the longest decodable prefix of a checkpoint's entries.
func (s *storage) readEntries(checkpoint uint64) []*controlpb.Entry {
	var entries []*controlpb.Entry
	for _, record := range s.readRecords(nameStream(checkpoint, entryStream)) {
		entry := &controlpb.Entry{}
		if entry.UnmarshalVT(record) != nil {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

func (s *storage) readRecords(stream platform.Stream) [][]byte {
	var records [][]byte
	for {
		record, found := s.store.Get(stream, uint64(len(records)))
		if !found {
			return records
		}
		records = append(records, record)
	}
}
