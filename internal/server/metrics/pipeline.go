package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// collectPipelines summarizes the tasks and spools of this node. Voters add the tasks without a live owner. The highest
// value among all nodes is therefore that of the pipeline, and no node has to ask another.
func collectPipelines(samples *sampleList, control *control.Service, statuses []health.TaskStatus, spools []*furrowv1.SpoolBacklog) {
	state, parts := control.State(), map[ident.PipelineID][]*furrowv1.Health{}
	for _, status := range statuses {
		parts[status.Task.Pipeline()] = append(parts[status.Task.Pipeline()], status.Health)
	}
	for _, spool := range spools {
		id := ident.PipelineID(spool.GetPipelineId())
		parts[id] = append(parts[id], spool.GetHealth())
	}
	reportsUnowned := control.IsVoter() && control.IsConnected()
	for _, pipeline := range state.Pipelines() {
		if reportsUnowned {
			for _, task := range state.TasksOfPipeline(pipeline.ID) {
				if !state.IsLive(task.Owner) {
					parts[pipeline.ID] = append(parts[pipeline.ID], health.Subject{Record: pipeline, Task: task.ID}.AssessUnowned(""))
					break
				}
			}
		}
		if len(parts[pipeline.ID]) == 0 {
			continue
		}
		name, summary := pipeline.Spec.GetName(), health.Summarize(parts[pipeline.ID])
		samples.addGauge("furrow_pipeline_health", "Severity of the worst task of the pipeline on this node, from 0 for healthy to 7 for failed.",
			float64(health.GetSeverity(summary.GetState())), prometheus.Labels{"pipeline": name, "health": summary.GetState()})
		if summary.LagMs != nil {
			samples.addGauge("furrow_pipeline_lag_seconds", "The highest lag among the tasks and spools of the pipeline on this node and their consumers.",
				float64(summary.GetLagMs())/1000, prometheus.Labels{"pipeline": name})
		}
	}
}
