package replog

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
	"furrow.example/furrow/internal/platform"
)

const (
	minWindowBytes = 256 << 10
	maxWindowBytes = 4 << 20
	// The logs of a node share its link. When together they have nodeWindowBytes uncommitted, guaranteedWindowBytes takes
	// the place of minWindowBytes, so that a backlog of many logs queues for less than the follower timeout.
	nodeWindowBytes       = 512 << 10
	guaranteedWindowBytes = 32 << 10
	// A weighted window holds weightedWindowTime of the log's usual rate, and at most maxDiskWindowCount disk windows.
	weightedWindowTime = 750 * time.Millisecond
	maxDiskWindowCount = 4
	// minWorkingSetBytes lets a log continue while it retains one entry of the largest size.
	minWorkingSetBytes = MaxEntryBytes + guaranteedWindowBytes
	// quotaRateSeconds is how much of its usual rate a log may retain beyond its working set, while releases are in flight.
	quotaRateSeconds = 8
	// windowInterval is the queueing delay that a log may cause beyond that of minWindowBytes.
	windowInterval = 100 * time.Millisecond
	// diskPollInterval is how often a blocked log asks for the usage of the disk that blocks it.
	diskPollInterval = 500 * time.Millisecond
)

// capacityState is the send window of a log and what its user last saw of its limits.
type capacityState struct {
	window                                      sendWindow
	isBlocked, isCheckpointBlocked, isPressured bool
	workingSetBytes                             int64
	backlog                                     backlogDetector
}

// sendWindow bounds the uncommitted bytes of a log by what it commits in one windowInterval. A fast link then stays
// busy, and on a slow one neither the queue nor the tail that a failover must copy grows long.
type sendWindow struct {
	// committedBytes spans several intervals. On a full link, a whole window commits at once, which must not count as the
	// rate of one windowInterval.
	committedBytes decay.Sum
}

func (w *sendWindow) recordCommit(byteCount int64, now time.Duration) {
	w.committedBytes.Add(byteCount, now)
}

func (w *sendWindow) limitBytes() int64 { return minWindowBytes + w.getCommitRateBytes() }

// getCommitRateBytes returns what the commit rate adds to the base of the window, which is at most minWindowBytes.
func (w *sendWindow) getCommitRateBytes() int64 {
	return min(w.committedBytes.Value()/int64(decay.TimeConstant/windowInterval), maxWindowBytes-minWindowBytes)
}

// HasCapacity reports whether the uncommitted bytes are within the send window, and the log is within its quota on all
// three disks. After it has returned false, Observer.OnWritable announces the change.
func (l *Log) HasCapacity() bool {
	hasCapacity := l.isWithinWindow() && l.IsWithinQuota()
	l.noteBlocked(&l.capacity.isBlocked, hasCapacity)
	return hasCapacity
}

// HasCheckpointCapacity is HasCapacity for entries that lead to a trim, such as checkpoints and cursors. They are
// exempt from the quota.
func (l *Log) HasCheckpointCapacity() bool {
	hasCapacity := l.isWithinWindow() && l.findDisk(l.isAlmostFull) == ""
	l.noteBlocked(&l.capacity.isCheckpointBlocked, hasCapacity)
	return hasCapacity
}

// CountFreeWindowBytes returns the unused part of the send window, or of the smallest disk window if that is less.
func (l *Log) CountFreeWindowBytes() int64 {
	weightedBytes, otherBytes := l.computeWeightedWindow(), l.service.uncommittedBytes-l.uncommittedBytes
	baseBytes := weightedBytes
	if weight := l.getBacklogWeight(); weight > 0 {
		weightedBytes = l.computeBacklogWindow(weight)
		baseBytes = weightedBytes
	} else if !l.IsDiskPressured() {
		baseBytes = min(max(nodeWindowBytes-otherBytes, guaranteedWindowBytes, weightedBytes), minWindowBytes)
	}
	limitBytes := baseBytes + l.capacity.window.getCommitRateBytes()
	for _, usage := range l.iterateDisks {
		diskBytes := computeDiskWindow(usage)
		limitBytes = min(limitBytes, max(1, diskBytes, min(weightedBytes, maxDiskWindowCount*diskBytes)))
	}
	return limitBytes - l.uncommittedBytes
}

// computeWeightedWindow returns a window in proportion to the log's usual rate.
func (l *Log) computeWeightedWindow() int64 {
	bytesPerSecond := l.getLoad() << 10
	return min(max(bytesPerSecond*weightedWindowTime.Milliseconds()/1000, guaranteedWindowBytes/2), minWindowBytes)
}

// IsWithinQuota is the part of HasCapacity that concerns disk space.
func (l *Log) IsWithinQuota() bool { return l.findDisk(l.exceedsQuota) == "" }

// IsWithinReserve reports whether all three disks allow a task whose progress frees other logs to retain byteCount
// besides its checkpoint, even beyond the quota.
func (l *Log) IsWithinReserve(byteCount int64) bool {
	return l.findDisk(func(usage platform.DiskUsage) bool { return byteCount >= computeReserve(usage) }) == ""
}

// DiskSpace describes the disk of one replica.
type DiskSpace struct {
	Node string
	// FreeBytes is how much the disk can still take, regardless of quota and levels.
	FreeBytes, CapacityBytes int64
}

