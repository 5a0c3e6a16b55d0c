package replica

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// commitRecordIntervalBytes is how many bytes of entries a replica stores between two records of the commit index. It
// bounds the tail that a failover must verify after all three replicas have restarted.
const commitRecordIntervalBytes = 64 << 10

// Replica is one node's copy of one log. Its changes are durable after the next platform.Store.Sync.
type Replica struct {
	disk platform.Store
	task ident.TaskID

	fenceEpoch uint64
	// accepted is the newest replica set for which a write was accepted.
	accepted manifest.Version
	holdings manifest.Holdings
	// generation is the cluster generation of the first index and the commit index in holdings.
	generation uint64
	// firstGeneration is the cluster generation of the first accepted version.
	firstGeneration uint64
	// damaged is disjoint from holdings.Extents. sizes counts both.
	damaged manifest.Extents
	sizes   sizeIndex
	// unrecordedBytes is the size of the entries that were stored after the last record.
	unrecordedBytes int

	// known is the newest manifest that an owner has sent to this incarnation, and knownCommitIndex the commit index
	// from the same epoch. holdings.CommitIndex may come from a later epoch, whose run known lacks.
	known            *manifest.Manifest
	knownCommitIndex uint64
	// recordedManifest is the newest manifest that an owner has sent to any incarnation since the last Release.
	recordedManifest *replogpb.Manifest
}

// Fence raises the fence epoch to epoch. It returns false if the fence epoch is higher.
func (r *Replica) Fence(epoch uint64) bool {
	if epoch > r.fenceEpoch {
		r.fenceEpoch = epoch
		r.storeRecord()
	}
	return epoch == r.fenceEpoch
}

// IsFenced reports whether the fence epoch exceeds epoch.
func (r *Replica) IsFenced(epoch uint64) bool { return epoch < r.fenceEpoch }

// Accept records a write to the replica set with this version. Older evidence can then no longer release the replica.
func (r *Replica) Accept(version manifest.Version) {
	if version.IsAfter(r.accepted) {
		if r.accepted.Epoch == 0 {
			r.firstGeneration = controlstate.GenerationOf(version.Epoch)
		}
		r.accepted = version
		r.storeRecord()
	}
}

// Accepted returns the highest version that Accept has accepted.
func (r *Replica) Accepted() manifest.Version { return r.accepted }

// Put stores an entry, unless it is trimmed or already stored. It retains data.
func (r *Replica) Put(epoch, index uint64, data []byte) {
	if index >= r.holdings.FirstIndex && !r.holdings.Extents.Contains(epoch, index) {
		r.disk.Put(EntryStream(r.task, epoch), index, data)
		if r.damaged.Remove(epoch, index) {
			r.holdings.Extents.Add(manifest.Extent{Epoch: epoch, First: index, Last: index})
			return
		}
		r.noteEntry(epoch, index, len(data))
		r.unrecordedBytes += len(data)
	}
}

// Get returns the data of an entry. One that proves to be damaged is not found, and leaves the holdings.
func (r *Replica) Get(epoch, index uint64) (data []byte, found bool) {
	if data, found = r.disk.Get(EntryStream(r.task, epoch), index); !found {
		r.MarkDamaged(epoch, index)
	}
	return data, found
}

// Read returns the longest stored prefix of extent that fits in maxBytes. The first entry may exceed maxBytes.
func (r *Replica) Read(extent manifest.Extent, maxBytes int) (entries [][]byte) {
	for index := extent.First; index <= extent.Last && (maxBytes > 0 || len(entries) == 0); index++ {
		data, found := r.Get(extent.Epoch, index)
		maxBytes -= MeasureEntry(data)
		if !found || maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, data)
	}
	return entries
}

// ReadLast returns the last consecutive entries of epoch that fit in maxBytes, and the index of the first.
func (r *Replica) ReadLast(epoch uint64, maxBytes int) (firstIndex uint64, entries [][]byte) {
	for _, extent := range r.holdings.Extents {
		if extent.Epoch == epoch {
			firstIndex = max(firstIndex, extent.Last+1)
		}
	}
	for ; firstIndex > 1 && maxBytes > 0; firstIndex-- {
		data, found := r.Get(epoch, firstIndex-1)
		if maxBytes -= MeasureEntry(data); !found || maxBytes < 0 {
			break
		}
		entries = append(entries, data)
	}
	slices.Reverse(entries)
	return firstIndex, entries
}

