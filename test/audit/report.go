package audit

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	gapThreshold         = 300 * time.Millisecond
	maxPrintedViolations = 5
)

// gap is a period in which consumer 0 received no result that had passed through one of tasks.
type gap struct {
	start, end time.Time
	// longest is the longest gap of a single task.
	longest time.Duration
	tasks   []string
}

// WriteReport prints the totals, the delivery gaps, and the verdict on each promise.
func WriteReport(output io.Writer, history *History, violations Violations) {
	latencies, outcomes := history.listAcknowledgementLatencies(), map[string]int{}
	for _, submission := range history.Submissions {
		outcomes[cmp.Or(string(submission.Code), submission.Error, "accepted")]++
	}
	fmt.Fprintf(output, "published %d, acknowledged %d, results %d and %d, submissions %v\n",
		len(slices.Concat(history.Publications[:]...)), len(latencies), len(history.Deliveries[0]), len(history.Deliveries[1]), outcomes)
	if slices.Sort(latencies); len(latencies) > 0 {
		fmt.Fprintf(output, "acknowledgement latency: p50 %d ms, p99 %d ms, max %d ms\n", latencies[len(latencies)/2].Milliseconds(),
			latencies[len(latencies)*99/100].Milliseconds(), latencies[len(latencies)-1].Milliseconds())
	}
	for _, period := range history.listGaps() {
		slices.Sort(period.tasks)
		fmt.Fprintf(output, "gap %5d ms from %s (unix %.3f); stalled %v; new epochs [%s]\n", period.longest.Milliseconds(),
			formatTime(period.start), float64(period.start.UnixMilli())/1000, slices.Compact(period.tasks),
			strings.Join(history.listEpochChanges(period), ", "))
	}
	for _, sample := range history.Samples[max(0, len(history.Samples)-countTasks()):] {
		if sample.State != "running" {
			fmt.Fprintf(output, "task %s ended %s on %s: %s\n", sample.Task, sample.State, sample.Node, sample.Reason)
		}
	}
	verdict := "PASS"
	for _, promise := range promises {
		descriptions := violations[promise]
		if len(descriptions) == 0 {
			fmt.Fprintf(output, "ok       %s\n", promise)
			continue
		}
		verdict = "FAIL"
		fmt.Fprintf(output, "VIOLATED %s (%d times)\n", promise, len(descriptions))
		for _, description := range descriptions[:min(len(descriptions), maxPrintedViolations)] {
			fmt.Fprintf(output, "           %s\n", description)
		}
	}
	fmt.Fprintln(output, "verdict:", verdict)
}

func countTasks() (count int) {
	for _, stage := range stages {
		count += int(stage.GetParallelism())
	}
	return count
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

func (h *History) listAcknowledgementLatencies() (latencies []time.Duration) {
	for _, publications := range h.Publications {
		for _, publication := range publications {
			if !publication.AcknowledgedAt.IsZero() {
				latencies = append(latencies, publication.AcknowledgedAt.Sub(publication.SentAt))
			}
		}
	}
	return latencies
}

// listGaps measures gaps per task, so that the other partitions do not hide one, and merges those that overlap.
func (h *History) listGaps() (merged []gap) {
	var gaps []gap
	lastTimes := map[Task]time.Time{}
	for _, delivery := range h.Deliveries[0] {
		for _, task := range listPath(delivery.Result) {
			start := swapValue(lastTimes, task, delivery.ReceivedAt)
			if duration := delivery.ReceivedAt.Sub(start); !start.IsZero() && duration > gapThreshold {
				gaps = append(gaps, gap{start, delivery.ReceivedAt, duration, []string{task.String()}})
			}
		}
	}
	slices.SortFunc(gaps, func(a, b gap) int { return a.start.Compare(b.start) })
	for _, next := range gaps {
		if len(merged) == 0 || merged[len(merged)-1].end.Sub(next.start) < gapThreshold/2 {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		last.longest, last.tasks = max(last.longest, next.longest), append(last.tasks, next.tasks...)
		if next.end.After(last.end) {
			last.end = next.end
		}
	}
	return merged
}

// listEpochChanges describes the changes between two consecutive samples whose interval overlaps period.
func (h *History) listEpochChanges(period gap) (changes []string) {
	lastSamples := map[Task]TaskSample{}
	for _, sample := range h.Samples {
		if sample.Epoch < lastSamples[sample.Task].Epoch {
			continue // The answering node had an older view.
		}
		previous := swapValue(lastSamples, sample.Task, sample)
		if previous.Epoch > 0 && sample.Epoch > previous.Epoch && sample.SampledAt.After(period.start) && previous.RequestedAt.Before(period.end) {
			changes = append(changes, fmt.Sprintf("%s %d@%s->%d@%s", sample.Task, previous.Epoch, previous.Node, sample.Epoch, sample.Node))
		}
	}
	return changes
}
