package retention

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

const (
	// A checkpoint is due after intervalFactor times its own size in inputs or log entries, and at least
	// minIntervalBytes. A larger factor saves radio bytes, and lengthens the transfer of inputs in a failover.
	intervalFactor   = 3
	minIntervalBytes = 128 << 10
	// On a saturated link, the interval is saturatedIntervalFactor times as long. The backlog that checkpoints would add
	// delays a failover more than the longer replay does.
	saturatedIntervalFactor = 3
	// What the link carries in minIntervalSendTime replaces minIntervalBytes if it is less.
	minIntervalSendTime = 125 * time.Millisecond
	// minEmptyIntervalBytes replaces minIntervalBytes for the disk space of empty records, which no quota counts.
	minEmptyIntervalBytes = 16 << 10
	// A checkpoint is also due when replay would take minReplayTime plus replayTimePerMiB of checkpoint size.
	minReplayTime    = 100 * time.Millisecond
	replayTimePerMiB = time.Second
	// retentionFactor is the multiple of the interval that an upstream log may retain for a task with few inputs.
	retentionFactor = 8
	// ChunkBytes is the size of a snapshot's entries. A step waits for at most this much on each link.
	ChunkBytes = 32 << 10
	// A snapshot that a standby waits for is spread over at least catchUpCommitCount commits. Small ones follow a failure
	// by the dozen, and would fill the links that its takeovers need.
	catchUpCommitCount = 8
	// maxOnDemandBytes is the largest checkpoint interval whose inputs are fetched only when the owner is suspected.
	// The spare half of a 20 Mbit/s link carries that much between the suspicion and the assignment.
	maxOnDemandBytes = 320 << 10
	// failoverRoundTrips is how long after a failover no checkpoint competes with the first outputs.
	failoverRoundTrips = 11
)

// GetIntervalBytes returns the size of the inputs or log entries after which a checkpoint of checkpointBytes is due.
func GetIntervalBytes(checkpointBytes int64) int64 {
	return max(minIntervalBytes, intervalFactor*checkpointBytes)
}

// getLinkIntervalBytes shortens the interval on a slow link, over which each repair and failover copies it.
func (c *Controller) getLinkIntervalBytes() int64 {
	linkBytes := int64(float64(c.Env.Network.MeasureUplink().BytesPerSecond) * minIntervalSendTime.Seconds())
	return max(min(minIntervalBytes, linkBytes), intervalFactor*c.checkpointBytes)
}

// extendInterval returns the interval that replaces usualBytes while a link of the log is saturated. A standby can still prefetch it.
func (c *Controller) extendInterval(usualBytes int64) int64 {
	if !c.Log.HasSaturatedLink() || c.Log.IsDiskPressured() {
		return usualBytes
	}
	return max(usualBytes, min(saturatedIntervalFactor*usualBytes, proxy.InboxBytes))
}

// checkpointer is the state with which a Controller decides when a task needs a checkpoint, and writes its snapshot in
// paced chunks between later steps.
type checkpointer struct {
	// requestedIndex, if not 0, is an index after which a checkpoint must start.
	requestedIndex uint64
	// checkpointBytes is the size of the last checkpoint.
	checkpointBytes  int64
	earliestTime     time.Duration
	uncommittedCount int
	// standby is the standby at the last decision about a checkpoint. isStandbyWaiting means that it needs the next complete checkpoint.
	standby          string
	isStandbyWaiting bool

	// These describe the checkpoint whose chunks are being appended.
	index  uint64
	inputs steplog.InputPositions
	unsent unsentSnapshot
	// A chunk may follow when the previous one, at lastChunkIndex, has committed, or when it is covered by
	// chunkCredit. Steps earn that credit, so a checkpoint ends before the next one is due at any message rate.
	lastChunkIndex uint64
	chunkCredit    int
}

// CanStartCheckpoint reports whether the log is open, and all earlier checkpoints have committed.
func (c *Controller) CanStartCheckpoint() bool { return c.uncommittedCount == 0 && c.Env.IsLogOpen }

