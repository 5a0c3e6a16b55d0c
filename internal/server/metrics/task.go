package metrics

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A histogram exports every second bucket from minExportedBound on, which makes 12 up to 2,000 s.
const minExportedBound = 100 * time.Microsecond

// findTaskLabels includes the partition, so that the counters of a series never fall when another task of the stage leaves the node.
func findTaskLabels(state *controlstate.State, id ident.TaskID, isPerNode bool) (labels prometheus.Labels, found bool) {
	pipeline, found := state.Pipeline(id.Pipeline())
	if !found || id.StageIndex() >= len(pipeline.Spec.GetStages()) {
		return nil, false
	}
	partition := fmt.Sprint(id.Partition())
	if isPerNode {
		partition = "per_node"
	} else if pipeline.IsCollector(id) {
		partition = "collector"
	}
	return prometheus.Labels{"pipeline": pipeline.Spec.GetName(), "stage": pipeline.Spec.GetStages()[id.StageIndex()].GetName(), "partition": partition}, true
}

func collectLatencies(samples *sampleList, owner *node.Node, statuses []health.TaskStatus) {
	state := owner.Control.State()
	for _, status := range statuses {
		if labels, found := findTaskLabels(state, status.Task, false); found && status.HasCounts {
			samples.addGauge("furrow_stage_backlog_messages", "Messages that wait for the task.", float64(status.BacklogCount), labels)
			samples.addCounter("furrow_stage_output_messages_total", "Messages that the task has emitted, under all its owners.", status.OutputCount, labels)
			if status.Health.LagMs != nil {
				samples.addGauge("furrow_stage_lag_seconds", "The lag of the task and its consumers.", float64(status.Health.GetLagMs())/1000, labels)
			}
		}
	}
	for _, source := range owner.ListTimings() {
		if labels, found := findTaskLabels(state, source.Task, source.IsPerNode); found {
			total := source.ReadTotal(owner.Env.Clock.Now())
			samples.addSample(prometheus.CounterValue, "furrow_stage_busy_seconds_total", "Time in which the task has run its code.", total.BusyTime.Seconds(), labels)
			samples.addCounter("furrow_stage_input_bytes_total", "Bytes of the inputs whose steps the task has committed.", total.InputBytes, labels)
			samples.addHistogram("furrow_stage_queue_seconds", "Time from when the task learns of a message until its batch starts.", &total.Queue, labels)
			samples.addHistogram("furrow_stage_handler_seconds", "For each step, the duration of its batch divided by the steps of that.", &total.Handler, labels)
			samples.addHistogram("furrow_stage_commit_seconds", "Time from the append of a step until its commit.", &total.Commit, labels)
		}
	}
}

func collectSpoolBacklogs(samples *sampleList, state *controlstate.State, spools []*furrowv1.SpoolBacklog) {
	counts := map[[2]string]uint64{}
	for _, spool := range spools {
		pipeline, _ := state.Pipeline(ident.PipelineID(spool.GetPipelineId()))
		counts[[2]string{pipeline.Spec.GetName(), spool.GetStage()}] += spool.GetMessageCount()
	}
	for names, count := range counts {
		samples.addGauge("furrow_stage_spooled_messages", "Messages of the stage in the spools of this node, with the outputs of a per-node task.",
			float64(count), prometheus.Labels{"pipeline": names[0], "stage": names[1]})
	}
}

func (l *sampleList) addHistogram(name, help string, histogram *steptiming.Histogram, labels prometheus.Labels) {
	buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, bound := range steptiming.UpperBounds {
		if cumulativeCount += histogram.Counts[index]; bound >= minExportedBound && index%2 == 0 {
			buckets[bound.Seconds()] = cumulativeCount
		}
	}
	*l = append(*l, prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, labels), histogram.CountAll(), histogram.SumSeconds, buckets))
}
