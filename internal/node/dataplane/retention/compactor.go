package retention

import (
	"cmp"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// compactor is the state with which a Controller lets a log with keyed state be trimmed: it scans the oldest records, and appends
// their live values again. It copies one byte for every intervalFactor bytes of steps. So its cost does not depend on the size of the state,
// and the log settles at no more than 1+intervalFactor times that size. It copies faster if the state has shrunk, or if a disk is filling.
type compactor struct {
	// checkpointIndex is the last committed checkpoint.
	checkpointIndex uint64
	// The scan is at nextIndex, and ends at targetIndex: the last committed checkpoint that followed a step.
	nextIndex, targetIndex uint64
	// stepBytes is the size of the steps since the last checkpoint, which turns them into creditBytes.
	stepBytes, creditBytes int64
	isReading              bool
	// targetBatchIndex is lastBatchIndex when an urgent scan was last extended. Each extension needs a new step.
	targetBatchIndex uint64
	// lastBatchIndex is the end of the last batch of steps in the log.
	lastBatchIndex uint64
	// refusedBytes is the size of the next copy, if that was not admitted.
	refusedBytes int64
}

// followCheckpoint follows the last record of the checkpoint at index, or the adoption of a log that has it.
func (c *Controller) followCheckpoint(index uint64) {
	stepBytes, startIndex := c.stepBytes, c.Appender.State().KeyedStartIndex()
	c.stepBytes = 0
	c.Appender.AfterCommit(func() {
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
func (c *Controller) allowTrim(startIndex uint64) {
	c.Outbox.SetCheckpointIndex(min(c.checkpointIndex, cmp.Or(startIndex, c.checkpointIndex)))
}

// IsCompacting reports whether compaction limits the trim of the log.
func (c *Controller) IsCompacting() bool {
	return c.Appender.State().KeyedStartIndex() != 0 && !c.Env.IsForwarding()
}

// findUrgentTarget returns the targetIndex of an urgent scan, which includes earlier copies that steps have made obsolete.
func (c *Controller) findUrgentTarget() uint64 {
	if c.lastBatchIndex > c.targetBatchIndex {
		return c.checkpointIndex
	}
	return c.targetIndex
}

// hasGarbage reports whether the log retains more than maxBytes besides its state, and a scan could continue.
func (c *Controller) hasGarbage(maxBytes int64) bool {
	return c.IsCompacting() && c.nextIndex < c.findUrgentTarget() &&
		c.Log.RetainedBytes()-c.Keyed.CountStoredBytes()-c.checkpointBytes > maxBytes+maxEmptyLogBytes
}

// hasExcessGarbage is hasGarbage for the limit on a filling disk.
func (c *Controller) hasExcessGarbage() bool {
	const freeDiskDivisor = 4
	return c.hasGarbage(min(c.Keyed.CountLiveBytes(), c.Log.MeasureDiskSpace().FreeBytes/freeDiskDivisor))
}

// IsLogCompact reports whether neither a consumer nor garbage retains much of a keyed log before its last checkpoint.
// Garbage behind a value that is too large to be copied does not count, because only a step can delete that value.
func (c *Controller) IsLogCompact() bool {
	isStalled := c.refusedBytes > 0 && c.refusedBytes > c.Log.MeasureDiskSpace().FreeBytes+c.Log.CountReservedBytes()
	return !c.IsCompacting() || c.Outbox.FindRetainIndex() >= c.checkpointIndex && (isStalled || !c.hasExcessGarbage())
}

// isUrgent reports whether the scan must continue without credit.
func (c *Controller) isUrgent() bool {
	isNeeded := c.hasGarbage(GetIntervalBytes(c.Keyed.CountStoredBytes())+GetIntervalBytes(c.checkpointBytes)) ||
		(c.IsBlocked() || c.Log.IsDiskPressured()) && c.hasExcessGarbage() ||
		c.IsBlocked() && c.IsLogEmpty() && c.hasGarbage(0)
	return isNeeded && c.Outbox.IsTrimmedToCheckpoint() && c.nextIndex < c.Outbox.FindRetainIndex()
}

// AdvanceCompaction continues the scan, if it has credit or is urgent.
func (c *Controller) AdvanceCompaction() {
	startIndex := c.Appender.State().KeyedStartIndex()
	c.nextIndex = max(c.nextIndex, startIndex)
	if startIndex == 0 || c.isReading || (c.nextIndex >= c.targetIndex || c.creditBytes < 0) && !c.isUrgent() {
		return
	}
	if c.nextIndex >= c.targetIndex {
		c.targetIndex, c.targetBatchIndex = c.findUrgentTarget(), c.lastBatchIndex
	}
	c.isReading = true
	// One read must be able to keep up with one batch of steps.
	maxBytes := int(min(max(keyedstate.RecordBytes, c.creditBytes), 2*executor.MaxBatchBytes))
	keyedstate.ReadRecords(c.Keyed, c.nextIndex, maxBytes, func(records []steplog.Record, err error) {
		if err != nil {
			c.ReportDataLoss(err)
			return
		}
		c.isReading = false
		c.copyLiveValues(records)
	})
}

func (c *Controller) copyLiveValues(records []steplog.Record) {
	live, nextIndex := c.Keyed.ListLiveWrites(records), records[len(records)-1].LastIndex+1
	if c.Keyed.IsDamaged() {
		return
	}
	content := &steplogpb.Record{KeyedStartIndex: nextIndex}
	if !c.AdmitBytes(int64(content.SizeVT()) + keyedstate.MeasureWrites(live)) {
		c.refusedBytes = keyedstate.MeasureWrites(live)
		if c.IsBlocked() { // A smaller copy may fit.
			c.creditBytes = min(c.creditBytes, keyedstate.RecordBytes)
		}
		return
	}
	c.refusedBytes = 0
	c.Keyed.AppendRecord(content, live)
	c.Log.AddLoad(keyedstate.MeasureWrites(live))
	c.Appender.AfterCommit(func() { c.allowTrim(nextIndex) })
	c.nextIndex, c.creditBytes = nextIndex, max(0, c.creditBytes)-keyedstate.MeasureWrites(live)
	if nextIndex >= c.targetIndex {
		c.creditBytes = min(c.creditBytes, 0)
	}
	c.Env.ScheduleAdvance()
}
