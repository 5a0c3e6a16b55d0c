package faultfs

import "time"

// Stats count the writes of a node.
type Stats struct {
	// SyncCount includes the fsyncs of directories.
	WrittenBytes, SyncCount int64
	// SyncTime is the time for which at least one fsync was in progress.
	SyncTime time.Duration
}

// syncMeter accumulates Stats. It needs FS.mutex.
type syncMeter struct {
	Stats
	activeCount int
	updatedAt   time.Time
}

func (m *syncMeter) addActive(increment int) {
	now := time.Now()
	if m.activeCount > 0 {
		m.SyncTime += now.Sub(m.updatedAt)
	}
	m.activeCount, m.updatedAt = m.activeCount+increment, now
}

// GetStats returns the totals since New.
func (f *FS) GetStats() Stats {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.meter.addActive(0)
	return f.meter.Stats
}

func (f *FS) startSync() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.meter.SyncCount++
	f.meter.addActive(1)
}

func (f *FS) finishSync() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.meter.addActive(-1)
}
