package flowcontrol

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// MaxDiskBytes bounds the sizes in a Disk, so that arithmetic on those that peers report cannot overflow.
const MaxDiskBytes = 1 << 55

const (
	// shareFactor is the ratio between the size of a log and the free space that it must leave to smaller logs.
	shareFactor = 4
	// minWriterCount is the least number of logs that are assumed to write to a disk concurrently.
	minWriterCount = 16
	// metadataBytes is the end of a disk, which is left to cursors and manifests.
	metadataBytes = 16 << 10
)

// Purpose is the priority of a write. The lowest must leave half of the disk free, and each further one half as much.
type Purpose uint8

const (
	// PurposeOptional is a cached input, a copy for a planned change of followers, or the backlog of a bulk pipeline.
	PurposeOptional Purpose = iota + 1
	// PurposeBacklog is a step of a log that retains more than its working set.
	PurposeBacklog
	// PurposeRepair is a copy that restores a log's third replica.
	PurposeRepair
	// PurposeWorkingSet is a step of a log that retains less than its working set.
	PurposeWorkingSet
)

// Disk is the state of one node's disk.
//
// Its rules keep one invariant: work that frees a disk always gets space. That is reading, acknowledging, deleting,
// trimming, compacting and uploading a spool. All other work stops at the headroom of its Purpose. If the capacity falls
// below the used bytes, the work that frees the disk continues in the store's reserve.
type Disk struct {
	// UsedBytes includes reservations.
	UsedBytes, CapacityBytes int64
	// ReserveBytes is platform.DiskUsage.ReserveBytes.
	ReserveBytes int64
	// LogCount is the number of logs that have entries on the disk.
	LogCount int64
}

// MeasureDisk returns the state of store, without reservations and LogCount.
func MeasureDisk(store platform.Store) Disk {
	usage := store.Usage()
	return Disk{UsedBytes: usage.LiveBytes, CapacityBytes: min(usage.CapacityBytes, MaxDiskBytes), ReserveBytes: usage.ReserveBytes}
}

// LogSize describes what a log stores on each of its replicas.
type LogSize struct {
	RetainedBytes int64
	// WorkingSetBytes is what the log retains while its consumers keep up.
	WorkingSetBytes int64
	// CheckpointBytes is the part of RetainedBytes that no trim can free.
	CheckpointBytes int64
	Priority        ident.Priority
}

// CountAvailableBytes returns the free space beyond the headroom of purpose. It is negative if the headroom is in use.
func (d Disk) CountAvailableBytes(purpose Purpose) int64 {
	return d.CapacityBytes - d.CapacityBytes>>purpose - d.UsedBytes
}

// CountFreeBytes returns what a reservation can take. Only writes that lead to a trim may use all of it.
func (d Disk) CountFreeBytes() int64 { return max(0, d.CapacityBytes-metadataBytes-d.UsedBytes) }

// CountWritableBytes returns what the disk accepts of entries that their owner has appended. Cursors may wait behind them.
// Each write leaves half of the reserve, so that a step which does not fit cannot lock out the cursors of other logs.
func (d Disk) CountWritableBytes() int64 {
	return max(0, d.CapacityBytes-d.UsedBytes) + d.ReserveBytes/2
}

// CountReleaseBytes returns how much one log may have in flight of entries that free space, if they exceed CountFreeBytes.
func (d Disk) CountReleaseBytes() int64 { return d.CountWritableBytes() / max(d.LogCount, shareFactor) }

// CountUnreservedBytes returns how much one log may have in flight without a reservation. Owners learn of each other's
// writes one round trip late, so these amounts must fit together.
func (d Disk) CountUnreservedBytes() int64 {
	return d.CountFreeBytes() / max(d.LogCount, minWriterCount)
}

// CountQuotaBytes returns how many bytes of steps log may add. It is not positive if the log is blocked.
//
// The limit is a dynamic threshold, as in the shared buffer of a switch: it is proportional to the available space, so
// the largest logs block first and always leave space to smaller ones. A backlog may take most of the space of its
// purpose. A working set may take only a small part, because no later purpose admits steps.
func (d Disk) CountQuotaBytes(log LogSize) int64 {
	shareBytes := (d.CountAvailableBytes(PurposeWorkingSet) - shareFactor*max(0, log.RetainedBytes-log.CheckpointBytes)) / (shareFactor + 1)
	return max(d.CountGrowthBytes(log.getBacklogPurpose(), log.RetainedBytes), min(shareBytes, log.WorkingSetBytes-log.RetainedBytes))
}

// CountGrowthBytes returns how much a replica of storedBytes may grow until it has shareFactor times the space that
// remains available to purpose.
//
// The working sets of many blocked logs take the headroom of repairs. A small repair may therefore share their space, of which
// it leaves half of its own size. Of the last 1/32 of the capacity in that space, it leaves twice its size.
func (d Disk) CountGrowthBytes(purpose Purpose, storedBytes int64) int64 {
	growthBytes := d.countGrowthBeforeHeadroom(purpose, storedBytes)
	if purpose != PurposeRepair {
		return growthBytes
	}
	sharedBytes := d.CountAvailableBytes(PurposeWorkingSet)
	maxBytes := max(sharedBytes-d.CapacityBytes>>(PurposeWorkingSet+1), (sharedBytes-2*storedBytes)/3)
	return max(growthBytes, min((2*sharedBytes-storedBytes)/3, maxBytes))
}

func (d Disk) countGrowthBeforeHeadroom(purpose Purpose, storedBytes int64) int64 {
	return (shareFactor*d.CountAvailableBytes(purpose) - storedBytes) / (shareFactor + 1)
}

// AdmitsRepair reports whether a replica of storedBytes may add byteCount of its missingBytes. It shares the space of
// working sets only if all missingBytes fit, because an incomplete copy would keep that space without restoring a replica.
func (d Disk) AdmitsRepair(storedBytes, byteCount, missingBytes int64) bool {
	return byteCount <= d.countGrowthBeforeHeadroom(PurposeRepair, storedBytes) ||
		max(byteCount, missingBytes) <= d.CountGrowthBytes(PurposeRepair, storedBytes)
}

// CountSpoolBytes returns how much a spool may add. It leaves the two copies that a chain requires for a message of
// maxMessageBytes, and the headroom of working sets for those of branches.
func (d Disk) CountSpoolBytes(maxMessageBytes int64) int64 {
	uploadBytes := Stage{isSource: true, copyCount: 2}.CountRequiredBytes(maxMessageBytes, maxMessageBytes, 0)
	return min(d.CountAvailableBytes(PurposeRepair), d.CountAvailableBytes(PurposeWorkingSet)-uploadBytes)
}

// CountArtifactBytes returns how large an archive may be. A small one always fits, because its task may free the disk.
func (d Disk) CountArtifactBytes() int64 {
	return max(d.CountAvailableBytes(PurposeRepair), d.CountWritableBytes()/shareFactor)
}

// IsFilling reports whether logs should announce their trims at once, and the disk its usage.
func (d Disk) IsFilling() bool { return d.CountAvailableBytes(PurposeOptional) <= 0 }

// WithBytes returns the disk after a write of byteCount.
func (d Disk) WithBytes(byteCount int64) Disk {
	d.UsedBytes += byteCount
	return d
}
