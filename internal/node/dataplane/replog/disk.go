package replog

import (
	"math"
	"time"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/platform"
)

const (
	// minWorkingSetBytes lets a log continue while it retains one entry of the largest size.
	minWorkingSetBytes = MaxEntryBytes + maxBatchBytes
	// diskPollInterval is how often a log that waits for disk space asks for the usage of its disks.
	diskPollInterval = 500 * time.Millisecond
)

// diskAdmission applies the rules of flowcontrol.Disk to the three disks of a log.
type diskAdmission struct {
	session *session
	content *content
	local   *localDisk
	// listFollowers returns the followers that receive new entries, which can include former ones.
	listFollowers func() []*follower

	workingSetBytes, checkpointBytes int64
	reservation                      reservation
	// hasNewAnswer is set until the observer has been told that a reservation was granted or has ended.
	hasNewAnswer bool
}

// DiskSpace summarizes the disks of a log. Each size is the least of the three.
type DiskSpace struct {
	// QuotaBytes is how many bytes of steps the log may add. QuotaNode is the node whose disk limits that.
	QuotaBytes int64
	QuotaNode  string
	// UnreservedBytes is how much more the log may append without a reservation.
	UnreservedBytes int64
	// Node has the disk with the fewest FreeBytes, which is what a reservation can take.
	Node                     string
	FreeBytes, CapacityBytes int64
	// AvailableBytes is the free space beyond the headroom of working sets.
	AvailableBytes int64
	// releaseBytes is how much more the log may append of entries that free space.
	releaseBytes int64
}

// MeasureDiskSpace returns what the log's disks can take, according to their last reports.
func (l *Log) MeasureDiskSpace() DiskSpace { return l.disks.measureSpace() }

// FitsOnlyInReserve reports whether entries of byteCount exceed the free space, but fit in the log's share of the stores'
// reserves. Only entries that free space may use it.
func (l *Log) FitsOnlyInReserve(byteCount int64) bool {
	space := l.disks.measureSpace()
	return addFraming(byteCount) > space.FreeBytes && byteCount <= space.releaseBytes
}

// SetWorkingSet records how much the log retains while its consumers keep up, and the size of its checkpoint. On a
// filling disk, working sets precede all backlogs.
func (l *Log) SetWorkingSet(workingSetBytes, checkpointBytes int64) {
	const releaseSeconds = 8 // The time that a release may take on full links.
	l.disks.workingSetBytes, l.disks.checkpointBytes = workingSetBytes+releaseSeconds*l.getLoad()<<10, checkpointBytes
}

// IsDiskPressured reports whether this log approaches its quota, and should be trimmed soon.
func (l *Log) IsDiskPressured() bool { return l.disks.measureSpace().QuotaBytes <= l.RetainedBytes() }

// RefreshDiskUsage keeps the usage of the followers' disks current while the caller waits for space on them.
func (l *Log) RefreshDiskUsage() {
	l.alarm.FireWithin(diskPollInterval)
	for _, f := range l.listWrittenFollowers() {
		if observed := l.peers.get(f.member.Name); l.env.Clock.Now()-max(observed.usageTime, observed.probeTime) >= diskPollInterval/2 {
			l.peers.sendProbe(f.member.Name)
		}
	}
	l.service.reviewAlarm.FireWithin(computeRetryDelay(l.env, 1))
}

func (d *diskAdmission) getLogSize() flowcontrol.LogSize {
	return flowcontrol.LogSize{
		RetainedBytes:   d.content.local.ByteCount(),
		WorkingSetBytes: max(d.workingSetBytes, minWorkingSetBytes),
		CheckpointBytes: d.checkpointBytes,
		Priority:        d.session.priority,
	}
}

func (d *diskAdmission) measureSpace() DiskSpace {
	space := DiskSpace{QuotaBytes: math.MaxInt64, UnreservedBytes: math.MaxInt64, FreeBytes: math.MaxInt64}
	space.AvailableBytes, space.releaseBytes = math.MaxInt64, math.MaxInt64
	size := d.getLogSize()
	addDisk := func(name string, disk flowcontrol.Disk) {
		if quotaBytes := disk.CountQuotaBytes(size); quotaBytes < space.QuotaBytes {
			space.QuotaBytes, space.QuotaNode = quotaBytes, name
		}
		if freeBytes := disk.CountFreeBytes(); freeBytes < space.FreeBytes {
			space.Node, space.FreeBytes, space.CapacityBytes = name, freeBytes, disk.CapacityBytes
		}
		space.UnreservedBytes = min(space.UnreservedBytes, disk.CountUnreservedBytes()-d.content.uncommittedBytes)
		space.AvailableBytes = min(space.AvailableBytes, disk.CountAvailableBytes(flowcontrol.PurposeWorkingSet))
		space.releaseBytes = min(space.releaseBytes, disk.CountReleaseBytes()-d.content.uncommittedBytes)
	}
	addDisk(d.session.env.Self.Name, d.local.measure())
	for _, f := range d.listFollowers() {
		addDisk(f.member.Name, d.session.peers.get(f.member.Name).usage.WithBytes(d.content.uncommittedBytes))
	}
	return space
}

