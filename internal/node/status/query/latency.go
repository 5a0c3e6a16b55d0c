package query

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

// addLatency completes a report about tasks with the backlogs of this node's spools, and with the timings of its tasks.
func (s *Service) addLatency(request *querypb.Request, report *querypb.Report) {
	pipeline := ident.PipelineID(request.GetPipeline())
	if s.AssessSpools != nil && (pipeline != 0 || request.GetAllTasks() || request.GetUnhealthyTasks()) {
		for _, backlog := range s.AssessSpools() {
			if pipeline == 0 || backlog.GetPipelineId() == uint64(pipeline) {
				backlog.Health.Cause = limitReason(backlog.GetHealth().GetCause())
				report.SpoolBacklogs = append(report.SpoolBacklogs, backlog)
			}
		}
	}
	if !request.GetWithLatency() {
		return
	}
	if s.ListSpoolNodes != nil && pipeline != 0 {
		report.SpoolNodes = slices.Compact(slices.Sorted(slices.Values(s.ListSpoolNodes(pipeline))))
	}
	if s.ListTimings == nil {
		return
	}
	for _, source := range s.ListTimings() {
		if pipeline == 0 || source.Task.Pipeline() == pipeline {
			recent := source.ReadRecent(s.env.Clock.Now())
			report.Timings = append(report.Timings, &querypb.Timings{
				Task: uint64(source.Task), IsPerNode: source.IsPerNode, InputBytes: recent.InputBytes,
				DurationMs: uint32(recent.Duration / time.Millisecond), BusyMs: uint32(recent.BusyTime / time.Millisecond),
				Queue: encodeHistogram(&recent.Queue), Handler: encodeHistogram(&recent.Handler), Commit: encodeHistogram(&recent.Commit),
			})
		}
	}
}

func encodeHistogram(histogram *steptiming.Histogram) *querypb.Histogram {
	counts := histogram.Counts[:]
	for len(counts) > 0 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	if first := slices.IndexFunc(counts, func(count uint64) bool { return count > 0 }); first >= 0 {
		return &querypb.Histogram{FirstBucket: uint32(first), Counts: counts[first:]}
	}
	return nil
}

// AddHistogram adds the counts of reported, which may be nil, to sum.
func AddHistogram(sum *steptiming.Histogram, reported *querypb.Histogram) {
	for index, count := range reported.GetCounts() {
		sum.Counts[min(int(reported.GetFirstBucket())+index, steptiming.BucketCount-1)] += count
	}
}
