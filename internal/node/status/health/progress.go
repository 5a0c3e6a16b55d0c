package health

import "time"

// maxSampleCount is the number of advances over which a rate is measured. For a busy queue, that is one minute.
const maxSampleCount = 60

// progress follows a queue of messages for as long as its samples prove that it was never empty. Its rate is therefore what
// the reader can do, and not what has happened to arrive. The zero value is an empty queue.
type progress struct {
	// samples has distinct counts, oldest first.
	samples []progressSample
}

type progressSample struct {
	time time.Duration
	queueCounts
}

// isDrainedAt reports whether all messages that waited at s are complete, so that the queue may have been empty since.
func (s progressSample) isDrainedAt(counts queueCounts) bool {
	return counts.completedCount >= s.completedCount+s.waitingCount
}

// queueCounts is the state of the inputs of a task, or of the messages of a consumer.
type queueCounts struct{ completedCount, waitingCount uint64 }

// delay is what a progress has measured.
type delay struct {
	// idleTime is how long messages have waited without any being completed.
	idleTime time.Duration
	// lag is how long the waiting messages will take at the recent rate, and at least idleTime.
	lag time.Duration
}

func (p progress) withSample(now time.Duration, counts queueCounts) progress {
	sample := progressSample{time: now, queueCounts: counts}
	switch {
	case counts.waitingCount == 0:
		return progress{}
	case len(p.samples) == 0 || p.samples[len(p.samples)-1].isDrainedAt(counts):
		return progress{samples: []progressSample{sample}}
	case counts.completedCount > p.samples[len(p.samples)-1].completedCount:
		p.samples = append(p.samples[max(0, len(p.samples)+1-maxSampleCount):], sample)
	}
	return p
}

func (p progress) measureDelay(now time.Duration, counts queueCounts) (measured delay) {
	if counts.waitingCount == 0 || len(p.samples) == 0 {
		return delay{}
	}
	first, last := p.samples[0], p.samples[len(p.samples)-1]
	if counts.completedCount <= last.completedCount {
		measured.idleTime = now - last.time
	}
	if counts.completedCount > first.completedCount {
		const maxLag = 1 << 62
		timePerMessage := float64(now-first.time) / float64(counts.completedCount-first.completedCount)
		measured.lag = time.Duration(min(maxLag, timePerMessage*float64(counts.waitingCount)))
	}
	if age := now - first.time; age < sampleInterval || last.isDrainedAt(counts) {
		measured.lag = min(measured.lag, now-last.time) // No rate has been measured for the present backlog yet.
	}
	measured.lag = max(measured.lag, measured.idleTime)
	return measured
}
