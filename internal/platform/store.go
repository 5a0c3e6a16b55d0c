package platform

import (
	"iter"
	"slices"
	"time"
)

// MaxValueBytes bounds one stored value. Larger values are stored as consecutive records.
const MaxValueBytes = 320 << 10

// Space is the part of the store that one state machine owns. The values are part of the disk format.
type Space uint8

// The spaces of a node's store.
const (
	SpaceConsensus Space = iota + 1
	SpaceControl
	SpaceWitness
	SpaceReplica
	// SpaceEntries holds immutable log entries.
	SpaceEntries
	// SpaceCache holds data that can be derived again.
	SpaceCache
	SpaceDiskMark
	SpaceArtifact
	// SpaceDiskProbe holds one record, which is written to time the disk and never read.
	SpaceDiskProbe
	// SpaceSpool holds the only copy of messages that await their upload.
	SpaceSpool
	// SpaceChunk holds content-addressed chunks, from protocol version 4.
	SpaceChunk
	// SpaceSecret holds the sealed keys of secrets, from protocol version 4.
	SpaceSecret
	// SpaceNodeTask holds the logs and definitions of per-node tasks, from protocol version 4.
	SpaceNodeTask
)

// RepairableSpaces lists the spaces whose owners can fetch a damaged record again, or report its loss.
var RepairableSpaces = []Space{SpaceEntries, SpaceCache, SpaceArtifact, SpaceSpool, SpaceChunk, SpaceSecret, SpaceNodeTask}

// SalvagedSpaces lists the spaces whose intact records outlive a corrupt disk.
var SalvagedSpaces = []Space{SpaceEntries, SpaceSpool, SpaceNodeTask}

// IsRepairable reports whether s is one of RepairableSpaces.
func (s Space) IsRepairable() bool { return slices.Contains(RepairableSpaces, s) }

// Stream names a sparse sequence of records. The owner of Space chooses the meaning of ID.
type Stream struct {
	Space Space
	ID    [3]uint64
}

// SelectStreams returns the streams that belong to space, in the order of Store.ListStreams.
func SelectStreams(streams iter.Seq[Stream], space Space) []Stream {
	var selected []Stream
	for stream := range streams {
		if stream.Space == space {
			selected = append(selected, stream)
		}
	}
	slices.SortFunc(selected, func(a, b Stream) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return selected
}

// DiskUsage describes how full a store is.
type DiskUsage struct {
	// LiveBytes is the size of all records that have not been deleted or overwritten.
	LiveBytes int64
	// CapacityBytes is the LiveBytes at which writers must stop adding payload. The store keeps a reserve beyond it
	// for votes, manifests and other small records. It shrinks when other programs fill the file system.
	CapacityBytes int64
	// ReserveBytes is how much the store accepts now beyond its free capacity, also if LiveBytes exceeds CapacityBytes.
	ReserveBytes int64
	// MaxCapacityBytes is CapacityBytes if no other program used the file system, or 0 if that is unknown.
	MaxCapacityBytes int64
}

// Store is a node's durable storage.
//
// Writes are visible at once and become durable in call order: after a crash the store holds a prefix of them that
// includes everything covered by a completed Sync. A restarted node cannot tell that from an older copy of its disk.
// A write error ends the process.
//
// A record that cannot be read is damaged. In a repairable space, it stays listed but is not found, also after a restart,
// until it is replaced or deleted. Any other damage ends the node's run before a caller can observe it. The next run has
// a new ident.Member.Disk, and its store holds only a subset of SalvagedSpaces.
type Store interface {
	// Put stores value, which the caller must not modify afterwards, replacing any record at that index.
	Put(stream Stream, index uint64, value []byte)
	// Get returns the record at index. The caller must not modify it.
	Get(stream Stream, index uint64) (value []byte, found bool)
	// Delete removes the records with from <= index < to.
	Delete(stream Stream, from, to uint64)
	// Sync runs done when all earlier writes are durable. Callbacks run in call order and share fsyncs.
	Sync(done func())
	// SyncWithin is Sync with an fsync that may start up to maxDelay later, so that more calls share it.
	SyncWithin(maxDelay time.Duration, done func())
	// ListStreams returns the non-empty streams of space, sorted by ID.
	ListStreams(space Space) []Stream
	// ListIndexes returns the indexes of the records in stream, in increasing order.
	ListIndexes(stream Stream) []uint64
	// IterateIndexes is ListIndexes without the memory for a long stream. The caller must not add or delete its records meanwhile.
	IterateIndexes(stream Stream) iter.Seq[uint64]
	// Usage returns how full the store is.
	Usage() DiskUsage
	// WatchDamage sets the listener of a repairable space. It runs at least once for each record that is or becomes
	// damaged, and never from within a call to the Store.
	WatchDamage(space Space, listener func(stream Stream, index uint64))
}
