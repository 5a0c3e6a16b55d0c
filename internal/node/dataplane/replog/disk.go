package replog

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// The levels of a disk, in percent of its capacity. Each kind of write stops below the level of the kinds that can
// free its space.
const (
	// plannedCopyPercent is the level up to which a planned change of followers may fill a disk. Its distance from
	// sharedPercent keeps logs from moving back and forth when all disks fill.
	plannedCopyPercent = 50
	// fillingPercent is where logs with a large share are asked to checkpoint.
	fillingPercent = 60
	// sharedPercent is the part of the disk of which one log can take most.
	sharedPercent = 70
	// quotaPercent is where even an empty log is beyond its quota.
	quotaPercent = 82
	// repairPercent is where a node stops accepting copies of closed segments.
	repairPercent = 82
	// reservePercent is where the reserve of consuming tasks ends.
	reservePercent = 85
	// The checkpoints of each log stop at a level of its own in this range, unless they are known to fit.
	minCheckpointPercent = 88
	maxCheckpointPercent = 98
	// cursorReserveBytes is the end of a disk that writes of a known size leave to cursors and manifests.
	cursorReserveBytes = 16 << 10

	// quotaFactor is the multiple of the free space that one log may retain.
	quotaFactor = 4
	// maxDiskBytes keeps the arithmetic on reported sizes from overflowing.
	maxDiskBytes = 1 << 55
)

func computeFreeBytes(usage platform.DiskUsage, percent int64) int64 {
	return min(usage.CapacityBytes, maxDiskBytes)*percent/100 - usage.LiveBytes
}

// computeQuota returns how many bytes one log may retain before a disk is too full for it.
//
// The quota is proportional to the free space, so the largest logs block first, and always leave space for the
// others, without any node knowing all logs of the disk. The second term keeps small logs moving when a repair has
// taken the disk beyond sharedPercent.
func computeQuota(usage platform.DiskUsage) int64 {
	return max(computeFreeBytes(usage, sharedPercent)*quotaFactor, computeFreeBytes(usage, quotaPercent)/quotaFactor)
}

// computeAppendQuota returns where the appends of a log with the given working set block. A backlog beyond that set stops
// earlier, and leaves the space to the working sets: without it, large checkpoints follow each other and fill the link.
// rateBytes has a share of its own, so that a busy log blocks later than the quiet ones with the same working set.
func computeAppendQuota(usage platform.DiskUsage, workingSetBytes, rateBytes int64) int64 {
	const maxHeadroomBytes = 6 << 20
	// A disk of up to twice that size cannot spare any.
	headroomBytes := min(max(usage.CapacityBytes/2-maxHeadroomBytes, 0), maxHeadroomBytes)
	backlogBytes := (computeFreeBytes(usage, sharedPercent) - headroomBytes) * quotaFactor
	shareBytes := computeFreeBytes(usage, quotaPercent) / quotaFactor
	return max(backlogBytes, min(workingSetBytes, shareBytes)+min(rateBytes, shareBytes))
}

// computeReserve returns how many bytes a consuming task's log may retain on a disk besides its checkpoint. Like the
// quota it is proportional to the free space, so that all reserves together leave the space for checkpoints.
func computeReserve(usage platform.DiskUsage) int64 {
	const divisor = 6
	return computeFreeBytes(usage, reservePercent) / divisor
}

// computeCheckpointPercent returns the level at which the checkpoints of task stop. A checkpoint frees space only when
// it is complete. At one common level, concurrent checkpoints could all stop halfway; with different levels, some wait
// while the others complete.
func computeCheckpointPercent(task ident.TaskID) int64 {
	const levelCount = maxCheckpointPercent - minCheckpointPercent + 1
	return minCheckpointPercent + int64((uint64(task.Pipeline())+uint64(task.StageIndex()+task.Partition()))%levelCount)
}

// computeDiskWindow returns how many uncommitted bytes one log may have on a disk. Owners learn of each other's writes
// one round trip late, so the windows of all logs together must fit in the free space.
func computeDiskWindow(usage platform.DiskUsage) int64 {
	const concurrentWindowCount = 128
	return max(computeFreeBytes(usage, maxCheckpointPercent)/concurrentWindowCount, 0)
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