// FindLeastSpace returns the replica's disk with the fewest free bytes.
func (l *Log) FindLeastSpace() (least DiskSpace) {
	for name, usage := range l.iterateDisks {
		if freeBytes := max(0, computeFreeBytes(usage, 100)-cursorReserveBytes); least.Node == "" || freeBytes < least.FreeBytes {
			least = DiskSpace{Node: name, FreeBytes: freeBytes, CapacityBytes: usage.CapacityBytes}
		}
	}
	return least
}

// RefreshDiskUsage asks the followers for their disk usage, unless it is recent. The observer is not told of the answers.
func (l *Log) RefreshDiskUsage() {
	for _, f := range l.followers {
		l.pollDisk(f.member.Name)
	}
}

// IsDiskPressured reports whether this log holds a large share of a filling disk, and should be trimmed soon.
func (l *Log) IsDiskPressured() bool {
	return l.findDisk(func(usage platform.DiskUsage) bool {
		return isPressured(usage, l.RetainedBytes()) || l.exceedsQuota(usage)
	}) != ""
}

func (l *Log) noteBlocked(isBlocked *bool, hasCapacity bool) {
	if !hasCapacity && !*isBlocked {
		*isBlocked = true
		l.scheduleAdvance()
	}
}

func (l *Log) isWithinWindow() bool {
	if !l.isAdopted() {
		return false
	}
	isFull := l.CountFreeWindowBytes() <= 0
	if isFull {
		l.capacity.backlog.recordFullWindow(l.env.Clock.Now())
	}
	return !isFull
}

func (l *Log) exceedsQuota(usage platform.DiskUsage) bool {
	rateBytes := l.getLoad() * 1024 * quotaRateSeconds
	return l.RetainedBytes() >= computeAppendQuota(usage, max(l.capacity.workingSetBytes, minWorkingSetBytes), rateBytes)
}

// SetWorkingSet records how much the log must retain to run efficiently. On a filling disk, that precedes all backlogs.
func (l *Log) SetWorkingSet(byteCount int64) { l.capacity.workingSetBytes = byteCount }

func (l *Log) isAlmostFull(usage platform.DiskUsage) bool {
	return computeFreeBytes(usage, computeCheckpointPercent(l.task)) <= 0
}

// findDisk returns the name of a replica whose disk satisfies condition, or "".
func (l *Log) findDisk(condition func(platform.DiskUsage) bool) string {
	for name, usage := range l.iterateDisks {
		if condition(usage) {
			return name
		}
	}
	return ""
}

// iterateDisks yields the name and the disk usage of each replica, with the entries on their way to it.
func (l *Log) iterateDisks(yield func(string, platform.DiskUsage) bool) {
	if !yield(l.env.Self.Name, l.env.Store.Usage()) {
		return
	}
	for _, f := range l.followers {
		usage := l.peers.get(f.member.Name).usage
		usage.LiveBytes += l.uncommittedBytes
		if !yield(f.member.Name, usage) {
			return
		}
	}
}

// isFull reports whether the disk of f holds the log back, so that another follower would help.
func (l *Log) isFull(f *follower) bool {
	usage := l.peers.get(f.member.Name).usage
	return f.isWaitingForDisk || l.isAlmostFull(usage) || l.refusesRepair(f) ||
		l.exceedsQuota(usage) && l.isMuchFullerThanOwnDisk(usage)
}

func (l *Log) refusesRepair(f *follower) bool {
	return l.lacksClosedEntries(f) && !admitsBytes(l.peers.get(f.member.Name).usage, platform.ClassBulk, MaxEntryBytes)
}

// isMuchFullerThanOwnDisk keeps a log from moving between disks that all fill alike.
func (l *Log) isMuchFullerThanOwnDisk(usage platform.DiskUsage) bool {
	own := l.env.Store.Usage()
	return computeFillLevel(own) == 0 && 2*computeFreeBytes(usage, quotaPercent) < computeFreeBytes(own, quotaPercent)
}

// pollDisk keeps the usage of the named node's disk current while the log waits for space on it.
func (l *Log) pollDisk(name string) {
	l.alarm.FireWithin(diskPollInterval)
	if name == l.env.Self.Name {
		return
	}
	observed := l.peers.get(name)
	if l.env.Clock.Now()-max(observed.usageTime, observed.probeTime) >= diskPollInterval/2 {
		l.peers.sendProbe(name)
	}
	l.service.reviewAlarm.FireWithin(maxRetryDelay)
}

// reportCapacity tells the observer of capacity that has returned, and of disk pressure that has begun.
func (l *Log) reportCapacity() {
	if !l.isAdopted() {
		return
	}
	state := &l.capacity
	wasBlocked, wasCheckpointBlocked, wasPressured := state.isBlocked, state.isCheckpointBlocked, state.isPressured
	state.isBlocked = wasBlocked && !l.HasCapacity()
	state.isCheckpointBlocked = wasCheckpointBlocked && !l.HasCheckpointCapacity()
	if state.isBlocked != wasBlocked || state.isCheckpointBlocked != wasCheckpointBlocked {
		l.observer.OnWritable()
	}
	if observer, isInterested := l.observer.(PressureObserver); isInterested && l.isAdopted() {
		if state.isPressured = l.IsDiskPressured(); state.isPressured && !wasPressured {
			observer.OnDiskPressure()
		}
	}
	if l.isAdopted() && (state.isBlocked || state.isCheckpointBlocked) {
		if name := l.findDisk(l.isAlmostFull); name != "" {
			l.pollDisk(name)
		} else if name := l.findDisk(l.exceedsQuota); name != "" {
			l.pollDisk(name)
		} else if l.isWithinWindow() {
			l.alarm.FireWithin(0) // The observer was refused and then freed the space itself.
		}
	}
}