// AdmitBytes reports whether a checkpoint that has remainingBytes to append may continue. They must fit completely,
// because a checkpoint frees space only when it is complete.
func (c *Controller) AdmitBytes(remainingBytes int64) bool {
	log := c.Log
	if !log.HasCheckpointCapacity() && log.CountFreeWindowBytes() <= 0 {
		return false
	}
	isReserved := log.ReserveSpace(remainingBytes, 0) || log.FitsOnlyInReserve(remainingBytes)
	if !isReserved {
		c.Env.ScheduleAdvanceWithin(taskenv.RetryInterval)
	}
	return isReserved
}

// HasUnsentChunks reports whether the log lacks a part of the last snapshot.
func (c *Controller) HasUnsentChunks() bool { return c.unsent.remainingBytes > 0 }

// HasReservation reports whether disk space is reserved for the unsent chunks.
func (c *Controller) HasReservation() bool {
	return c.HasUnsentChunks() && int64(c.unsent.remainingBytes) <= c.Log.CountReservedBytes()
}

// IsCheckpointDue reports whether a checkpoint would save more than it costs.
func (c *Controller) IsCheckpointDue(backlog replay.Backlog) bool {
	if c.Env.Clock.Now() < c.earliestTime || c.Appender.IsInputPrefixCostlier() && !c.IsBlocked() && !c.Log.IsDiskPressured() {
		return false
	}
	// The last space of a disk is for the checkpoints that free space in their own log, or a multiple of their size upstream.
	allowsTrim, interval := c.Outbox.NeedsCheckpointToTrim(), c.getLinkIntervalBytes()
	if !allowsTrim && backlog.InputBytes < interval && c.Log.MeasureDiskSpace().QuotaBytes <= 0 && !c.IsLogEmpty() {
		return false
	}
	logBytes, extendedInterval := c.Appender.BytesSinceCheckpoint(), c.extendInterval(interval)
	if c.checkNewStandby(backlog, logBytes) || logBytes >= extendedInterval || c.IsBlocked() && logBytes > 0 && allowsTrim {
		return true
	}
	if allowsTrim && c.Appender.CountEmptyRecordBytes() >= max(minEmptyIntervalBytes, intervalFactor*c.checkpointBytes) {
		return true
	}
	if backlog.StepCount == 0 {
		return false
	}
	demand := c.Inbox.GetReleaseDemand()
	return backlog.InputBytes >= extendedInterval || backlog.HandlerTime >= c.getMaxReplayTime() ||
		demand.IsBlocked ||
		demand.IsDiskFilling && allowsTrim && backlog.InputBytes >= interval*3/4 ||
		demand.RetainedBytes >= retentionFactor*extendedInterval
}

func (c *Controller) getMaxReplayTime() time.Duration {
	return minReplayTime + time.Duration(c.checkpointBytes)*(replayTimePerMiB>>20)
}

// checkNewStandby reports whether a new standby becomes hot sooner from a fresh snapshot than from the last checkpoint. A
// snapshot is sent twice, and at full speed takes about half as long as the replay that makes it due.
func (c *Controller) checkNewStandby(backlog replay.Backlog, logBytes int64) bool {
	if c.noteStandbyChange() {
		needsRepair := !c.Log.HasReplica(c.standby, c.Log.FirstIndex())
		c.isStandbyWaiting = needsRepair && logBytes+backlog.InputBytes >= c.checkpointBytes || 2*backlog.HandlerTime >= c.getMaxReplayTime()
	}
	return c.isStandbyWaiting
}

// noteStandbyChange reports whether the task has another standby than at the last call, which has to become hot.
func (c *Controller) noteStandbyChange() bool {
	previous := c.standby
	c.standby = c.getStandby()
	return c.standby != previous && c.standby != "" && NeedsHotStandby(c.checkpointBytes)
}

func (c *Controller) getStandby() string {
	if record, found := c.Env.Control.State().Task(c.Env.ID); found {
		return record.Standby
	}
	return ""
}

