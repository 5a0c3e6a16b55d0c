package replog

// capacityState is what the user of a log last saw of its limits.
type capacityState struct {
	isBlocked, isCheckpointBlocked, isPressured bool
}

// HasCapacity reports whether the uncommitted bytes are within the send window, and the log is within its quota on all
// three disks. After it has returned false, Observer.OnWritable announces the change.
func (l *Log) HasCapacity() bool {
	hasCapacity := l.isWithinWindow() && l.disks.admitsSteps()
	l.noteBlocked(&l.capacity.isBlocked, hasCapacity)
	return hasCapacity
}

// HasCheckpointCapacity is HasCapacity for entries that lead to a trim, such as checkpoints and cursors. They are
// exempt from the quota.
func (l *Log) HasCheckpointCapacity() bool {
	hasCapacity := l.isWithinWindow() && l.disks.measureSpace().UnreservedBytes > 0
	l.noteBlocked(&l.capacity.isCheckpointBlocked, hasCapacity)
	return hasCapacity
}

// CountFreeWindowBytes returns the unused part of the send window.
func (l *Log) CountFreeWindowBytes() int64 {
	return l.window.ComputeLimitBytes(l.measureLinkUsage()) - l.uncommittedBytes
}

func (l *Log) noteBlocked(isBlocked *bool, hasCapacity bool) {
	if !hasCapacity && !*isBlocked {
		*isBlocked = true
		l.scheduleAdvance()
	}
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
		if !l.disks.admitsSteps() {
			l.RefreshDiskUsage()
		} else if l.isWithinWindow() {
			l.alarm.FireWithin(0) // The observer was refused and then freed the space itself.
		}
	}
}
