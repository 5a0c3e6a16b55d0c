package measure

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
)

const (
	// A backlog is being uploaded for backlogUploadWindow after a result that has waited for minBacklogLatency.
	minBacklogLatency   = 10 * time.Second
	backlogUploadWindow = time.Second
)

// spoolTracker measures the pipelines with a producer_class apart from the others, whose latency their uploads must not raise.
type spoolTracker struct {
	*run
	spoolLatencies, resultLatencies, otherLatencies, otherLatenciesDuringUploads Histogram
	uploadEnd                                                                    time.Duration
}

func (t *spoolTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *checker.Spooled:
		if event.Message.ScheduledAt >= t.start {
			t.spoolLatencies.Add(t.now - event.Message.ScheduledAt)
		}
	case *checker.Delivered:
		switch latency := t.now - event.Message.ScheduledAt; {
		case event.Message.ScheduledAt < t.start:
		case t.plan.Pipelines[event.Pipeline].Template.ProducerClass != "":
			if t.resultLatencies.Add(latency); latency >= minBacklogLatency {
				t.uploadEnd = t.now + backlogUploadWindow
			}
		case t.now < t.uploadEnd:
			t.otherLatenciesDuringUploads.Add(latency)
		default:
			t.otherLatencies.Add(latency)
		}
	}
}

func (t *spoolTracker) finish(result *report.Report) {
	if spooled := t.spoolLatencies.Summarize(); spooled.Count > 0 {
		result.Spool = &report.Spool{
			SpoolLatency: spooled, Latency: t.resultLatencies.Summarize(),
			OtherLatency: t.otherLatencies.Summarize(), OtherLatencyDuringUploads: t.otherLatenciesDuringUploads.Summarize(),
		}
	}
}
