package health

import (
	"fmt"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/spool"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListSpools assesses each spool of this node that has messages of an existing pipeline.
func (m *Monitor) ListSpools() (spools []*furrowv1.SpoolBacklog) {
	for _, backlog := range m.ListSpoolBacklogs() {
		pipeline, found := m.state.Pipeline(backlog.Pipeline)
		if !found {
			continue
		}
		health := &furrowv1.Health{State: Healthy}
		if !pipeline.IsPaused {
			health = assessSpool(Subject{Record: pipeline}, m.nodeName, backlog, m.spoolProgress[newSpoolKey(backlog)].measureDelay(m.clock.Now(), countSpooled(backlog)))
		}
		spools = append(spools, &furrowv1.SpoolBacklog{
			PipelineId: uint64(pipeline.ID), Stage: backlog.Stage, Node: m.nodeName, IsOutput: backlog.IsOutput, State: backlog.State,
			MessageCount: backlog.MessageCount, UsedBytes: backlog.Bytes, Health: health,
		})
	}
	return spools
}

// spoolKey changes when the node returns, because the time out of range says nothing about the rate of an upload.
type spoolKey struct {
	id         uint64
	isDetached bool
}

func newSpoolKey(backlog spool.Backlog) spoolKey {
	return spoolKey{id: backlog.ID, isDetached: backlog.IsDetached}
}

func countSpooled(backlog spool.Backlog) queueCounts {
	return queueCounts{completedCount: backlog.CompletedCount, waitingCount: backlog.MessageCount}
}

func (m *Monitor) sampleSpools(now time.Duration) {
	sampled := map[spoolKey]progress{}
	for _, backlog := range m.ListSpoolBacklogs() {
		if pipeline, found := m.state.Pipeline(backlog.Pipeline); found && !pipeline.IsPaused {
			key := newSpoolKey(backlog)
			sampled[key] = m.spoolProgress[key].withSample(now, countSpooled(backlog))
		}
	}
	m.spoolProgress = sampled
}

func assessSpool(subject Subject, node string, backlog spool.Backlog, measured delay) *furrowv1.Health {
	health := &furrowv1.Health{State: Healthy, LagMs: new(uint64(measured.lag.Milliseconds()))}
	if measured.lag < computeToleratedDelay(spec.GetStage(subject.Record.Spec, backlog.Stage)) {
		return health
	}
	content, duration := "messages", "which takes "+FormatDuration(measured.lag)+" at the present rate"
	if backlog.IsOutput {
		content = "outputs"
	}
	if measured.lag == measured.idleTime {
		duration = "and none has left it for " + FormatDuration(measured.idleTime)
	}
	health.State = Late
	// The cause of the spool is last, because it may end with the error of a task.
	health.Cause = strings.TrimSuffix(fmt.Sprintf("%s on node %s: %d %s wait in its spool, %s; %s", backlog.Stage, node, backlog.MessageCount, content, duration, backlog.Cause), "; ")
	switch showTimings := subject.formatCommand("pipeline top"); backlog.State {
	case spool.StateHeld:
		health.Remedy = "find it in `furrow spool list`, and run `furrow spool release ID` or `furrow spool discard ID` on that node"
	case spool.StateProcessing:
		health.Remedy = "publish less on that node, or make the stage's code faster; see " + showTimings
	default:
		health.Remedy = "wait for the upload; unless " + showTimings + " shows a busy stage, the link of that node limits it"
	}
	return health
}
