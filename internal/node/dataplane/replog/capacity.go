package replog

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

const (
	maxDiskWindowCount = 4
	// minWorkingSetBytes lets a log continue while it retains one entry of the largest size.
	minWorkingSetBytes = MaxEntryBytes + flowcontrol.GuaranteedWindowBytes
	// quotaRateSeconds is how much of its usual rate a log may retain beyond its working set, while releases are in flight.
	quotaRateSeconds = 8
	// windowInterval is the queueing delay that a log may cause beyond that of minWindowBytes.
	windowInterval = 100 * time.Millisecond
	// diskPollInterval is how often a blocked log asks for the usage of the disk that blocks it.
	diskPollInterval = 500 * time.Millisecond
)

// capacityState is what the user of a log last saw of its limits.
type capacityState struct {
	isBlocked, isCheckpointBlocked, isPressured bool
	workingSetBytes                             int64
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
	link := l.measureLinkUsage()
	limitBytes, weightedBytes := l.window.ComputeLimitBytes(link), link.ComputeWeightedBytes()
	for _, usage := range l.iterateDisks {
		diskBytes := computeDiskWindow(usage)
		limitBytes = min(limitBytes, max(1, diskBytes, min(weightedBytes, maxDiskWindowCount*diskBytes)))
	}
	return limitBytes - l.uncommittedBytes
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
