package locallog

import (
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog"
)

// MeasureDiskSpace describes the node's disk.
func (l *Log) MeasureDiskSpace() replog.DiskSpace {
	disk, size := flowcontrol.MeasureDisk(l.env.Store), l.size
	size.RetainedBytes = l.RetainedBytes()
	return replog.DiskSpace{
		QuotaBytes: disk.CountQuotaBytes(size), QuotaNode: l.env.Self.Name, UnreservedBytes: disk.CountUnreservedBytes(), Node: l.env.Self.Name,
		FreeBytes: disk.CountFreeBytes(), CapacityBytes: disk.CapacityBytes, AvailableBytes: disk.CountAvailableBytes(flowcontrol.PurposeWorkingSet),
	}
}

// CountFreeWindowBytes returns how much more may wait for its fsync.
func (l *Log) CountFreeWindowBytes() int64 { return windowBytes - l.UncommittedBytes() }

// HasCapacity reports whether steps may be appended.
func (l *Log) HasCapacity() bool {
	return l.isOpen && l.HasCheckpointCapacity() && l.MeasureDiskSpace().QuotaBytes > 0
}

// HasCheckpointCapacity is HasCapacity for entries that lead to a trim.
func (l *Log) HasCheckpointCapacity() bool {
	return l.CountFreeWindowBytes() > 0 && l.MeasureDiskSpace().UnreservedBytes > 0
}

// SetWorkingSet records how much the log needs to retain, and the size of its checkpoint.
func (l *Log) SetWorkingSet(workingSetBytes, checkpointBytes int64) {
	l.size.WorkingSetBytes, l.size.CheckpointBytes = workingSetBytes, checkpointBytes
}

// IsDiskPressured reports whether the log approaches its quota.
func (l *Log) IsDiskPressured() bool { return l.MeasureDiskSpace().QuotaBytes <= l.RetainedBytes() }

// ReserveSpace reports whether entries of byteCount leave spareBytes free. Nothing is reserved, because they are appended at once.
func (l *Log) ReserveSpace(byteCount, spareBytes int64) bool {
	return byteCount+spareBytes <= l.MeasureDiskSpace().FreeBytes
}

// FitsOnlyInReserve reports whether entries of byteCount exceed the free space, but fit in the log's share of the store's reserve.
func (l *Log) FitsOnlyInReserve(byteCount int64) bool {
	disk := flowcontrol.MeasureDisk(l.env.Store)
	return byteCount > disk.CountFreeBytes() && byteCount <= disk.CountReleaseBytes()-l.UncommittedBytes()
}

// The remaining methods concern followers, of which the log has none.

// IsLagging returns false.
func (*Log) IsLagging() bool { return false }

// IsReservationPending returns false.
func (*Log) IsReservationPending() bool { return false }

// CountReservedBytes returns 0.
func (*Log) CountReservedBytes() int64 { return 0 }

// CountReservedStepBytes returns 0.
func (*Log) CountReservedStepBytes() int64 { return 0 }

// HasReplica returns false.
func (*Log) HasReplica(string, uint64) bool { return false }

// RefreshDiskUsage does nothing.
func (*Log) RefreshDiskUsage() {}

// AddLoad does nothing.
func (*Log) AddLoad(int64) {}

// DeferRepair does nothing.
func (*Log) DeferRepair(uint64) {}

// SetInputBacklog does nothing.
func (*Log) SetInputBacklog(int64) {}

// HasSaturatedLink returns false.
func (*Log) HasSaturatedLink() bool { return false }
