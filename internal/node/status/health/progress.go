package health

import "time"

// maxSampleCount is the number of advances over which a rate is measured. For a busy queue, that is one minute.
const maxSampleCount = 12

// progress follows a queue of messages for as long as no sample finds it empty. The zero value is an empty queue.
type progress struct {
	// waitingSince is valid if there are samples.
	waitingSince time.Duration
	// samples has distinct counts, oldest first.
	samples []progressSample
}

type progressSample struct {
	time           time.Duration
	completedCount uint64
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
	sample := progressSample{time: now, completedCount: counts.completedCount}
	switch {
	case counts.waitingCount == 0:
		return progress{}
	case len(p.samples) == 0:
		return progress{waitingSince: now, samples: []progressSample{sample}}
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
	if age := now - p.waitingSince; age < minToleratedDelay {
		measured.lag = min(measured.lag, age) // The rate before a burst says little about the rate during it.
	}
	measured.lag = max(measured.lag, measured.idleTime)
	return measured
}
