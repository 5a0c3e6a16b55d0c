package transport

import "time"

const (
	// backlogSpeedup is how much faster a backlog is sent than it accumulated.
	backlogSpeedup     = 3
	maxBacklogDuration = 200 * time.Millisecond
	// backlogBurstBytes is the part of a backlog that is sent at a time.
	backlogBurstBytes = 4 << 10
)

// backlogPacer spreads the messages that waited for one peer during a fade. Every peer of the faded node resumes at the
// same time. Without pacing they fill its radio's queue, where the oldest and the urgent messages wait behind all others.
type backlogPacer struct {
	// remainingBytes are to be sent by endTime.
	remainingBytes int
	endTime        time.Time
	burstBytes     int
	// nextBurstTime is zero while the peer may be sent data.
	nextBurstTime time.Time
}

func newBacklogPacer(now time.Time, silence time.Duration, backlogBytes int) backlogPacer {
	return backlogPacer{remainingBytes: backlogBytes, endTime: now.Add(min(silence/backlogSpeedup, maxBacklogDuration))}
}

func (b *backlogPacer) recordSent(now time.Time, size int) {
	b.burstBytes += size
	isLastBurst := b.remainingBytes-b.burstBytes <= backlogBurstBytes/2
	if b.burstBytes < backlogBurstBytes || isLastBurst || !now.Before(b.endTime) {
		return
	}
	b.nextBurstTime = now.Add(b.endTime.Sub(now) * time.Duration(b.burstBytes) / time.Duration(b.remainingBytes))
	b.remainingBytes, b.burstBytes = b.remainingBytes-b.burstBytes, 0
}

func (b *backlogPacer) advance(now time.Time) {
	if !now.Before(b.nextBurstTime) {
		b.nextBurstTime = time.Time{}
	}
}

func (b *backlogPacer) isWaiting() bool { return !b.nextBurstTime.IsZero() }
