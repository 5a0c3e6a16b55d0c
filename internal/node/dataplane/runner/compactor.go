package runner

import (
	"cmp"

	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// compactor lets a log with keyed state be trimmed: it scans the oldest records, and appends their live values again.
// It copies one byte for every intervalFactor bytes of steps. So its cost does not depend on the size of the state, and
// the log settles at no more than 1+intervalFactor times that size. It copies faster if the state has shrunk, or if a disk is filling.
type compactor struct {
	task *ownedTask
	// checkpointIndex is the last committed checkpoint.
	checkpointIndex uint64
	// The scan is at nextIndex, and ends at targetIndex: the last committed checkpoint that followed a step.
	nextIndex, targetIndex uint64
	// stepBytes is the size of the steps since the last checkpoint, which turns them into creditBytes.
	stepBytes, creditBytes int64
	isReading              bool
	// targetBatchIndex is the throttle's lastBatchIndex when an urgent scan was last extended. Each extension needs a new step.
	targetBatchIndex uint64
	// maxLiveBytes bounds the state while a disk is nearly full.
	maxLiveBytes int64
	// refusedBytes is the size of the next copy, if that was not admitted.
	refusedBytes int64
}

// followCheckpoint follows the last record of the checkpoint at index, or the adoption of a log that has it.
func (c *compactor) followCheckpoint(index uint64) {
	stepBytes, startIndex := c.stepBytes, c.task.writer.State().KeyedStartIndex()
	c.stepBytes = 0
	c.task.writer.AfterCommit(func() {
		if stepBytes > 0 || c.targetIndex == 0 {
			c.targetIndex = index
		}
		if startIndex != 0 {
			c.creditBytes += stepBytes / intervalFactor
		}
		c.checkpointIndex = index
		c.allowTrim(startIndex)
	})
}

// allowTrim follows the commit of a record after which the KeyedStartIndex was startIndex.
func (c *compactor) allowTrim(startIndex uint64) {
	c.task.outbox.SetCheckpointIndex(min(c.checkpointIndex, cmp.Or(startIndex, c.checkpointIndex)))
}

// isActive reports whether compaction limits the trim of the log.
func (c *compactor) isActive() bool {
	return c.task.writer.State().KeyedStartIndex() != 0 && !c.task.router.isForwarding()
}

// countSpareBytes returns the free space that a step must leave, so that compaction can follow it. A state that grows
// must also leave the headroom of working sets.
func (c *compactor) countSpareBytes() int64 {
	if !c.isActive() || c.task.throttle.timerPriority.isActive {
		return 0
	}
	keyed, space := c.task.keyed, c.task.throttle.admittedSpace
	if space.AvailableBytes > 0 || c.maxLiveBytes == 0 {
		c.maxLiveBytes = keyed.CountLiveBytes() + keyedstate.RecordBytes
	}
	if c.hasStateGrown() {
		return max(keyed.CountMaxRecordBytes(), space.FreeBytes-space.AvailableBytes)
	}
	return keyed.CountMaxRecordBytes()
}

// hasStateGrown reports whether the state has grown since a disk became nearly full. It is false for a timer with priority.
func (c *compactor) hasStateGrown() bool {
	return c.isActive() && !c.task.throttle.timerPriority.isActive && c.task.keyed.CountLiveBytes() > c.maxLiveBytes
}

// findUrgentTarget returns the targetIndex of an urgent scan, which includes earlier copies that steps have made obsolete.
func (c *compactor) findUrgentTarget() uint64 {
	if c.task.throttle.lastBatchIndex > c.targetBatchIndex {
		return c.checkpointIndex
	}
	return c.targetIndex
}

// hasGarbage reports whether the log retains more than maxBytes besides its state, and a scan could continue.
func (c *compactor) hasGarbage(maxBytes int64) bool {
	task := c.task
	return c.isActive() && c.nextIndex < c.findUrgentTarget() &&
		task.log.RetainedBytes()-task.keyed.CountStoredBytes()-task.checkpointer.checkpointBytes > maxBytes+maxEmptyLogBytes
}

// hasExcessGarbage is hasGarbage for the limit on a filling disk.
func (c *compactor) hasExcessGarbage() bool {
	const freeDiskDivisor = 4
	return c.hasGarbage(min(c.task.keyed.CountLiveBytes(), c.task.log.MeasureDiskSpace().FreeBytes/freeDiskDivisor))
}

// isLogCompact reports whether neither a consumer nor garbage retains much of a keyed log before its last checkpoint.
// Garbage behind a value that is too large to be copied does not count, because only a step can delete that value.
func (c *compactor) isLogCompact() bool {
	isStalled := c.refusedBytes > 0 && c.refusedBytes > c.task.log.MeasureDiskSpace().FreeBytes+c.task.log.CountReservedBytes()
	return !c.isActive() || c.task.outbox.FindRetainIndex() >= c.checkpointIndex && (isStalled || !c.hasExcessGarbage())
}

// isUrgent reports whether the scan must continue without credit.
func (c *compactor) isUrgent() bool {
	task, throttle := c.task, c.task.throttle
	isNeeded := c.hasGarbage(getIntervalBytes(task.keyed.CountStoredBytes())+getIntervalBytes(task.checkpointer.checkpointBytes)) ||
		(throttle.isBlocked || task.log.IsDiskPressured()) && c.hasExcessGarbage() ||
		throttle.isBlocked && throttle.isLogEmpty() && c.hasGarbage(0)
	return isNeeded && task.outbox.IsTrimmedToCheckpoint() && c.nextIndex < task.outbox.FindRetainIndex()
}

func (c *compactor) advanceCompaction() {
	task := c.task
	startIndex := task.writer.State().KeyedStartIndex()
	c.nextIndex = max(c.nextIndex, startIndex)
	if startIndex == 0 || c.isReading || (c.nextIndex >= c.targetIndex || c.creditBytes < 0) && !c.isUrgent() {
		return
	}
	if c.nextIndex >= c.targetIndex {
		c.targetIndex, c.targetBatchIndex = c.findUrgentTarget(), task.throttle.lastBatchIndex
	}
	c.isReading = true
	// One read must be able to keep up with one batch of steps.
	maxBytes := int(min(max(keyedstate.RecordBytes, c.creditBytes), 2*maxBatchBytes))
	keyedstate.ReadRecords(task.keyed, c.nextIndex, maxBytes, func(records []steplog.Record, err error) {
		if err != nil {
			task.reportDataLoss(err)
			return
		}
		c.isReading = false
		c.copyLiveValues(records)
	})
}

func (c *compactor) copyLiveValues(records []steplog.Record) {
	task := c.task
	live, nextIndex := task.keyed.ListLiveWrites(records), records[len(records)-1].LastIndex+1
	if task.keyed.IsDamaged() {
		return
	}
	content := &steplogpb.Record{KeyedStartIndex: nextIndex}
	if !task.checkpointer.admitBytes(int64(content.SizeVT()) + measureKeyedWrites(live)) {
		c.refusedBytes = measureKeyedWrites(live)
		if task.throttle.isBlocked { // A smaller copy may fit.
			c.creditBytes = min(c.creditBytes, keyedstate.RecordBytes)
		}
		return
	}
	c.refusedBytes = 0
	task.keyed.appendRecord(content, live)
	task.log.AddLoad(measureKeyedWrites(live))
	task.writer.AfterCommit(func() { c.allowTrim(nextIndex) })
	c.nextIndex, c.creditBytes = nextIndex, max(0, c.creditBytes)-measureKeyedWrites(live)
	if nextIndex >= c.targetIndex {
		c.creditBytes = min(c.creditBytes, 0)
	}
	task.scheduleAdvance()
}
