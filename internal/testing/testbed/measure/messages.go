package measure

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// A load is sustained if no message is overdue, and the latency p99 of its last finalPeriod is below maxSustainedLatency.
const (
	finalPeriod         = 30 * time.Second
	maxSustainedLatency = 2 * time.Second
)

// messageTracker counts messages and measures latency_ms. A message belongs to the period in which it was scheduled.
type messageTracker struct {
	*run
	warmup, measured          report.Messages
	probeCount                int64
	latencies, finalLatencies Histogram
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
			latency := t.now - event.Message.ScheduledAt
			t.latencies.Add(latency)
			t.getTemplate(event.Pipeline).latencies.Add(latency)
			if event.Message.ScheduledAt >= t.loadEnd-finalPeriod {
				t.finalLatencies.Add(latency)
			}
		}
	}
}

func (t *messageTracker) finish(result *report.Report) {
	result.Messages, result.WarmupMessages, result.ProbeMessages = t.measured, t.warmup, t.probeCount
	result.Latency, result.FinalLatency = t.latencies.Summarize(), t.finalLatencies.Summarize()
	result.IsSustained = result.DeliveryMS != nil && result.OverdueMessages == 0 && result.FinalLatency.P99 < ConvertToMilliseconds(maxSustainedLatency)
	result.Pipelines = map[string]report.Pipeline{}
	for name, samples := range t.templates {
		result.Pipelines[name] = report.Pipeline{Latency: samples.latencies.Summarize(), Failover: samples.failovers.Summarize()}
	}
}
