package steptiming

import "time"

// arrivalResolution bounds the relative error of a queue time by its inverse, and the length of an ArrivalQueue by a small multiple.
const arrivalResolution = 64

// ArrivalQueue derives the arrival times of a task's inputs from their number, so that no message carries a timestamp. It
// assumes that the task takes them in the order of their arrival.
type ArrivalQueue struct {
	groups []arrivalGroup
	count  uint64
}

type arrivalGroup struct {
	time  time.Duration
	count uint64
}

// SetCount reports that count inputs wait at now.
func (q *ArrivalQueue) SetCount(now time.Duration, count uint64) {
	if count <= q.count {
		q.removeOldest(q.count - count)
		return
	}
	if last := len(q.groups) - 1; last >= 0 && now-q.groups[last].time <= (now-q.groups[0].time)/arrivalResolution {
		q.groups[last].count += count - q.count
	} else {
		q.groups = append(q.groups, arrivalGroup{time: now, count: count - q.count})
	}
	q.count = count
}

// TakeOldest returns the arrival time of the input that the task has taken. found is false if SetCount has not included it.
func (q *ArrivalQueue) TakeOldest() (arrivalTime time.Duration, found bool) {
	if q.count == 0 {
		return 0, false
	}
	arrivalTime = q.groups[0].time
	q.removeOldest(1)
	return arrivalTime, true
}

func (q *ArrivalQueue) removeOldest(count uint64) {
	if q.count -= count; q.count == 0 {
		q.groups = q.groups[:0]
		return
	}
	for count >= q.groups[0].count {
		count, q.groups = count-q.groups[0].count, q.groups[1:]
	}
	q.groups[0].count -= count
}
