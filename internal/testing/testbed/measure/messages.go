package measure

import (
	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// messageTracker counts messages and measures latency_ms. A message belongs to the period in which it was scheduled.
type messageTracker struct {
	*run
	warmup, measured report.Messages
	probeCount       int64
	latencies        Histogram
}

func newMessageTracker(shared *run) *messageTracker { return &messageTracker{run: shared} }

func (t *messageTracker) selectCounts(message checker.Message) *report.Messages {
	if message.ScheduledAt < t.start {
		return &t.warmup
	}
	return &t.measured
}

func (t *messageTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *checker.Published:
		if t.selectCounts(event.Message).Scheduled++; event.Message.IsProbe {
			t.probeCount++
		}
	case *checker.ProducerStopped:
		t.measured.Scheduled += int64(event.UnpublishedCount)
	case *checker.Spooled:
		t.selectCounts(event.Message).Spooled++
	case *checker.Acknowledged:
		t.selectCounts(event.Message).Acknowledged++
	case *checker.Delivered:
		counts := t.selectCounts(event.Message)
		if counts.Results++; counts == &t.measured {
			t.latencies.Add(t.now - event.Message.ScheduledAt)
		}
	}
}

func (t *messageTracker) finish(result *report.Report) {
	result.Messages, result.WarmupMessages, result.ProbeMessages = t.measured, t.warmup, t.probeCount
	result.Latency = t.latencies.Summarize()
}
