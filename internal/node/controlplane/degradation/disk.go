package degradation

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// toleratedSyncTime is the fsync time of a working SD card under load. Only the time beyond it is lag.
	toleratedSyncTime = 150 * time.Millisecond
	// A disk is full when its free space is below minFreeBytes, and below 1/lostCapacityDivisor of the capacity that
	// other programs have taken. A disk that only logs have filled causes backpressure instead: they would fill any other.
	minFreeBytes        = 64 << 20
	lostCapacityDivisor = 8
)

// TimedStore is a Store that measures its Sync calls.
type TimedStore struct {
	platform.Store
	clock platform.Clock

	// syncStartTimes holds the start of each pending Sync, oldest first.
	syncStartTimes   []time.Duration
	lastSyncDuration time.Duration
	lastSyncEndTime  time.Duration
	// lastServiceTime is the part of lastSyncDuration that followed the end of the Sync before.
	lastServiceTime  time.Duration
	maxCapacityBytes int64
}

// NewTimedStore wraps env.Store.
func NewTimedStore(env platform.Env) *TimedStore {
	return &TimedStore{Store: env.Store, clock: env.Clock}
}

// Sync implements platform.Store.
func (s *TimedStore) Sync(done func()) { s.SyncWithin(0, done) }

// SyncWithin implements platform.Store. The call is timed from the end of maxDelay, which is not the disk's doing.
func (s *TimedStore) SyncWithin(maxDelay time.Duration, done func()) {
	startTime := s.clock.Now() + maxDelay
	s.syncStartTimes = append(s.syncStartTimes, startTime)
	for index := len(s.syncStartTimes) - 2; index >= 0 && s.syncStartTimes[index] > startTime; index-- {
		s.syncStartTimes[index] = startTime // The earlier calls share this fsync.
	}
	s.Store.SyncWithin(maxDelay, func() {
		if serviceTime := s.measureServiceTime(); serviceTime > toleratedSyncTime || s.syncStartTimes[0] >= s.lastSyncEndTime { // One fsync may end many calls.
			s.lastServiceTime = serviceTime
		}
		s.lastSyncEndTime = s.clock.Now()
		s.lastSyncDuration, s.syncStartTimes = s.lastSyncEndTime-s.syncStartTimes[0], s.syncStartTimes[1:]
		done()
	})
}

// measureServiceTime returns for how long the disk has had a pending Sync and has ended none.
func (s *TimedStore) measureServiceTime() time.Duration {
	if len(s.syncStartTimes) == 0 {
		return 0
	}
	return max(0, s.clock.Now()-max(s.syncStartTimes[0], s.lastSyncEndTime))
}

// measureSyncDuration returns the duration of the running fsync, or of the last one if that was longer.
func (s *TimedStore) measureSyncDuration() time.Duration {
	return max(s.lastServiceTime, s.measureServiceTime())
}

// probeIfIdle writes a record if no other write keeps the measurement current.
func (s *TimedStore) probeIfIdle() {
	if len(s.syncStartTimes) == 0 && s.clock.Now()-s.lastSyncEndTime >= sampleInterval {
		s.probe(func() {})
	}
}

// probe writes a record, and calls done when it is durable.
func (s *TimedStore) probe(done func()) {
	s.Put(platform.Stream{Space: platform.SpaceDiskProbe}, 0, []byte{0})
	s.Sync(done)
}

func (s *TimedStore) isFull() bool {
	usage := s.Usage()
	s.maxCapacityBytes = max(s.maxCapacityBytes, usage.CapacityBytes)
	lostBytes := cmp.Or(usage.MaxCapacityBytes, s.maxCapacityBytes) - usage.CapacityBytes
	return max(0, usage.CapacityBytes-usage.LiveBytes) < min(minFreeBytes, lostBytes/lostCapacityDivisor)
}

func (s *TimedStore) measureLag() time.Duration {
	if s.isFull() {
		return maxLag
	}
	duration := s.lastSyncDuration
	if len(s.syncStartTimes) > 0 {
		duration = max(duration, s.clock.Now()-s.syncStartTimes[0])
	}
	return max(0, duration-toleratedSyncTime)
}
