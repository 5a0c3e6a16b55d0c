package replog

import "furrow.example/furrow/internal/platform"

// The levels of a disk, in percent of its capacity. Each kind of write stops below the level of the kinds that can
// free its space.
const (
	// fillingPercent is where logs with a large share are asked to checkpoint.
	fillingPercent = 60
	// sharedPercent is the part of the disk of which one log can take most.
	sharedPercent = 75
	// repairPercent is where a node stops accepting copies of closed segments.
	repairPercent = 88
	// checkpointPercent is where owners stop appending anything. The rest is for the writes that are in flight.
	checkpointPercent = 95

	// maxDiskBytes keeps the arithmetic on reported sizes from overflowing.
	maxDiskBytes = 1 << 55
)

func computeFreeBytes(usage platform.DiskUsage, percent int64) int64 {
	return min(usage.CapacityBytes, maxDiskBytes)*percent/100 - usage.LiveBytes
}

// computeQuota returns how many bytes one log may retain on a disk before its appends block.
//
// The quota is proportional to the free space, so the largest logs block first, and always leave space for the
// others, without any node knowing all logs of the disk. The second term keeps a small quota beyond sharedPercent:
// the consumers of blocked logs must be able to append, or nothing would ever be trimmed.
func computeQuota(usage platform.DiskUsage) int64 {
	const factor = 4
	return max(computeFreeBytes(usage, sharedPercent)*factor, computeFreeBytes(usage, checkpointPercent)/factor)
}

// computeDiskWindow returns how many uncommitted bytes one log may have on a disk. Owners learn of each other's writes
// one round trip late, so the windows of all logs together must fit in the free space.
func computeDiskWindow(usage platform.DiskUsage) int64 {
	const concurrentWindowCount = 128
	return max(computeFreeBytes(usage, checkpointPercent)/concurrentWindowCount, 0)
}

// isPressured reports whether a log that retains retainedBytes should free space before it blocks.
func isPressured(usage platform.DiskUsage, retainedBytes int64) bool {
	const largeShareDivisor = 32
	isLargeShare := retainedBytes >= usage.LiveBytes/largeShareDivisor
	return retainedBytes > 0 && (2*retainedBytes >= computeQuota(usage) || isLargeShare && computeFillLevel(usage) > 0)
}

// hasRoom reports whether a disk could take a copy of a log that retains retainedBytes, and let it double.
func hasRoom(usage platform.DiskUsage, retainedBytes int64) bool {
	usage.LiveBytes += retainedBytes
	return 2*retainedBytes < computeQuota(usage) && computeFreeBytes(usage, repairPercent) > 0
}

// admitsBytes is the limit that a replica enforces whatever owners believe about its disk.
func admitsBytes(usage platform.DiskUsage, class platform.Class, byteCount int) bool {
	if class == platform.ClassBulk {
		return int64(byteCount) <= computeFreeBytes(usage, repairPercent)
	}
	return int64(byteCount) <= computeFreeBytes(usage, 100)
}

// computeFillLevel returns the used percentage of a filling disk, and 0 for any other.
func computeFillLevel(usage platform.DiskUsage) int64 {
	if computeFreeBytes(usage, fillingPercent) > 0 {
		return 0
	}
	return max(fillingPercent, 100*usage.LiveBytes/max(usage.CapacityBytes, 1))
}