// MeasureEntry returns what an entry counts against a limit in bytes. It is positive, so that such a limit also bounds
// the number of entries.
func MeasureEntry(data []byte) int { return max(len(data), 1) }

// Holdings returns what the replica stores, fsynced or not. The extents are valid until the replica changes.
func (r *Replica) Holdings() manifest.Holdings { return r.holdings }

// ByteCount returns the size of the stored entries.
func (r *Replica) ByteCount() int64 { return r.sizes.byteCount }

// KnownManifest returns the newest manifest that this incarnation was sent, or nil, and an index up to which its runs
// describe committed entries.
func (r *Replica) KnownManifest() (known *manifest.Manifest, commitIndex uint64) {
	return r.known, r.knownCommitIndex
}

// GetRecordedManifest returns the newest manifest that the replica was sent, also before a restart, or nil.
func (r *Replica) GetRecordedManifest() *replogpb.Manifest { return r.recordedManifest }

// NoteManifest records a manifest that an owner has sent to its witnesses.
func (r *Replica) NoteManifest(sent *manifest.Manifest) {
	if r.known != nil && !sent.Version.IsAfter(r.known.Version) {
		return
	}
	if r.known == nil || r.known.WriterEpoch() != sent.WriterEpoch() {
		r.knownCommitIndex = 0
	}
	r.known = sent
	if sent.Version.IsAfter(manifest.DecodeVersion(r.recordedManifest.GetVersion())) {
		r.recordedManifest = sent.Encode()
		r.storeRecord()
	}
	r.deleteDiscardedEntries()
	r.NoteCommit(sent.WriterEpoch(), sent.CommitIndex)
}

// NoteCommit records that the owner of epoch knows commitIndex to be committed.
func (r *Replica) NoteCommit(epoch, commitIndex uint64) {
	if r.known != nil && r.known.WriterEpoch() == epoch {
		r.knownCommitIndex = max(r.knownCommitIndex, commitIndex)
	}
	if commitIndex > r.holdings.CommitIndex {
		r.holdings.CommitIndex = commitIndex
		if r.unrecordedBytes >= commitRecordIntervalBytes {
			r.storeRecord()
		}
	}
}

// Trim deletes the entries before firstIndex, which are committed. The record precedes the deletion, so that a crash
// cannot make the log appear to end before them.
func (r *Replica) Trim(firstIndex uint64) {
	if firstIndex > r.holdings.FirstIndex {
		r.holdings.FirstIndex, r.holdings.CommitIndex = firstIndex, max(r.holdings.CommitIndex, firstIndex-1)
		r.storeRecord()
		r.deleteEntries(firstIndex)
	}
}

// Release takes evidence that the durable manifest with this version names the replica for no segment. It deletes the
// entries, unless the replica has since been written for a newer replica set. The fence epoch remains.
func (r *Replica) Release(durable manifest.Version) {
	if durable.IsAfter(r.accepted) {
		r.deleteEntries(manifest.MaxIndex)
		r.known = nil
		if r.recordedManifest != nil {
			r.recordedManifest = nil
			r.storeRecord()
		}
	}
}

func (r *Replica) noteEntry(epoch, index uint64, byteCount int) {
	r.holdings.Extents.Add(manifest.Extent{Epoch: epoch, First: index, Last: index})
	r.sizes.add(index, int64(byteCount))
}

func (r *Replica) deleteEntries(firstRetainedIndex uint64) {
	for _, extent := range slices.Concat(r.holdings.Extents, r.damaged) {
		if extent.First < firstRetainedIndex {
			r.disk.Delete(EntryStream(r.task, extent.Epoch), extent.First, min(extent.Last+1, firstRetainedIndex))
		}
	}
	r.holdings.Extents.Trim(firstRetainedIndex)
	r.damaged.Trim(firstRetainedIndex)
	r.sizes.trim(firstRetainedIndex)
}

func (r *Replica) storeRecord() {
	r.unrecordedBytes = 0
	r.disk.Put(recordStream, uint64(r.task), platform.Encode(&replogpb.ReplicaRecord{
		FenceEpoch:  r.fenceEpoch,
		Accepted:    r.accepted.Encode(),
		FirstIndex:  r.holdings.FirstIndex,
		CommitIndex: r.holdings.CommitIndex,
		Generation:  &r.generation,
		Manifest:    r.recordedManifest,

		FirstGeneration: r.firstGeneration,
	}))
}
