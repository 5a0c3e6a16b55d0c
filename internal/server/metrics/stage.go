package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// stageTotals combines the tasks of one stage on this node.
type stageTotals struct {
	hasTTL, hasWatermark           bool
	expiredCount, heldMilliseconds uint64
}

// collectStages reports the stages with a ttl, a window or a join. A task takes its count to its next owner.
func collectStages(samples *sampleList, owner *node.Node, statuses []health.TaskStatus) {
	state, byName := owner.Control.State(), map[[2]string]stageTotals{}
	addTask := func(pipeline *furrowv1.PipelineSpec, stage *furrowv1.StageSpec, expiredCount uint64, watermark *furrowv1.WatermarkStatus) {
		names := [2]string{pipeline.Name, spec.GetDefinedName(stage)}
		totals := byName[names]
		totals.hasTTL, totals.hasWatermark = totals.hasTTL || stage.GetTtlMs() > 0, totals.hasWatermark || watermark != nil
		if totals.expiredCount += expiredCount; watermark.GetWaitingKeyCount() > 0 {
			totals.heldMilliseconds = max(totals.heldMilliseconds, watermark.GetHeldMs())
		}
		byName[names] = totals
	}
	for _, status := range statuses {
		if pipeline, found := state.Pipeline(status.Task.Pipeline()); found && status.Task.StageIndex() < len(pipeline.Spec.Stages) {
			addTask(pipeline.Spec, pipeline.Spec.Stages[status.Task.StageIndex()], status.ExpiredCount, status.Watermark)
		}
	}
	for _, status := range owner.NodeTasks.ListStatuses(0) {
		if pipeline, found := state.Pipeline(ident.PipelineID(status.PipelineId)); found {
			addTask(pipeline.Spec, spec.GetStage(pipeline.Spec, status.Stage), status.ExpiredCount, status.Watermark)
		}
	}
	for names, totals := range byName {
		labels := prometheus.Labels{"pipeline": names[0], "stage": names[1]}
		if totals.hasTTL || totals.expiredCount > 0 {
			samples.addGauge("furrow_expired_messages", "Messages that the tasks of the stage on this node have skipped because of its ttl, under all their owners.",
				float64(totals.expiredCount), labels)
		}
		if totals.hasWatermark {
			samples.addGauge("furrow_watermark_held_seconds", "The longest time for which a task of the stage on this node has waiting messages, and has closed nothing.",
				float64(totals.heldMilliseconds)/1000, labels)
		}
	}
}
