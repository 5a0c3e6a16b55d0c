package stepper

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/execution/executor"
)

const (
	// targetBatchTime is how long a batch should run. The output of its first step waits for its last step.
	targetBatchTime = 10 * time.Millisecond
	// minBatchTimeout ends a batch whose steps are slower than those that have determined its size.
	minBatchTimeout = 100 * time.Millisecond
	// A batch that needs a state checksum runs checksumTimeFactor times as long as that, up to maxBatchTime or the checksum's own time.
	checksumTimeFactor = 8
	maxBatchTime       = 4 * time.Second
)

// batchSizer derives the size of the next batch from the last one.
type batchSizer struct {
	// messageSteps starts at 1, so that a slow handler's first output is not delayed by a large batch.
	messageSteps int
	// timerSteps bounds a batch of timers. It exceeds 1 only so that they share a state checksum.
	timerSteps int
	// checksumTime is the duration of the last batch's state checksum, and lastChecksumTime that of the last one in any batch.
	checksumTime, lastChecksumTime time.Duration
}

func newBatchSizer() batchSizer { return batchSizer{messageSteps: 1, timerSteps: 1} }

// getAmortizationTime returns how long a batch should run to amortize a checksum of checksumTime.
func getAmortizationTime(checksumTime time.Duration) time.Duration {
	return min(checksumTimeFactor*checksumTime, max(maxBatchTime, checksumTime))
}

func (s *batchSizer) getLimit() executor.BatchLimit {
	return executor.BatchLimit{Duration: max(minBatchTimeout, 2*getAmortizationTime(s.lastChecksumTime)), ByteCount: executor.MaxBatchBytes}
}

// addBatch sizes the next batches by batch, whose steps took handlerTime and loggedBytes.
func (s *batchSizer) addBatch(batch []*Step, handlerTime time.Duration, loggedBytes int, isInTimerRound bool) {
	computeLimit := func(previousLimit int, targetTime time.Duration) int {
		stepCount := int64(len(batch))
		limitByTime := stepCount * int64(targetTime) / max(1, int64(handlerTime))
		limitByBytes := stepCount * executor.MaxBatchBytes / int64(loggedBytes)
		return int(max(1, min(limitByTime, limitByBytes, 8*int64(previousLimit), executor.MaxBatchSteps)))
	}
	s.lastChecksumTime = cmp.Or(s.checksumTime, s.lastChecksumTime)
	if batch[len(batch)-1].Logged.GetTimer() != nil {
		s.timerSteps = computeLimit(s.timerSteps, getAmortizationTime(s.lastChecksumTime))
		if isInTimerRound || len(batch) > 1 {
			return // The duration of timer steps does not predict that of a batch of messages.
		}
	}
	s.messageSteps = computeLimit(s.messageSteps, max(targetBatchTime, getAmortizationTime(s.checksumTime)))
}
