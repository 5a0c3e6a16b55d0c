package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

// In a pipeline with expiry, finalStageAll and finalStageFresh read sourceStage. finalStageFresh has a ttl, and sourceStage may have one.
const (
	sourceStage, finalStageAll, finalStageFresh = "ingest", "all", "fresh"
	sourceParallelism                           = 2
	expiryTTL                                   = 2 * time.Second

	// OnlyOldMessagesExpire is the limit of P2 for a stage with a ttl.
	OnlyOldMessagesExpire Promise = "a ttl skips and counts only messages that are too old"
)

type messageIndex struct{ producer, index int }

type expiryPublication struct {
	Publication
	checksum uint32
	size     int
}

type expiryResult struct {
	messageIndex
	key      string
	sequence uint64
	// counts holds what the counting stages prepended, the last one first.
	counts     []int
	checksum   uint32
	receivedAt time.Time
}

// expiryHistory is what the clients of one pipeline with expiry sent and received.
type expiryHistory struct {
	isSourceCounting bool
	publications     [producerCount][]expiryPublication
	results          map[string][]expiryResult
	// expiredCounts holds the count of each task at drainedAt, when all had consumed their input.
	expiredCounts map[Task]int
	drainedAt     time.Time
}

// checkResults returns the results of stage by message.
func (h *expiryHistory) checkResults(stage string, violations Violations) map[messageIndex]expiryResult {
	type stream struct{ producer, partition int }
	delivered, nextIndexes, lastCounts := map[messageIndex]expiryResult{}, map[stream]int{}, map[string]int{}
	for offset, result := range h.results[stage] {
		published := h.publications[result.producer]
		if result.index >= len(published) || published[result.index].Key != result.key || published[result.index].checksum != result.checksum {
			violations.addf(Integrity, "%s: %+v was not published", stage, result)
			continue
		}
		if result.sequence != uint64(offset+1) {
			violations.addf(DurableCursor, "%s: %+v follows sequence %d", stage, result, offset)
		}
		if _, exists := delivered[result.messageIndex]; exists {
			violations.addf(ExactlyOnce, "%s: %+v is a duplicate", stage, result)
		}
		delivered[result.messageIndex] = result
		path := stream{result.producer, task.SelectPartition(result.key, sourceParallelism)}
		if next := swapValue(nextIndexes, path, result.index+1); result.index < next {
			violations.addf(SenderOrder, "%s: %+v follows index %d", stage, result, next-1)
		}
		// A skipped message that had changed the state would leave a gap.
		if len(result.counts) > 0 {
			if previous := swapValue(lastCounts, result.key, result.counts[0]); result.counts[0] != previous+1 {
				violations.addf(ExactlyOnce, "%s: %+v follows count %d", stage, result, previous)
			}
		}
	}
	return delivered
}

// check requires that each task's count equals the number of messages that end there, and that each of them can have reached the ttl.
func (h *expiryHistory) check() Violations {
	violations, missingCounts := Violations{}, map[Task]int{}
	all, fresh := h.checkResults(finalStageAll, violations), h.checkResults(finalStageFresh, violations)
	for producer, publications := range h.publications {
		// A message was skipped before a later one of its path became a result.
		var nextAllTimes, nextFreshTimes [sourceParallelism]time.Time
		for index := len(publications) - 1; index >= 0; index-- {
			publication, partition := publications[index], task.SelectPartition(publications[index].Key, sourceParallelism)
			recordSkip := func(skipping Task, upperBounds ...time.Time) {
				missingCounts[skipping]++
				for _, bound := range append(upperBounds, h.drainedAt) {
					if age := bound.Sub(publication.SentAt); !bound.IsZero() && age < expiryTTL {
						violations.addf(OnlyOldMessagesExpire, "%s skipped message %d of producer %d at an age below %v", skipping, index, producer, age)
						return
					}
				}
			}
			allResult, isInAll := all[messageIndex{producer, index}]
			freshResult, isInFresh := fresh[messageIndex{producer, index}]
			switch {
			case isInAll && isInFresh:
				nextAllTimes[partition], nextFreshTimes[partition] = allResult.receivedAt, freshResult.receivedAt
				if h.isSourceCounting && allResult.counts[0] != freshResult.counts[1] {
					violations.addf(NoRewind, "one message gave %+v and %+v", allResult, freshResult)
				}
			case isInAll:
				nextAllTimes[partition] = allResult.receivedAt
				recordSkip(Task{finalStageFresh, 0}, nextFreshTimes[partition])
			case isInFresh:
				violations.addf(NoLoss, "%s lacks %+v", finalStageAll, freshResult)
			default:
				recordSkip(Task{sourceStage, partition}, publication.AcknowledgedAt, nextAllTimes[partition], nextFreshTimes[partition])
			}
		}
	}
	for _, skipping := range []Task{{sourceStage, 0}, {sourceStage, 1}, {finalStageAll, 0}, {finalStageFresh, 0}} {
		if missingCounts[skipping] != h.expiredCounts[skipping] {
			violations.addf(NoLoss, "%d messages end at %s, whose expired count is %d", missingCounts[skipping], skipping, h.expiredCounts[skipping])
		}
	}
	return violations
}

