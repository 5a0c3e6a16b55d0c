package overview

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// latencySum adds up the reports about one stage.
type latencySum struct {
	*furrowv1.StageLatency
	queue, handler, commit steptiming.Histogram
}

// SummarizeLatency describes each stage of pipeline that is not deleted. owners names the node of each task, because an older
// report may be from its former owner.
func SummarizeLatency(
	pipeline *controlstate.Pipeline, owners map[ident.TaskID]string, reports map[string]*querypb.Report, spools SpoolList,
) (stages []*furrowv1.StageLatency) {
	sums := make([]latencySum, len(pipeline.Spec.GetStages()))
	for index, stage := range pipeline.Spec.GetStages() {
		own := spools.selectStage(stage.GetName())
		count := own.countMessages()
		sums[index].StageLatency = &furrowv1.StageLatency{Stage: stage.GetName(), BacklogCount: count, SpooledCount: count, SpoolNodeCount: uint32(len(own.listNodes()))}
		if len(own) > 0 {
			sums[index].addLag(own[0].GetHealth())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, status := range reports[name].GetTasks() {
			if id := ident.TaskID(status.GetTask()); owners[id] == name && id.StageIndex() < len(sums) {
				sums[id.StageIndex()].BacklogCount += status.GetBacklogCount()
				sums[id.StageIndex()].addLag(status.GetHealth())
			}
		}
		for _, timings := range reports[name].GetTimings() {
			id := ident.TaskID(timings.GetTask())
			if id.Pipeline() == pipeline.ID && id.StageIndex() < len(sums) && (timings.GetIsPerNode() || owners[id] == name && !pipeline.IsCollector(id)) {
				sums[id.StageIndex()].addTimings(timings)
			}
		}
	}
	for index := range sums {
		if sum := &sums[index]; !pipeline.IsStageDeleted(index) {
			sum.Queue, sum.Handler, sum.Commit = estimateQuantiles(&sum.queue), estimateQuantiles(&sum.handler), estimateQuantiles(&sum.commit)
			stages = append(stages, sum.StageLatency)
		}
	}
	return stages
}

func (s *latencySum) addLag(health *furrowv1.Health) {
	if health != nil && health.LagMs != nil {
		s.LagMs = new(max(s.GetLagMs(), health.GetLagMs()))
	}
}

func (s *latencySum) addTimings(timings *querypb.Timings) {
	earlierStepCount, durationMs := s.handler.CountAll(), float32(max(1, timings.GetDurationMs()))
	query.AddHistogram(&s.queue, timings.GetQueue())
	query.AddHistogram(&s.handler, timings.GetHandler())
	query.AddHistogram(&s.commit, timings.GetCommit())
	s.MeasuredTaskCount++
	s.StepRate += 1000 * float32(s.handler.CountAll()-earlierStepCount) / durationMs
	s.InputByteRate += 1000 * float32(timings.GetInputBytes()) / durationMs
	s.BusyFraction = max(s.GetBusyFraction(), float32(timings.GetBusyMs())/durationMs)
}

func estimateQuantiles(histogram *steptiming.Histogram) *furrowv1.Quantiles {
	if histogram.CountAll() == 0 {
		return nil
	}
	estimate := func(fraction float64) float32 {
		return float32(histogram.EstimateQuantile(fraction)) / float32(time.Millisecond)
	}
	return &furrowv1.Quantiles{P50Ms: estimate(0.5), P99Ms: estimate(0.99)}
}