// StartCheckpoint adds the start of a checkpoint to content, and passes that and onApply to Appender.AppendBatch. If content
// has steps, it must take the whole snapshot.
func (c *Controller) StartCheckpoint(content *steplogpb.Record, onApply func(steplog.Record), taken Snapshot, revision uint64) steplog.Record {
	snapshotBytes := len(taken.firstChunk) + taken.rest.remainingBytes
	content.Checkpoint = &steplogpb.Checkpoint{
		HasSnapshot: taken.hasState, SnapshotBytes: uint64(snapshotBytes), Data: taken.firstChunk, Revision: revision,
	}
	c.stepBytes += c.Appender.CountEmptyRecordBytes()
	record := c.Appender.AppendBatch(content, onApply)

	c.Env.Logger.Debug("checkpoint started", "task", c.Env.ID, "index", record.Index)
	c.uncommittedCount++
	c.standby = c.getStandby()
	c.isStandbyWaiting = c.isStandbyWaiting || !NeedsHotStandby(c.checkpointBytes) && NeedsHotStandby(int64(snapshotBytes))
	c.index, c.inputs, c.unsent = record.Index, c.Appender.State().CopyInputs(), taken.rest
	c.lastChunkIndex, c.chunkCredit = record.LastIndex, 0
	c.checkpointBytes = record.CountCheckpointBytes() + int64(c.unsent.remainingBytes)
	c.finishIfComplete()
	return record
}

// computeAmortizedBytes returns the part of a checkpoint that steps of stepBytes cause.
func (c *Controller) computeAmortizedBytes(stepBytes int) int64 {
	return int64(stepBytes) * c.checkpointBytes / c.getLinkIntervalBytes()
}

// AddChunkCredit lets as many bytes of the snapshot follow steps of stepBytes.
func (c *Controller) AddChunkCredit(stepBytes int) {
	c.chunkCredit = min(c.chunkCredit+stepBytes, c.unsent.remainingBytes)
}

// AppendChunks continues the last checkpoint as far as its pace allows.
func (c *Controller) AppendChunks() {
	log := c.Log
	if c.HasUnsentChunks() && c.noteStandbyChange() {
		c.isStandbyWaiting = true
	}
	isUrgent := c.HasUnsentChunks() && (log.IsDiskPressured() || c.HasReservation()) // Steps wait for the space that the checkpoint frees.
	for c.HasUnsentChunks() && (isUrgent || c.isChunkDue()) && c.AdmitBytes(int64(c.unsent.remainingBytes)) {
		data, err := c.unsent.takeChunk(ChunkBytes)
		if err != nil {
			c.abandonCheckpoint(err)
			return
		}
		chunk := &steplogpb.SnapshotChunk{CheckpointIndex: c.index, Data: data}
		c.lastChunkIndex = c.Appender.Append(&steplogpb.Record{SnapshotChunk: chunk}).LastIndex
		c.chunkCredit = max(0, c.chunkCredit-len(data))
		c.finishIfComplete()
	}
	log.DeferRepair(c.findObsoleteIndex())
}

// findObsoleteIndex returns the index to which the log will be trimmed sooner than a repair could copy it, or 0.
func (c *Controller) findObsoleteIndex() uint64 {
	isInTransit := c.HasUnsentChunks() && c.Log.CommitIndex() < c.lastChunkIndex
	if !isInTransit || !c.isStandbyWaiting || c.Appender.State().KeyedStartIndex() != 0 {
		return 0
	}
	return min(c.index, c.Outbox.FindRetainIndex())
}

// abandonCheckpoint leaves it incomplete, as a failover does. The next instance starts from the previous one.
func (c *Controller) abandonCheckpoint(err error) {
	c.uncommittedCount--
	c.ReportCheckpointError(err)
}

func (c *Controller) isChunkDue() bool {
	log := c.Log
	if log.CommitIndex() >= c.lastChunkIndex || c.chunkCredit >= ChunkBytes {
		return true
	}
	// The rest of the send window is for steps.
	return c.isStandbyWaiting && log.UncommittedBytes() < c.checkpointBytes/catchUpCommitCount && log.CountFreeWindowBytes() >= 2*ChunkBytes
}

func (c *Controller) finishIfComplete() {
	if c.HasUnsentChunks() {
		return
	}
	c.isStandbyWaiting = false
	c.ReleaseAfterCommit(c.index, c.inputs)
	c.Appender.AfterCommit(func() { c.uncommittedCount-- })
}

// NeedsHotStandby reports whether a recovery from a snapshot of that size may outlast the detection of a failure. The
// checkpointer bounds both the inputs and the handler time of a replay in proportion to the size.
func NeedsHotStandby(snapshotBytes int64) bool {
	return GetIntervalBytes(snapshotBytes) > maxOnDemandBytes
}
