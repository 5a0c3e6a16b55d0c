package runner

import (
	"cmp"

	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// compactor lets a log with keyed state be trimmed: it scans the oldest records, and appends their live values again.
// It copies one byte for every intervalFactor bytes of steps. So its cost does not depend on the size of the state, and
// the log settles at no more than 1+intervalFactor times that size.
type compactor struct {
	task *ownedTask
	// checkpointIndex is the last committed checkpoint.
	checkpointIndex uint64
	// The scan is at nextIndex, and ends at targetIndex: the last committed checkpoint that followed a step.
	nextIndex, targetIndex uint64
	// stepBytes is the size of the steps since the last checkpoint, which turns them into creditBytes.
	stepBytes, creditBytes int64
	isReading              bool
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

// isUrgent reports whether the task waits for disk space, of which compaction would free more than it writes.
func (c *compactor) isUrgent() bool {
	task := c.task
	return task.throttle.isBlocked && task.outbox.IsTrimmedToCheckpoint() && task.log.RetainedBytes() > 2*task.keyed.CountLiveBytes()
}

func (c *compactor) advanceCompaction() {
	task := c.task
	startIndex := task.writer.State().KeyedStartIndex()
	c.nextIndex = max(c.nextIndex, startIndex)
	if startIndex == 0 || c.isReading || c.nextIndex >= c.targetIndex || c.creditBytes < 0 && !c.isUrgent() {
		return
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
		if task.throttle.isBlocked { // A smaller copy may fit.
			c.creditBytes = min(c.creditBytes, keyedstate.RecordBytes)
		}
		return
	}
	task.keyed.appendRecord(content, live)
	task.log.AddLoad(measureKeyedWrites(live))
	task.writer.AfterCommit(func() { c.allowTrim(nextIndex) })
	c.nextIndex, c.creditBytes = nextIndex, c.creditBytes-measureKeyedWrites(live)
	if nextIndex >= c.targetIndex {
		c.creditBytes = min(c.creditBytes, 0)
	}
	task.scheduleAdvance()
}
