package measure

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// timelineTracker summarizes each second from the start of warmup.
type timelineTracker struct {
	*run
	seconds []report.Second
	// current and latencies describe the second that ends at currentEnd.
	current    report.Second
	latencies  Histogram
	meshUsed   MeshUsed
	currentEnd time.Duration
}

func newTimelineTracker(shared *run) *timelineTracker { return &timelineTracker{run: shared} }

func (t *timelineTracker) observe(record checker.Record) {
	if t.start == never {
		t.currentEnd = t.now + time.Second
		return
	}
	for t.now >= t.currentEnd {
		t.current.At, t.current.Latency = t.convertInstant(t.currentEnd), t.latencies.Summarize()
		if t.meshUsed.Elapsed > 0 {
			summary := t.meshUsed.Summarize()
			t.current.BusiestCell, t.current.BusiestLink, t.meshUsed = summary.Cells.HighestUtilization, summary.Links.HighestUtilization, MeshUsed{}
		}
		t.seconds = append(t.seconds, t.current)
		t.current, t.latencies, t.currentEnd = report.Second{}, Histogram{}, t.currentEnd+time.Second
	}
	switch event := record.Event.(type) {
	case *checker.Acknowledged:
		t.current.Acknowledged++
	case *checker.Delivered:
		t.latencies.Add(t.now - event.Message.ScheduledAt)
	case *history.Usage:
		if record.Node != "" { // Clients report only at both ends of the measured period.
			t.current.SentPackets += event.SentPackets
		}
		t.current.DiskBytes = max(t.current.DiskBytes, event.DiskBytes)
		t.current.RSSBytes = max(t.current.RSSBytes, event.RSSBytes)
	case *MeshUsed:
		t.meshUsed.add(event)
	case *history.HostUsage:
		t.current.HostCPU = max(t.current.HostCPU, computeCPUShare(event))
	}
}

func (t *timelineTracker) finish(result *report.Report) { result.Timeline = t.seconds }
