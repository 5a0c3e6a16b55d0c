package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// maxWriteJitter is the range of the random delay of a write that needs all free space of a disk.
	maxWriteJitter = 4 * time.Second
	// delayPerMissingCopy is the further delay for each later stage whose copy of an input would not fit.
	delayPerMissingCopy = 250 * time.Millisecond
)

// writeDelay orders the writes that take a large share of a disk's free space. Owners learn of each other's writes late,
// so without jitter, writes that each fit could overfill the disk together. Later stages write first, because they
// drain the earlier ones.
type writeDelay struct {
	isWaiting      bool
	startTime      time.Duration
	jitterFraction float64
}

// admitWrite reports whether a write of byteCount, which stageCount stages will store, has waited long enough. If not,
// task advances again at the end of the delay. byteCount must fit in space.
func (d *writeDelay) admitWrite(task *ownedTask, byteCount, stageCount int64, space replog.DiskSpace) bool {
	now := task.env.Clock.Now()
	if !d.isWaiting {
		*d = writeDelay{isWaiting: true, startTime: now, jitterFraction: task.env.Random.Float64()}
	}
	copyCount := max(1, space.FreeBytes/max(1, byteCount))
	jitter := time.Duration(d.jitterFraction * float64(maxWriteJitter) / float64(copyCount))
	deadline := d.startTime + jitter + time.Duration(max(0, stageCount-copyCount))*delayPerMissingCopy
	if d.isWaiting = now < deadline; d.isWaiting {
		task.advanceAlarm.FireWithin(min(deadline-now, blockedInterval))
	}
	return !d.isWaiting
}

func (d *writeDelay) cancelWrite() { d.isWaiting = false }

// countRemainingStages returns the number of stages on the longest path from the named stage to a final one, inclusive.
func countRemainingStages(stages []*furrowv1.StageSpec, name string) (count int64) {
	for names := []string{name}; len(names) > 0; count++ {
		var consumers []string
		for _, stage := range stages {
			if slices.ContainsFunc(stage.Inputs, func(input string) bool { return slices.Contains(names, input) }) {
				consumers = append(consumers, stage.Name)
			}
		}
		names = consumers
	}
	return count
}
