package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// collectExpiredCounts sums the tasks of this node for each stage with a ttl. A task takes its count to its next owner.
func collectExpiredCounts(samples *sampleList, owner *node.Node, statuses []health.TaskStatus) {
	counts := map[[2]string]uint64{}
	addCount := func(id ident.PipelineID, findStage func(*furrowv1.PipelineSpec) *furrowv1.StageSpec, count uint64) {
		if pipeline, found := owner.Control.State().Pipeline(id); found {
			if stage := findStage(pipeline.Spec); stage.GetTtlMs() > 0 || stage != nil && count > 0 {
				counts[[2]string{pipeline.Spec.Name, spec.GetDefinedName(stage)}] += count
			}
		}
	}
	for _, status := range statuses {
		addCount(status.Task.Pipeline(), func(pipeline *furrowv1.PipelineSpec) *furrowv1.StageSpec {
			if index := status.Task.StageIndex(); index < len(pipeline.Stages) {
				return pipeline.Stages[index]
			}
			return nil
		}, status.ExpiredCount)
	}
	for _, status := range owner.NodeTasks.ListStatuses(0) {
		addCount(ident.PipelineID(status.PipelineId), func(pipeline *furrowv1.PipelineSpec) *furrowv1.StageSpec {
			return spec.GetStage(pipeline, status.Stage)
		}, status.ExpiredCount)
	}
	for names, count := range counts {
		samples.addGauge("furrow_expired_messages", "Messages that the tasks of the stage on this node have skipped because of its ttl, under all their owners.",
			float64(count), prometheus.Labels{"pipeline": names[0], "stage": names[1]})
	}
}