// buildValidExpiryHistory has four messages of one key. The source has skipped the first, and finalStageFresh the second.
func buildValidExpiryHistory() *expiryHistory {
	start := time.Unix(0, 0)
	end := start.Add(expiryTTL)
	newResult := func(index int, sequence uint64, counts ...int) expiryResult {
		return expiryResult{messageIndex: messageIndex{0, index}, key: "k", sequence: sequence, counts: counts, receivedAt: end}
	}
	history := &expiryHistory{
		isSourceCounting: true, drainedAt: end,
		expiredCounts: map[Task]int{{sourceStage, task.SelectPartition("k", sourceParallelism)}: 1, {finalStageFresh, 0}: 1},
		results: map[string][]expiryResult{
			finalStageAll:   {newResult(1, 1, 1), newResult(2, 2, 2), newResult(3, 3, 3)},
			finalStageFresh: {newResult(2, 1, 1, 2), newResult(3, 2, 2, 3)},
		},
	}
	for range 4 {
		history.publications[0] = append(history.publications[0], expiryPublication{Publication: Publication{Key: "k", SentAt: start, AcknowledgedAt: end}})
	}
	return history
}

func TestExpiryCheckFindsEachDefect(t *testing.T) {
	require.Empty(t, buildValidExpiryHistory().check())
	early := time.Unix(0, 0).Add(expiryTTL - time.Millisecond)
	for name, defect := range map[string]struct {
		promise Promise
		plant   func(*expiryHistory)
	}{
		"young at the source": {OnlyOldMessagesExpire, func(h *expiryHistory) { h.publications[0][0].AcknowledgedAt = early }},
		"young downstream":    {OnlyOldMessagesExpire, func(h *expiryHistory) { h.results[finalStageFresh][0].receivedAt = early }},
		"uncounted skip":      {NoLoss, func(h *expiryHistory) { h.results[finalStageFresh] = h.results[finalStageFresh][:1] }},
		"skip counted twice":  {NoLoss, func(h *expiryHistory) { h.expiredCounts[Task{finalStageFresh, 0}]++ }},
		"loss without a ttl":  {NoLoss, func(h *expiryHistory) { h.results[finalStageAll] = h.results[finalStageAll][:2] }},
		"skipped input ran":   {ExactlyOnce, func(h *expiryHistory) { h.results[finalStageFresh][0].counts[0]++ }},
		"duplicate":           {ExactlyOnce, func(h *expiryHistory) { h.results[finalStageAll][2].index-- }},
		"reordering":          {SenderOrder, func(h *expiryHistory) { h.results[finalStageAll][0].index, h.results[finalStageAll][1].index = 2, 1 }},
		"changed payload":     {Integrity, func(h *expiryHistory) { h.results[finalStageAll][0].checksum++ }},
		"recomputed output":   {NoRewind, func(h *expiryHistory) { h.results[finalStageFresh][0].counts[1]++ }},
		"sequence gap":        {DurableCursor, func(h *expiryHistory) { h.results[finalStageAll][2].sequence++ }},
	} {
		history := buildValidExpiryHistory()
		defect.plant(history)
		require.Contains(t, history.check(), defect.promise, name)
	}
}