// admitsSteps reports whether a step of unknown but small size may be appended.
func (d *diskAdmission) admitsSteps() bool {
	space := d.measureSpace()
	return space.QuotaBytes > 0 && space.UnreservedBytes > 0
}

// admitsBytes is the limit that a replica of storedBytes enforces, whatever its owner believes about the disk.
// missingBytes is the rest of its repair, or 0 if that is unknown.
func admitsBytes(disk flowcontrol.Disk, class platform.Class, storedBytes int64, byteCount int, missingBytes int64) bool {
	if class == platform.ClassBulk {
		return disk.AdmitsRepair(storedBytes, int64(byteCount), missingBytes)
	}
	return int64(byteCount) <= disk.CountWritableBytes()
}

// estimateRepairBytes returns the size of the closed entries that held lacks, at the mean size of the local entries.
func (c *content) estimateRepairBytes(held manifest.Extents) int64 {
	var localCount, missingCount uint64
	for _, extent := range c.localExtents() {
		localCount += extent.Last - extent.First + 1
	}
	openIndex := c.layout.LastSegment().FirstIndex
	for index := c.layout.FindMissing(held, c.findRepairStart()); index < openIndex; {
		endIndex := min(c.layout.FindHeld(held, index), openIndex)
		missingCount += endIndex - index
		index = c.layout.FindMissing(held, endIndex)
	}
	return c.local.ByteCount() / int64(max(1, localCount)) * int64(missingCount)
}

// admitsWrite is admitsBytes for the disk of f. The rest of a repair is at most the size that fitsCopy requires, or else
// a follower could be chosen and replaced in turn.
func (d *diskAdmission) admitsWrite(f *follower, class platform.Class, byteCount int) bool {
	localBytes := d.content.local.ByteCount()
	storedBytes, missingBytes := min(f.storedBytes, localBytes), int64(0)
	if class == platform.ClassBulk {
		missingBytes = min(d.content.estimateRepairBytes(f.held), localBytes-storedBytes)
	}
	return admitsBytes(d.session.peers.get(f.member.Name).usage, class, storedBytes, byteCount, missingBytes)
}

// isFull reports whether another follower would help the log, or the disk of f.
func (d *diskAdmission) isFull(f *follower) bool {
	// A log whose own disk is filling too would only move between disks that all fill alike.
	isBottleneck := d.session.peers.get(f.member.Name).usage.CountQuotaBytes(d.getLogSize()) <= 0 && !d.local.measure().IsFilling()
	return isBottleneck || d.mustLeaveDisk(f)
}

// mustLeaveDisk reports whether a commit, a checkpoint or a repair waits until f is replaced.
func (d *diskAdmission) mustLeaveDisk(f *follower) bool {
	return f.isWaitingForDisk || d.refusesRepair(f) || d.session.env.Clock.Now() < f.evictionDeadline ||
		d.session.peers.get(f.member.Name).usage.CountAvailableBytes(flowcontrol.PurposeWorkingSet) <= 0
}

func (d *diskAdmission) refusesRepair(f *follower) bool {
	return f.isRepairWaitingForDisk && d.content.lacksClosedEntries(f)
}

// fitsCopy reports whether disk could take a copy of the log with the priority of purpose.
func (d *diskAdmission) fitsCopy(disk flowcontrol.Disk, purpose flowcontrol.Purpose) bool {
	return d.content.local.ByteCount() < disk.CountGrowthBytes(purpose, 0)
}

// handleEviction starts to replace a follower that needs the space for a log that it owns.
func (l *Log) handleEviction(name string) {
	if f := l.findFollower(name); f != nil {
		f.evictionDeadline = l.env.Clock.Now() + reviewRetryDelay
		l.selector.requestReview()
	}
}
