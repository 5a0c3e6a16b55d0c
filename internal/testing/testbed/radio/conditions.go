package radio

import (
	"math/rand/v2"
	"time"
)

const (
	// MTU is the size limit of a packet with its IP and UDP headers. Larger packets are dropped.
	MTU = 1500
	// SmallPacketBytes is the size below which the fixed cost of a packet dominates its airtime on a shared channel.
	SmallPacketBytes = 300
	// MaxQueueDelay bounds the queue in each direction. A packet that would wait longer is dropped.
	MaxQueueDelay = 100 * time.Millisecond
)

// Conditions describe the link of one radio. The zero value is a perfect link.
// A path has the larger RoundTripTime, Jitter and Loss of the radios at its two ends.
type Conditions struct {
	RoundTripTime time.Duration
	// Jitter is the upper bound of a uniform extra delay in each direction. It never reorders a path's packets.
	Jitter time.Duration
	// Loss is the probability that a packet is lost, in each direction.
	Loss float64
	// BitsPerSecond is the radio's bandwidth in each direction. Zero means unlimited.
	BitsPerSecond int64
	Fades         Fades
	// Cell locates a radio that has joined a Mesh. The route then counts as a third end of each path.
	Cell int
	// IsLocal makes the radio a program on the machine of its peers. Their links neither count nor affect its packets.
	IsLocal bool
}

// Fades describe periods in which a radio neither sends nor receives. The time between two fades is exponentially
// distributed, and their duration is uniform in [Min, Max]. A MeanInterval of zero disables them.
type Fades struct {
	MeanInterval, Min, Max time.Duration
}

// fadeSchedule draws fades on demand, so it needs no timer. It has its own random source, so that the schedule
// depends on the seed and not on the traffic.
type fadeSchedule struct {
	fades                      Fades
	random                     *rand.Rand
	start, end                 time.Duration // the current or next fade
	previousStart, previousEnd time.Duration
	endedCount                 uint64
}

func (s *fadeSchedule) configure(fades Fades, now time.Duration) {
	if fades != s.fades {
		s.endedCount = s.countStarted(now)
		s.fades = fades
		s.drawFade(now)
	}
}

func (s *fadeSchedule) drawFade(after time.Duration) {
	s.start = after + 1 + time.Duration(s.random.ExpFloat64()*float64(s.fades.MeanInterval))
	s.end = s.start + s.fades.Min + drawDuration(s.random, s.fades.Max-s.fades.Min)
}

// isFaded reports whether a fade includes instant, which is close to now.
func (s *fadeSchedule) isFaded(now, instant time.Duration) bool {
	if s.fades.MeanInterval <= 0 {
		return false
	}
	for s.end <= now {
		s.endedCount++
		s.previousStart, s.previousEnd = s.start, s.end
		s.drawFade(s.end)
	}
	return s.start <= instant && instant < s.end || s.previousStart <= instant && instant < s.previousEnd
}

func (s *fadeSchedule) countStarted(now time.Duration) uint64 {
	if s.isFaded(now, now) {
		return s.endedCount + 1
	}
	return s.endedCount
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(random.Int64N(int64(limit)))
}

// linkQueue is one direction of a radio: a tail-drop queue in front of a link of fixed bandwidth.
type linkQueue struct {
	busyUntil time.Duration
	// busyTime is the sum of the transmission times.
	busyTime time.Duration
}

// predictFinish returns when the last bit of a packet that enters the queue at arrival leaves the link.
func (q *linkQueue) predictFinish(arrival time.Duration, size int, bitsPerSecond int64) time.Duration {
	start := max(arrival, q.busyUntil)
	if bitsPerSecond <= 0 {
		return start
	}
	return start + time.Duration(size)*8*time.Second/time.Duration(bitsPerSecond)
}

func (q *linkQueue) enqueue(arrival time.Duration, size int, bitsPerSecond int64) (finish time.Duration, ok bool) {
	if q.busyUntil-arrival > MaxQueueDelay {
		return 0, false
	}
	finish = q.predictFinish(arrival, size, bitsPerSecond)
	q.busyUntil, q.busyTime = finish, q.busyTime+finish-max(arrival, q.busyUntil)
	return finish, true
}
